package io.fedcat.harness.simulation.world;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.engines.rest.export.Plannable;
import io.fedcat.engines.splits.Filter;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.harness.simulation.model.Sighting;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.cache.TableCache;
import io.fedcat.stores.parquet.FileField;
import io.fedcat.stores.parquet.ParquetReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** Reads what a snapshot's manifests list, less its deletes. It knows nothing of the cut's bounds or dead files. */
public final class StockEngine {
    private static final FileIO IO = new LocalFiles();

    /** @param deletes the numbers of the deleted rows, by their files' paths */
    private record Plan(List<DataFile> files, Map<String, Set<Long>> deletes) {}

    private interface Planning {
        Plan plan() throws IOException;
    }

    private StockEngine() {}

    public static Sighting read(TableMetadata metadata, Table table, Stores stores) {
        return read(() -> new Plan(files(metadata), deletes(metadata)), metadata.metadataFileLocation(), table, stores);
    }

    /** Likewise, where the front plans the scan. */
    public static Sighting read(Plannable snapshot, Table table, Stores stores) {
        return read(() -> planOf(snapshot), "a plan", table, stores);
    }

    private static Sighting read(Planning planning, String what, Table table, Stores stores) {
        Sighting seen =
                new Sighting(table.schema().columns().stream().map(Column::name).toList());
        String home = TableCache.homeOf(table).orElseThrow().name();
        try {
            Plan plan = planning.plan();
            for (DataFile file : plan.files()) {
                Set<Long> deleted = plan.deletes().getOrDefault(file.path(), Set.of());
                try (RowReader rows = TableScan.of(table)
                        .stored(stores, new Split.OfFile(home, file))
                        .rows()) {
                    long number = 0;
                    for (Row row : rows.toList()) {
                        if (!deleted.contains(number++)) {
                            seen.add(home, row.values());
                        }
                    }
                }
            }
        } catch (IOException | NotFoundException | StoreException e) {
            seen.failed(new StoreException("could not read " + what, e));
        }
        return seen;
    }

    private static Plan planOf(Plannable snapshot) throws IOException {
        List<Plannable.Task> tasks = new ArrayList<>();
        snapshot.plan(Filter.ANY_ROW, tasks::add);
        Plan plan = new Plan(new ArrayList<>(), new HashMap<>());
        for (Plannable.Task task : tasks) {
            plan.files().add(new DataFile(task.path(), task.rows(), task.bytes(), Map.of()));
            if (task.deletes() != null) {
                read(task.deletes(), plan.deletes());
            }
        }
        return plan;
    }

    private static List<DataFile> files(TableMetadata metadata) throws IOException {
        List<DataFile> files = new ArrayList<>();
        for (ManifestFile manifest : metadata.currentSnapshot().dataManifests(IO)) {
            try (var listed = ManifestFiles.read(manifest, IO, metadata.specsById())) {
                listed.forEach(file ->
                        files.add(new DataFile(file.location(), file.recordCount(), file.fileSizeInBytes(), Map.of())));
            }
        }
        return files;
    }

    private static Map<String, Set<Long>> deletes(TableMetadata metadata) throws IOException {
        Map<String, Set<Long>> deletes = new HashMap<>();
        for (ManifestFile manifest : metadata.currentSnapshot().deleteManifests(IO)) {
            try (var listed = ManifestFiles.readDeleteManifest(manifest, IO, metadata.specsById())) {
                for (DeleteFile file : listed) {
                    read(file, deletes);
                }
            }
        }
        return deletes;
    }

    private static void read(DeleteFile file, Map<String, Set<Long>> into) throws IOException {
        BiConsumer<String, Long> deleted = (path, row) ->
                into.computeIfAbsent(path, none -> new HashSet<>()).add(row);
        if (file.format() == FileFormat.PUFFIN) {
            int from = Math.toIntExact(file.contentOffset());
            byte[] blob = Arrays.copyOfRange(
                    Files.readAllBytes(Path.of(file.location())),
                    from,
                    from + Math.toIntExact(file.contentSizeInBytes()));
            PositionDeleteIndex.deserialize(blob, file).forEach(row -> deleted.accept(file.referencedDataFile(), row));
            return;
        }
        List<FileField> fields = FileField.withOrigin(List.of(
                new FileField(MetadataColumns.DELETE_FILE_PATH.fieldId(), "file_path", ColumnType.parse("string")),
                new FileField(MetadataColumns.DELETE_FILE_POS.fieldId(), "pos", ColumnType.parse("long"))));
        DataFile listed = new DataFile(file.location(), file.recordCount(), file.fileSizeInBytes(), Map.of());
        for (Row row : ParquetReader.open(IO, listed, fields).rows().toList()) {
            deleted.accept((String) Objects.requireNonNull(row.get(0)), (Long) Objects.requireNonNull(row.get(1)));
        }
    }

    private static final class LocalFiles implements FileIO {
        private static final long serialVersionUID = 1;

        @Override
        public InputFile newInputFile(String path) {
            return org.apache.iceberg.Files.localInput(path);
        }

        @Override
        public OutputFile newOutputFile(String path) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void deleteFile(String path) {
            throw new UnsupportedOperationException();
        }
    }
}
