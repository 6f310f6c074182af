package io.fedcat.stores.iceberg;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.model.schema.RowLayout;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.stores.NewFiles;
import io.fedcat.stores.iceberg.io.LocalFileIO;
import io.fedcat.stores.iceberg.metadata.ReadBack;
import io.fedcat.stores.parquet.Draft;
import io.fedcat.stores.parquet.FileField;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads each file back as soon as it is written. */
final class IcebergNewFiles implements NewFiles {
    private final IcebergStore store;
    private final long token;
    private final Projection columns;
    private final String label;
    private final Set<Integer> arranging;
    private final ReadBack readBack;
    private final Map<String, org.apache.iceberg.DataFile> byPath = new ConcurrentHashMap<>();

    IcebergNewFiles(IcebergStore store, long token, Projection columns, @Nullable RowLayout layout) {
        this.store = store;
        this.token = token;
        this.columns = columns;
        this.label = layout == null ? "" : DataFile.labelOf(layout);
        List<FileField> fields = FileField.of(columns);
        this.arranging = IntStream.range(0, columns.size())
                .filter(i -> layout != null && layout.uses(columns.columns().get(i)))
                .mapToObj(i -> fields.get(i).id())
                .collect(Collectors.toSet());
        this.readBack = new ReadBack(store.io(), store.layout());
    }

    @Override
    public String write(BatchReader rows) {
        return save(draft -> draft.addAll(rows));
    }

    @Override
    public String merge(List<DataFile> files) {
        return save(draft -> files.forEach(file -> draft.addFile(store.io(), file)));
    }

    @Override
    public String copyNumbered(DataFile staged, Origin first) {
        return save(draft -> draft.addNumbered(new LocalFileIO(), staged, first));
    }

    @Override
    public Manifest manifestOf(List<String> written) {
        Manifest manifest = store.writeManifest(token, columns, filesAt(written));
        readBack.manifest(manifest);
        return manifest;
    }

    @Override
    public Snapshot replacing(Snapshot base, List<DataFile> replaced, List<String> written) {
        return store.replace(token, columns, base, replaced, filesAt(written));
    }

    private String save(Consumer<Draft> fill) {
        String location = store.layout().newDataFile(token, label);
        try (Draft draft = new Draft(store.io(), FileField.of(columns), location)) {
            draft.noteArrangedBy(arranging);
            fill.accept(draft);
            org.apache.iceberg.DataFile file = draft.save();
            readBack.dataFile(file, columns);
            byPath.put(file.location(), file);
            return file.location();
        }
    }

    private List<org.apache.iceberg.DataFile> filesAt(List<String> paths) {
        return paths.stream().map(path -> requireNonNull(byPath.get(path))).toList();
    }
}
