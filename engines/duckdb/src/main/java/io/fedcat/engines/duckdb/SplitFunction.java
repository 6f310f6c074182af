package io.fedcat.engines.duckdb;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchMemory;
import io.fedcat.data.row.BatchReader;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.schema.Column;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBTableFunction;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionCallInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;
import org.duckdb.DuckDBTableFunctionState;
import org.jspecify.annotations.Nullable;

/**
 * The table function through which DuckDB pulls the rows that we read for it. DuckDB calls it from its own threads, each
 * of which takes one split at a time. A query that names a table twice scans it twice.
 */
final class SplitFunction implements DuckDBTableFunction<TableScan, SplitFunction.Pass, SplitFunction.Cursor> {
    /** One scan of all the splits, for the columns that DuckDB asked for. */
    static final class Pass implements DuckDBTableFunctionState {
        private final List<BatchVectors.Writer> writers;
        private final Stream<Split> splits;
        private final OpenedAhead waiting;

        Pass(TableScan scan, Stream<Split> splits, ReadAhead readers) {
            this.writers = scan.columns().stream()
                    .map(column -> BatchVectors.writerOf(column.type()))
                    .toList();
            this.splits = splits;
            this.waiting = readers.open(scan, splits.iterator());
        }

        @Override
        public void close() {
            waiting.close();
            splits.close();
        }
    }

    /** One thread's place in a pass. DuckDB closes it, also when a query ends early. */
    static final class Cursor implements DuckDBTableFunctionState {
        private BatchReader reader = BatchReader.empty();

        /** What the last chunk had no room for. */
        private @Nullable Batch waiting;

        @Override
        public void close() {
            BatchReader finished = reader;
            reader = BatchReader.empty();
            finished.close();
        }
    }

    private final ReadAhead readers;
    private final TableScan scan;
    private final Supplier<Stream<Split>> splits;
    private final long expectedRows;
    private final Consumer<RuntimeException> onFailure;

    SplitFunction(
            ReadAhead readers,
            TableScan scan,
            Supplier<Stream<Split>> splits,
            long expectedRows,
            Consumer<RuntimeException> onFailure) {
        this.readers = readers;
        this.scan = scan;
        this.splits = splits;
        this.expectedRows = expectedRows;
        this.onFailure = onFailure;
    }

    @Override
    public TableScan bind(DuckDBTableFunctionBindInfo info) throws SQLException {
        for (Column column : scan.columns()) {
            try (DuckDBLogicalType type = BatchVectors.typeOf(column.type())) {
                info.addResultColumn(column.name(), type);
            }
        }
        info.setCardinality(expectedRows, false);
        return scan;
    }

    @Override
    public Pass init(DuckDBTableFunctionInitInfo info) {
        List<Column> wanted = LongStream.range(0, info.getColumnCount())
                .mapToObj(index -> scan.columns().get(Math.toIntExact(info.getColumnIndex(index))))
                .toList();
        info.setMaxThreads(Integer.MAX_VALUE);
        return noting(() -> new Pass(scan.select(wanted), splits.get(), readers));
    }

    @Override
    public Cursor localInit(DuckDBTableFunctionInitInfo info) {
        return new Cursor();
    }

    @Override
    public long apply(DuckDBTableFunctionCallInfo info, DuckDBDataChunkWriter chunk) {
        return noting(() -> fill(chunk, info.getInitData(), info.getLocalInitData()));
    }

    private <T> T noting(Supplier<T> work) {
        // DuckDB's own threads have no such class loader, and libraries such as Snappy look for their resources with
        // it.
        if (Thread.currentThread().getContextClassLoader() == null) {
            Thread.currentThread().setContextClassLoader(SplitFunction.class.getClassLoader());
        }
        try {
            return work.get();
        } catch (RuntimeException e) {
            onFailure.accept(e);
            throw e;
        }
    }

    /** Returns how many rows it wrote. None means that this thread is done. Small batches share a chunk. */
    private long fill(DuckDBDataChunkWriter chunk, Pass pass, Cursor cursor) {
        int rows = 0;
        for (long bytes = 0; rows < chunk.capacity() && bytes < BatchMemory.BATCH_BYTES; ) {
            Batch batch = cursor.waiting == null ? next(pass, cursor) : cursor.waiting;
            boolean fits = batch != null && (rows == 0 || rows + batch.size() <= chunk.capacity());
            cursor.waiting = fits ? null : batch;
            if (batch == null || !fits) {
                break;
            }
            for (int column = 0; column < pass.writers.size(); column++) {
                pass.writers.get(column).write(batch.column(column), batch.size(), chunk.vector(column), rows);
            }
            rows += batch.size();
            bytes += batch.heapBytes();
        }
        return rows;
    }

    private @Nullable Batch next(Pass pass, Cursor cursor) {
        Batch batch = cursor.reader.next();
        while (batch == null) {
            cursor.close();
            BatchReader reader = pass.waiting.take();
            if (reader == null) {
                return null;
            }
            cursor.reader = reader;
            batch = cursor.reader.next();
        }
        return batch;
    }
}
