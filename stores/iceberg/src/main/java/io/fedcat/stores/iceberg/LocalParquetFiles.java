package io.fedcat.stores.iceberg;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.schema.Column;
import io.fedcat.stores.ParquetFiles;
import io.fedcat.stores.iceberg.io.LocalFileIO;
import io.fedcat.stores.parquet.AnyParquetFile;
import io.fedcat.stores.parquet.AnyRowGroups;
import io.fedcat.stores.parquet.Draft;
import io.fedcat.stores.parquet.FileField;
import io.fedcat.stores.parquet.ParquetWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Writes such files as a store's own, with checksums, and checks those when it reads one. */
public final class LocalParquetFiles implements ParquetFiles {
    private final LocalFileIO io = new LocalFileIO();

    @Override
    public void write(Path directory, List<Column> columns, RowReader rows) {
        List<FileField> fields = columns.stream()
                .map(column -> new FileField(column.id(), column.name(), column.type()))
                .toList();
        AtomicInteger parts = new AtomicInteger();
        Supplier<String> nextPath = () -> directory
                .toAbsolutePath()
                .resolve(String.format(Locale.ROOT, "part-%06d.parquet", parts.getAndIncrement()))
                .toString();
        new ParquetWriter(io, FileField.withOrigin(fields), nextPath)
                .write(BatchReader.of(columns.stream().map(Column::type).toList(), rows));
    }

    @Override
    public Stream<Map<String, Object>> read(Path file) {
        return AnyParquetFile.read(org.apache.iceberg.Files.localInput(file.toFile()));
    }

    @Override
    public Groups open(Path file) {
        return new AnyRowGroups(file);
    }

    @Override
    public DataFile stage(Path directory, Projection columns, BatchReader rows) {
        String location = directory
                .toAbsolutePath()
                .resolve(UUID.randomUUID() + ".parquet")
                .toString();
        try (Draft draft = new Draft(io, FileField.of(columns).subList(0, columns.size()), location)) {
            draft.addAll(rows);
            org.apache.iceberg.DataFile file = draft.saveUnsynced();
            return new DataFile(file.location(), file.recordCount(), file.fileSizeInBytes(), Map.of());
        }
    }
}
