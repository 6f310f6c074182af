package io.fedcat.engines.flight.arrow;

import io.fedcat.data.disk.Disk;
import io.fedcat.engines.duckdb.QueryResult.ResultColumn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.arrow.c.ArrowArrayStream;
import org.apache.arrow.c.Data;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.types.pojo.Schema;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/** Writes a query's rows to a Parquet file, a batch at a time. The file appears only once all the rows are in it, and is then durable. */
public final class ParquetOutput {
    private ParquetOutput() {}

    /**
     * Returns how many rows it wrote.
     *
     * @param rows gives the next row, or null after the last
     */
    public static long write(Path file, List<ResultColumn> columns, Supplier<@Nullable List<@Nullable Object>> rows)
            throws IOException {
        Path partial = file.toAbsolutePath().resolveSibling("." + UUID.randomUUID() + ".partial");
        try (BufferAllocator memory = ArrowMemory.newAllocator();
                Batches batches = new Batches(memory, columns, rows)) {
            long written = copy(memory, batches, selectList(columns), partial);
            Disk.sync(partial);
            Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
            Disk.syncWithName(file.toAbsolutePath());
            return written;
        } finally {
            Files.deleteIfExists(partial);
        }
    }

    private static long copy(BufferAllocator memory, Batches batches, String selectList, Path file) throws IOException {
        try (ArrowArrayStream stream = ArrowArrayStream.allocateNew(memory);
                Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            Data.exportArrayStream(memory, batches, stream);
            connection.unwrap(DuckDBConnection.class).registerArrowStream("result", stream);
            // DuckDB would otherwise spill into the working directory, for every user to read.
            statement.execute("SET threads = 2; SET temp_directory = ''");
            return statement.executeLargeUpdate(
                    "COPY (SELECT %s FROM result) TO '%s' (FORMAT parquet, COMPRESSION zstd)"
                            .formatted(selectList, file.toString().replace("'", "''")));
        } catch (SQLException e) {
            if (batches.failure != null) {
                throw batches.failure;
            }
            throw new IOException("could not write Parquet: " + e.getMessage(), e);
        }
    }

    /** Parquet has these types, which travel through Arrow as text. */
    private static String selectList(List<ResultColumn> columns) {
        List<String> items = new ArrayList<>();
        for (ResultColumn column : columns) {
            String value = "#" + (items.size() + 1);
            items.add("%s AS \"%s\""
                    .formatted(
                            List.of("UUID", "JSON").contains(column.type()) ? value + "::" + column.type() : value,
                            column.name().replace("\"", "\"\"")));
        }
        return String.join(", ", items);
    }

    private static final class Batches extends ArrowReader {
        private final Schema schema;
        private final Supplier<@Nullable List<@Nullable Object>> rows;
        private @Nullable ArrowBatches packer;

        /** DuckDB passes on only the text of an exception. */
        private volatile @Nullable RuntimeException failure;

        Batches(BufferAllocator memory, List<ResultColumn> columns, Supplier<@Nullable List<@Nullable Object>> rows) {
            super(memory);
            this.schema = ArrowTypes.schemaOf(columns);
            this.rows = rows;
        }

        @Override
        public synchronized boolean loadNextBatch() throws IOException {
            if (packer == null) {
                packer = new ArrowBatches(getVectorSchemaRoot(), rows);
            }
            try {
                return packer.fillNext();
            } catch (ArithmeticException e) {
                throw new IOException("a value is out of range; cast its column to varchar. " + e.getMessage(), e);
            } catch (RuntimeException e) {
                failure = e;
                throw e;
            }
        }

        @Override
        public long bytesRead() {
            return 0;
        }

        @Override
        protected void closeReadSource() {}

        @Override
        protected Schema readSchema() {
            return schema;
        }
    }
}
