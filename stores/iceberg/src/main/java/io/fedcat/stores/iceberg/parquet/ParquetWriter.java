package io.fedcat.stores.iceberg.parquet;

import io.fedcat.model.change.LaneRange;
import io.fedcat.stores.cache.CacheDirectory;
import io.fedcat.stores.cache.DamagedCacheException;
import io.fedcat.stores.disk.Disk;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.BatchReader;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.io.FileIO;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/** Writes durable Parquet files with field ids, through DuckDB. */
public final class ParquetWriter {
    /** Rows wait in memory until they make a file. Compaction makes larger ones later. */
    private static final long BUFFER_BYTES = 96 << 20;

    private final FileIO io;
    private final List<FileField> fields;
    private final Supplier<String> newPath;

    public ParquetWriter(FileIO io, List<FileField> fields, Supplier<String> newPath) {
        this.io = io;
        this.fields = fields;
        this.newPath = newPath;
    }

    /** Writes as many files as the rows need, which may be none. */
    public List<DataFile> write(BatchReader rows) {
        List<DataFile> files = new ArrayList<>();
        for (Batch first = rows.next(); first != null; first = rows.next()) {
            try (LocalCopies local = new LocalCopies(io);
                    DuckDBConnection database = Sql.connectShared()) {
                long count = buffer(database, first, rows, BUFFER_BYTES);
                files.add(save(database, local, "FROM buffer", count));
            } catch (SQLException | IOException e) {
                throw new StoreException("could not write a Parquet file", e);
            }
        }
        return files;
    }

    /** Writes one file with all the rows of some others, which never pass through Java. */
    public DataFile merge(List<DataFile> files) {
        long count = files.stream().mapToLong(DataFile::recordCount).sum();
        try (LocalCopies local = new LocalCopies(io);
                DuckDBConnection database = Sql.connectShared()) {
            // They are checked before and after. Otherwise damage would get a good checksum, and the files that show it
            // would be
            // collected.
            List<String> paths = files.stream()
                    .map(file -> local.withFields(file.location(), fields))
                    .toList();
            DataFile merged = save(database, local, "FROM " + Sql.readParquet(paths, fields), count);
            files.forEach(file -> local.checkAgain(file.location(), fields));
            return merged;
        } catch (SQLException | IOException e) {
            throw new StoreException("could not merge Parquet files", e);
        }
    }

    /** Writes one file with the rows of an attached one, whose fields have the same names as ours. */
    DataFile convert(AttachedFileIO source, String location, long rows) {
        try (LocalCopies attached = new LocalCopies(source);
                LocalCopies local = new LocalCopies(io);
                DuckDBConnection database = Sql.connectShared()) {
            String path = attached.withFields(location, source.fields());
            return save(database, local, "FROM " + attached.rowsAt(path, source.fields()), rows);
        } catch (SQLException | IOException e) {
            throw new StoreException("could not convert " + location, e);
        }
    }

    /**
     * Writes exactly one {@linkplain FileField#ofCached cached file}, even if it has no rows.
     *
     * @throws DamagedCacheException if a file to copy from is gone or damaged
     */
    public DataFile assemble(List<CacheDirectory.Selection> copied, BatchReader fresh) {
        try (LocalCopies local = new LocalCopies(io);
                DuckDBConnection database = Sql.connectShared();
                Statement sql = database.createStatement()) {
            long count = buffer(database, fresh.next(), fresh, Long.MAX_VALUE);
            for (CacheDirectory.Selection selection : copied) {
                count += copy(selection, local, sql);
            }
            return save(database, local, "FROM buffer", count);
        } catch (SQLException | IOException e) {
            throw new StoreException("could not write a cached Parquet file", e);
        }
    }

    private int copy(CacheDirectory.Selection selection, LocalCopies local, Statement sql) throws SQLException {
        String location = selection.file().path();
        try {
            String path = local.withFields(location, fields);
            try {
                return sql.executeUpdate("INSERT INTO buffer " + select(path, selection.ranges()));
            } finally {
                // Damage since the first check would otherwise get a good checksum in the new file.
                local.checkAgain(location, fields);
            }
        } catch (MissingDataException e) {
            throw new DamagedCacheException(selection.file(), e);
        }
    }

    private String select(String path, List<LaneRange> ranges) {
        return """
                SELECT cached.* FROM %s cached SEMI JOIN (VALUES %s) wanted(lane, low, high)
                ON cached.%s = wanted.lane AND cached.%4$s >= wanted.low AND cached.%4$s < wanted.high""".formatted(
                        Sql.readParquet(List.of(path), fields),
                        Sql.each(ranges, range -> "(%s, %s, %s)".formatted(range.lane(), range.from(), range.to())),
                        Sql.name(FileField.LANE),
                        Sql.name(FileField.POSITION));
    }

    private long buffer(DuckDBConnection database, @Nullable Batch first, BatchReader rest, long maxBytes)
            throws SQLException {
        try (Statement sql = database.createStatement()) {
            sql.execute("CREATE TEMP TABLE buffer (%s)"
                    .formatted(Sql.each(fields, field -> Sql.name(field) + " " + Sql.type(field))));
        }
        try (DuckDBAppender buffer = database.createAppender("temp", "main", "buffer")) {
            BatchAppender appender = new BatchAppender(buffer, FileField.withoutOrigin(fields));
            for (Batch batch = first; batch != null; batch = appender.bytes() < maxBytes ? rest.next() : null) {
                appender.append(batch);
            }
            buffer.flush();
            return appender.rows();
        }
    }

    private DataFile save(DuckDBConnection database, LocalCopies local, String query, long expectedRows)
            throws SQLException, IOException {
        String location = newPath.get();
        Path draft = local.draftFor(location);
        try (Statement sql = database.createStatement()) {
            sql.execute(Sql.copy(query, fields, draft.toString()));
        }
        MisreadBounds.removeFrom(draft, fields);
        List<FileField> misread = MisreadValues.scan(database, draft.toString(), fields);
        ParquetFooter.edit(draft, footer -> MisreadValues.note(footer, misread));
        FrameChecksums.addTo(draft);
        Path file = Checksums.addTo(draft, fields, database);
        String path = local.store(file, location);
        DataFile saved = DataFiles.builder(PartitionSpec.unpartitioned())
                .withPath(path)
                .withFormat(FileFormat.PARQUET)
                .withFileSizeInBytes(Disk.size(file))
                .withMetrics(FileMetrics.read(database, file.toString(), fields))
                .build();
        if (saved.recordCount() != expectedRows) {
            throw new StoreException(
                    "expected %d rows in %s; found %d".formatted(expectedRows, path, saved.recordCount()));
        }
        return saved;
    }
}
