package io.fedcat.cli.query;

import io.fedcat.cli.query.Backend.Rows;
import io.fedcat.engines.duckdb.QueryException;
import io.fedcat.engines.duckdb.QueryResult;
import io.fedcat.statements.Statements;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Shows the outcome of an UPDATE, a DELETE or an INSERT as a row, and passes queries on. */
record WithStatements(Backend queries, Executor statements) implements Backend {
    interface Executor {
        /** @param onWork is given, for each piece of work, what another thread may run to cancel it */
        Statements.Result execute(String sql, Consumer<Runnable> onWork);
    }

    @Override
    public Rows query(String sql, @Nullable Long version) {
        if (!Statements.isStatement(sql)) {
            return queries.query(sql, version);
        }
        if (version != null) {
            throw new QueryException("expected a statement to change the newest version; found version " + version);
        }
        Run run = new Run(statements, sql);
        return new Rows(run::columns, () -> Optional.of(run.result().version()), run::next, run::cancel, () -> {});
    }

    @Override
    public List<String> tables() {
        return queries.tables();
    }

    /** It begins when its result is first asked for, since only then can it be cancelled. */
    private static final class Run {
        private final Executor statements;
        private final String sql;
        private volatile @Nullable Runnable cancelWork;
        private volatile boolean cancelled;
        private Statements.@Nullable Result result;
        private boolean given;

        Run(Executor statements, String sql) {
            this.statements = statements;
            this.sql = sql;
        }

        Statements.Result result() {
            if (result == null) {
                result = statements.execute(sql, cancel -> {
                    cancelWork = cancel;
                    if (cancelled) {
                        cancel.run();
                    }
                });
            }
            return result;
        }

        List<QueryResult.ResultColumn> columns() {
            String name = switch (result().kind()) {
                case UPDATE -> "updated";
                case DELETE -> "deleted";
                case INSERT -> "inserted";
            };
            return List.of(new QueryResult.ResultColumn(name, "BIGINT"));
        }

        @Nullable
        List<@Nullable Object> next() {
            boolean isFirst = !given;
            given = true;
            return isFirst ? Collections.singletonList(result().rows()) : null;
        }

        void cancel() {
            cancelled = true;
            Optional.ofNullable(cancelWork).ifPresent(Runnable::run);
        }
    }
}
