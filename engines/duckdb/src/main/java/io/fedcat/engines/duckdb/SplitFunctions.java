package io.fedcat.engines.duckdb;

import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBTableFunction;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionCallInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;

/** DuckDB cannot drop a table function. So an {@link Instance} has only this one, whose argument names one of the present query's. */
final class SplitFunctions implements DuckDBTableFunction<SplitFunction, SplitFunction.Pass, SplitFunction.Cursor> {
    static final String NAME = "fedcat_splits";

    private final AtomicLong numbers = new AtomicLong();
    private final Map<Long, SplitFunction> byNumber = new ConcurrentHashMap<>();

    /** Returns the SQL that calls it. */
    String add(SplitFunction function) {
        long number = numbers.incrementAndGet();
        byNumber.put(number, function);
        return NAME + "(" + number + ")";
    }

    void clear() {
        byNumber.clear();
    }

    @Override
    public SplitFunction bind(DuckDBTableFunctionBindInfo info) throws SQLException {
        SplitFunction function = byNumber.get(info.getParameter(0).getLong());
        if (function == null) {
            throw new SQLException(NAME + " is not for queries to call");
        }
        function.bind(info);
        return function;
    }

    @Override
    public SplitFunction.Pass init(DuckDBTableFunctionInitInfo info) {
        return info.<SplitFunction>getBindData().init(info);
    }

    @Override
    public SplitFunction.Cursor localInit(DuckDBTableFunctionInitInfo info) {
        return info.<SplitFunction>getBindData().localInit(info);
    }

    @Override
    public long apply(DuckDBTableFunctionCallInfo info, DuckDBDataChunkWriter chunk) {
        return info.<SplitFunction>getBindData().apply(info, chunk);
    }
}
