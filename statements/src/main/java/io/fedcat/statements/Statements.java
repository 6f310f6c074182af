package io.fedcat.statements;

import io.fedcat.client.FedcatClient;
import io.fedcat.engines.duckdb.Description;
import io.fedcat.engines.duckdb.QueryException;
import io.fedcat.engines.duckdb.QueryResult;
import io.fedcat.engines.duckdb.SqlEngine;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.engines.splits.HeldCut;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.stores.row.Origin;
import io.fedcat.stores.row.OriginColumns;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.edit.Editor;
import io.fedcat.workers.edit.RowChanges;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs UPDATE, DELETE and INSERT, in DuckDB's dialect, on rows in any of a table's own stores. Each statement reads one cut, and is saved as
 * one commit or not at all. It is safe for any number of threads.
 */
public final class Statements {
    public enum Kind {
        UPDATE,
        DELETE,
        INSERT
    }

    /** @param version the first that shows the changes, or the one that was read if no row matched */
    public record Result(Kind kind, long rows, long version) {}

    private static final int RUNS_PER_QUERY = 64;

    private final CutSource cuts;
    private final SqlEngine engine;
    private final Function<TableName, WorkerContext> contexts;

    /** @param author for the table's history */
    public Statements(FedcatClient client, Stores stores, String author) {
        this(
                client,
                new SqlEngine(stores),
                table -> WorkerContext.of(client, stores, table, author).withListener(event -> {}));
    }

    /** @param contexts says how to work on each table */
    public Statements(FedcatClient client, SqlEngine engine, Function<TableName, WorkerContext> contexts) {
        this(CutSource.newest(client), engine, contexts);
    }

    /** @param cuts gives the newest cuts, and may refuse some tables */
    public Statements(CutSource cuts, SqlEngine engine, Function<TableName, WorkerContext> contexts) {
        this.cuts = cuts;
        this.engine = engine;
        this.contexts = contexts;
    }

    /** Whether this SQL is for {@link #execute}, and not for {@link SqlEngine#query}. */
    public static boolean isStatement(String sql) {
        return Statement.is(sql);
    }

    /** @throws QueryException if it is no such statement */
    public static Kind kindOf(String sql) {
        return Statement.parse(sql).kind();
    }

    /**
     * @throws QueryException if the statement is wrong. As after any refusal, nothing has changed.
     * @throws io.fedcat.model.error.CatalogException if the catalog refuses it, as without the privilege {@code edit}
     * @throws io.fedcat.stores.error.StoreException if a store cannot be read or written
     * @throws io.fedcat.workers.turn.UnknownOutcomeException if the catalog fell silent. The table's history then shows whether it was saved.
     */
    public Result execute(String sql) {
        return execute(sql, query -> {});
    }

    /** @param onQuery is given each query that it runs, which another thread may {@linkplain QueryResult#cancel cancel} */
    public Result execute(String sql, Consumer<QueryResult> onQuery) {
        return execute(Statement.parse(sql), List.of(List.of()), onQuery);
    }

    /** Finds a statement's parameters. The columns that it describes are of no use to a caller. */
    public Description describe(String sql) {
        Statement statement = Statement.parse(sql);
        Schema schema = cutOf(statement).table(statement.table()).schema();
        return engine.describe(
                statement.kind() == Kind.INSERT
                        ? statement.withTypedParameters(schema).selectGiven()
                        : statement.selectChanged(schema),
                cuts);
    }

    /**
     * Runs a statement once for each row of parameters, and returns how many rows it changed in all. An INSERT of plain VALUES is one commit.
     * Any other statement is a commit for each row, since it must see those before it.
     *
     * @param parameters for each run, a SQL constant for each {@code ?} or {@code $1}
     * @param onSaved is told how many runs have been saved so far
     */
    public long executeBatch(String sql, List<List<String>> parameters, IntConsumer onSaved) {
        Statement statement = Statement.parse(sql);
        int step = statement.insertsConstants() ? parameters.size() : 1;
        long rows = 0;
        for (int done = 0; done < parameters.size(); done += step) {
            rows += execute(statement, parameters.subList(done, done + step), query -> {})
                    .rows();
            onSaved.accept(done + step);
        }
        return rows;
    }

