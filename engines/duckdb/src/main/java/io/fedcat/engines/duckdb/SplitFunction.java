package io.fedcat.engines.duckdb;

import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Table;
import io.fedcat.stores.row.HeapSize;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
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
    /** The rows of a chunk wait in the heap, and each of DuckDB's threads fills one. */
    private static final long CHUNK_BYTES =
            Math.min(4 << 20, Runtime.getRuntime().maxMemory() / 256);

    /** One scan of all the splits, for the columns that DuckDB asked for. */
    static final class Pass implements DuckDBTableFunctionState {
        private final TableScan scan;
        private final Stream<Split> splits;
        private final Iterator<Split> waiting;

        Pass(TableScan scan, Stream<Split> splits) {
            this.scan = scan;
            this.splits = splits;
            this.waiting = splits.iterator();
        }

        synchronized @Nullable Split take() {
            return waiting.hasNext() ? waiting.next() : null;
        }

        @Override
        public void close() {
            splits.close();
        }
    }

    /** One thread's place in a pass. DuckDB closes it, also when a query ends early. */
    static final class Cursor implements DuckDBTableFunctionState {
        private RowReader reader = RowReader.of(List.of());

        @Override
        public void close() {
            RowReader finished = reader;
            reader = RowReader.of(List.of());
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
            Table table,
            Supplier<Stream<Split>> splits,
            long expectedRows,
            Consumer<RuntimeException> onFailure) {
        this.readers = readers;
        this.scan = TableScan.of(table);
        this.splits = splits;
        this.expectedRows = expectedRows;
        this.onFailure = onFailure;
    }

    @Override
    public TableScan bind(DuckDBTableFunctionBindInfo info) throws SQLException {
        for (Column column : scan.columns()) {
            try (DuckDBLogicalType type = RowVectors.typeOf(column.type())) {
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
        return noting(() -> new Pass(scan.select(wanted), splits.get()));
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

    /** Returns how many rows it wrote. None means that this thread is done. */
    private long fill(DuckDBDataChunkWriter chunk, Pass pass, Cursor cursor) {
        List<Row> rows = new ArrayList<>();
        long bytes = 0;
        while (rows.size() < chunk.capacity() && bytes < CHUNK_BYTES) {
            Row row = cursor.reader.next();
            if (row != null) {
                rows.add(row);
                bytes += HeapSize.ofRow(row.values());
                continue;
            }
            cursor.close();
            Split split = pass.take();
            if (split == null) {
                break;
            }
            cursor.reader = readers.read(pass.scan, split);
        }
        List<Column> columns = pass.scan.columns();
        for (int column = 0; column < columns.size(); column++) {
            RowVectors.write(chunk.vector(column), columns.get(column).type(), rows, column);
        }
        return rows.size();
    }
}
