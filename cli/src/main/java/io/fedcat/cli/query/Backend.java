package io.fedcat.cli.query;

import io.fedcat.engines.duckdb.QueryResult.ResultColumn;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Where {@code fedcat sql} runs its queries: in this process, or on a SQL server. */
interface Backend {
    /** @param version null for the newest */
    Rows query(String sql, @Nullable Long version);

    /** The names of the tables that the user may read. */
    List<String> tables();

    /** A query's result, whose rows are computed as they are read. */
    record Rows(
            Supplier<List<ResultColumn>> columns,
            Supplier<Optional<Long>> version,
            Supplier<@Nullable List<@Nullable Object>> next,
            Runnable cancel,
            Runnable release)
            implements AutoCloseable {
        @Override
        public void close() {
            release.run();
        }
    }
}