    private Result execute(Statement statement, List<List<String>> parameters, Consumer<QueryResult> onQuery) {
        Editor.Saved saved = new Editor(contexts.apply(statement.table()))
                .apply(() -> statement.kind() == Kind.INSERT
                        ? planInsert(statement, parameters, onQuery)
                        : planChange(statement, parameters.get(0), onQuery));
        return new Result(statement.kind(), Math.max(saved.killed(), saved.added()), saved.version());
    }

    private Cut cutOf(Statement statement) {
        try (HeldCut held = cuts.take(List.of(statement.table()))) {
            Editor.homeOf(held.cut().table(statement.table()));
            return held.cut();
        }
    }

    private RowChanges planChange(Statement statement, List<String> parameters, Consumer<QueryResult> onQuery) {
        while (true) {
            Schema schema = cutOf(statement).table(statement.table()).schema();
            try (QueryResult rows = engine.query(bound(statement.selectChanged(schema), parameters), cuts)) {
                onQuery.accept(rows);
                Cut cut = rows.cut().orElseThrow();
                Table table = cut.table(statement.table());
                // The query was written for a schema, which may have been replaced before it took its cut.
                if (table.schema().id() == schema.id()) {
                    return changed(statement, rows, new RowChanges.Builder(table, cut.version()));
                }
            }
        }
    }

    private RowChanges planInsert(Statement written, List<List<String>> parameters, Consumer<QueryResult> onQuery) {
        Cut cut = cutOf(written);
        Table table = cut.table(written.table());
        Statement statement = written.withTypedParameters(table.schema());
        List<String> given = engine.describe(bound(statement.selectGiven(), parameters.get(0)), cuts).columns().stream()
                .map(QueryResult.ResultColumn::name)
                .toList();
        String select = statement.selectNew(table.schema(), given);
        RowChanges.Builder changes = new RowChanges.Builder(table, cut.version());
        for (int from = 0; from < parameters.size(); from += RUNS_PER_QUERY) {
            String runs = parameters.subList(from, Math.min(parameters.size(), from + RUNS_PER_QUERY)).stream()
                    .map(run -> bound(select, run))
                    .collect(Collectors.joining(" UNION ALL "));
            try (QueryResult rows = engine.query(runs, cuts)) {
                onQuery.accept(rows);
                for (List<@Nullable Object> row = rows.next(); row != null; row = rows.next()) {
                    changes.add(row);
                }
            }
        }
        return changes.build();
    }

    private String bound(String select, List<String> parameters) {
        if (parameters.stream()
                .anyMatch(constant -> Words.of("(" + constant + ")").size() != 1)) {
            throw new QueryException("expected each parameter to be one expression");
        }
        return parameters.isEmpty() ? select : engine.withParameters(select, parameters);
    }

    private static RowChanges changed(Statement statement, QueryResult rows, RowChanges.Builder changes) {
        for (List<@Nullable Object> row = rows.next(); row != null; row = rows.next()) {
            if (!(row.get(0) instanceof String source
                    && row.get(1) instanceof Integer lane
                    && row.get(2) instanceof Long position)) {
                throw new QueryException(
                        ("expected to change only rows of %s's own; found one of its attached history, which only the owner"
                                        + " can change. Nothing was changed. To pass over such rows, add to the condition: AND \"%s\" IS NOT NULL")
                                .formatted(statement.table(), OriginColumns.SOURCE.name()));
            }
            boolean isNew = changes.kill(new Origin(source, lane, position));
            if (statement.kind() == Kind.UPDATE) {
                if (!isNew) {
                    throw new QueryException(
                            "expected each row to match once; found one that the other tables match several times. Nothing was changed");
                }
                changes.add(row.subList(OriginColumns.ALL.size(), row.size()));
            }
        }
        return changes.build();
    }
}
