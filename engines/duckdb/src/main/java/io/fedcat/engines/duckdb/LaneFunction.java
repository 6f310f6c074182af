package io.fedcat.engines.duckdb;

import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.schema.Column;
import io.fedcat.stores.Stores;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBTableFunction;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionCallInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;
import org.duckdb.DuckDBTableFunctionState;

/**
 * The table function through which DuckDB pulls the rows of logs and row stores. DuckDB calls it from its own threads,
 * each of which takes one split at a time. A query that names a table twice scans it twice.
 */
final class LaneFunction implements DuckDBTableFunction<TableScan, LaneFunction.Pass, LaneFunction.Cursor> {
    /** One scan of all the splits, for the columns that DuckDB asked for. */
    record Pass(TableScan scan, Queue<Split> waiting) {}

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

    private final Stores stores;
    private final TableScan scan;
    private final List<Split> splits;
    private final Consumer<RuntimeException> onFailure;

    LaneFunction(Stores stores, TableScan scan, List<Split> splits, Consumer<RuntimeException> onFailure) {
        this.stores = stores;
        this.scan = scan;
        this.splits = List.copyOf(splits);
        this.onFailure = onFailure;
    }

    @Override
    public TableScan bind(DuckDBTableFunctionBindInfo info) throws SQLException {
        for (Column column : scan.columns()) {
            try (DuckDBLogicalType type = LaneVectors.typeOf(column.type())) {
                info.addResultColumn(column.name(), type);
            }
        }
        info.setCardinality(splits.stream().mapToLong(Split::mostRows).sum(), false);
        return scan;
    }

    @Override
    public Pass init(DuckDBTableFunctionInitInfo info) {
        List<Column> wanted = LongStream.range(0, info.getColumnCount())
                .mapToObj(index -> scan.columns().get(Math.toIntExact(info.getColumnIndex(index))))
                .toList();
        info.setMaxThreads(splits.size());
        return new Pass(scan.select(wanted), new ConcurrentLinkedQueue<>(splits));
    }

    @Override
    public Cursor localInit(DuckDBTableFunctionInitInfo info) {
        return new Cursor();
    }

    @Override
    public long apply(DuckDBTableFunctionCallInfo info, DuckDBDataChunkWriter chunk) {
        try {
            return fill(chunk, info.getInitData(), info.getLocalInitData());
        } catch (RuntimeException e) {
            onFailure.accept(e);
            throw e;
        }
    }

    /** Returns how many rows it wrote. None means that this thread is done. */
    private long fill(DuckDBDataChunkWriter chunk, Pass pass, Cursor cursor) {
        List<Row> rows = new ArrayList<>();
        while (rows.size() < chunk.capacity()) {
            Row row = cursor.reader.next();
            if (row != null) {
                rows.add(row);
                continue;
            }
            cursor.close();
            Split split = pass.waiting().poll();
            if (split == null) {
                break;
            }
            cursor.reader = pass.scan().read(stores, split);
        }
        List<Column> columns = pass.scan().columns();
        for (int column = 0; column < columns.size(); column++) {
            LaneVectors.write(chunk.vector(column), columns.get(column).type(), rows, column);
        }
        return rows.size();
    }
}
