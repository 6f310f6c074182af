package io.fedcat.stores.iceberg.parquet;

import io.fedcat.stores.disk.Disk;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionSpec;
import org.duckdb.DuckDBConnection;

/** Writes durable Parquet files with field ids, through DuckDB. */
public final class ParquetWriter {
    private final List<FileField> fields;
    private final Supplier<String> newPath;

    public ParquetWriter(List<FileField> fields, Supplier<String> newPath) {
        this.fields = fields;
        this.newPath = newPath;
    }

    /** Writes as many files as the rows need, which may be none. */
    public List<DataFile> write(RowReader rows) {
        List<DataFile> files = new ArrayList<>();
        Row first = rows.next();
        while (first != null) {
            RowFeed feed = new RowFeed(fields, first, rows);
            try (DuckDBConnection database = Sql.connect()) {
                files.add(save(database, feed.register(database), feed::count));
            } catch (SQLException | IOException e) {
                feed.rethrowFailure();
                throw new StoreException("could not write a Parquet file", e);
            }
            first = feed.next();
        }
        return files;
    }

    /** Writes one file with all the rows of some others, which never pass through Java. */
    public DataFile merge(List<DataFile> files) {
        List<String> paths = files.stream().map(DataFile::location).toList();
        long count = files.stream().mapToLong(DataFile::recordCount).sum();
        try (DuckDBConnection database = Sql.connect()) {
            return save(database, "FROM " + Sql.readParquet(paths, fields), () -> count);
        } catch (SQLException | IOException e) {
            throw new StoreException("could not merge Parquet files", e);
        }
    }

    private DataFile save(DuckDBConnection database, String query, LongSupplier expectedRows)
            throws SQLException, IOException {
        String path = newPath.get();
        try (Statement sql = database.createStatement()) {
            sql.execute(Sql.copy(query, fields, path));
        }
        Path file = Path.of(path);
        Disk.syncWithName(file);
        DataFile saved = DataFiles.builder(PartitionSpec.unpartitioned())
                .withPath(path)
                .withFormat(FileFormat.PARQUET)
                .withFileSizeInBytes(Disk.size(file))
                .withMetrics(FileMetrics.read(database, path, fields))
                .build();
        if (saved.recordCount() != expectedRows.getAsLong()) {
            throw new StoreException(
                    "expected %d rows in %s; found %d".formatted(expectedRows.getAsLong(), path, saved.recordCount()));
        }
        return saved;
    }
}
