package io.fedcat.statements;

import io.fedcat.client.Blocking;
import io.fedcat.client.FedcatClient;
import io.fedcat.client.PinnedCut;
import io.fedcat.engines.duckdb.QueryException;
import io.fedcat.engines.duckdb.QueryResult;
import io.fedcat.engines.duckdb.SqlEngine;
import io.fedcat.engines.splits.CutSource;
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

    private final FedcatClient client;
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
        this.client = client;
        this.engine = engine;
        this.contexts = contexts;
    }

    /** Whether this SQL is for {@link #execute}, and not for {@link SqlEngine#query}. */
    public static boolean isStatement(String sql) {
        return Statement.is(sql);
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
        Statement statement = Statement.parse(sql);
        Editor.Saved saved = new Editor(contexts.apply(statement.table())).apply(() -> plan(statement, onQuery));
        return new Result(statement.kind(), Math.max(saved.killed(), saved.added()), saved.version());
    }

    private RowChanges plan(Statement statement, Consumer<QueryResult> onQuery) {
        while (true) {
            PinnedCut before = Blocking.await(client.cut(statement.table()));
            Table table = before.table();
            Editor.homeOf(table);
            boolean inserts = statement.kind() == Kind.INSERT;
            CutSource cuts = CutSource.newest(client);
            String select = inserts ? selectNew(statement, table, cuts) : statement.selectChanged(table.schema());
            try (QueryResult rows = engine.query(select, cuts)) {
                onQuery.accept(rows);
                if (inserts) {
                    return inserted(rows, new RowChanges.Builder(table, before.version()));
                }
                Cut cut = rows.cut().orElseThrow();
                // The query was written for a schema, which may have been replaced before it took its cut.
                if (cut.table(table.name()).schema().id() == table.schema().id()) {
                    return changed(statement, rows, new RowChanges.Builder(cut.table(table.name()), cut.version()));
                }
            }
        }
    }

    private String selectNew(Statement statement, Table table, CutSource cuts) {
        List<String> given = engine.describe(statement.selectGiven(), cuts).columns().stream()
                .map(QueryResult.ResultColumn::name)
                .toList();
        return statement.selectNew(table.schema(), given);
    }

    private static RowChanges inserted(QueryResult rows, RowChanges.Builder changes) {
        for (List<@Nullable Object> row = rows.next(); row != null; row = rows.next()) {
            changes.add(row);
        }
        return changes.build();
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
