package io.fedcat.statements;

import io.fedcat.client.FedcatClient;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.OriginColumns;
import io.fedcat.engines.duckdb.Description;
import io.fedcat.engines.duckdb.QueryException;
import io.fedcat.engines.duckdb.QueryResult;
import io.fedcat.engines.duckdb.SqlEngine;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.engines.splits.HeldCut;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.scan.verify.AttachedRows;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.edit.Editor;
import io.fedcat.workers.edit.KilledRows;
import io.fedcat.workers.edit.RowChanges;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

    /**
     * @param parameters its columns are of no use to a caller
     * @param target stands for the columns that the statement gives values to
     */
    public record Prepared(Description parameters, String target) {}

    /** What is saved as one commit. */
    private record Run(
            Statement statement,
            @Nullable String target,
            List<List<String>> parameters,
            Consumer<QueryResult> onQuery) {}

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
        this.engine = engine.forAWriter();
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
     * @throws io.fedcat.data.error.StoreException if a store cannot be read or written
     * @throws io.fedcat.workers.turn.UnknownOutcomeException if the catalog fell silent. The table's history then shows whether it was saved.
     */
    public Result execute(String sql) {
        return execute(sql, query -> {});
    }

    /** @param onQuery is given each query that it runs, which another thread may {@linkplain QueryResult#cancel cancel} */
    public Result execute(String sql, Consumer<QueryResult> onQuery) {
        return execute(new Run(Statement.parse(sql), null, List.of(List.of()), onQuery));
    }

    /** Finds a statement's parameters. The columns that it describes are of no use to a caller. */
    public Description describe(String sql) {
        return prepare(sql).parameters();
    }

    /** As {@link #describe}, for a statement that is to run later. */
    public Prepared prepare(String sql) {
        Statement statement = Statement.parse(sql);
        Table table = cutOf(statement).table(statement.table());
        Schema schema = table.schema();
        String select = statement.kind() == Kind.INSERT
                ? InsertQuery.of(statement, schema).selectGiven()
                : new ChangeQuery(statement, schema).select(engine, this::namesWithoutParameters);
        return new Prepared(engine.describe(select, cuts), targetOf(statement, table));
    }

    /**
     * Runs a statement once for each row of parameters, and returns how many rows it changed in all. An INSERT of VALUES is one commit, unless they read its table.
     * Any other statement is a commit for each row, since it must see those before it.
     *
     * @param parameters for each run, a SQL constant for each {@code ?} or {@code $1}
     * @param onSaved is told how many runs have been saved so far
     */
    public long executeBatch(String sql, List<List<String>> parameters, IntConsumer onSaved) {
        return executeBatch(sql, null, parameters, onSaved);
    }

    /** @param target as it was {@linkplain #prepare prepared}. It is refused if it would fill other columns. */
    public long executeBatch(String sql, @Nullable String target, List<List<String>> parameters, IntConsumer onSaved) {
        Statement statement = Statement.parse(sql);
        int step = parameters.size() > 1 && hasIndependentRuns(statement) ? parameters.size() : 1;
        long rows = 0;
        for (int done = 0; done < parameters.size(); done += step) {
            rows += execute(new Run(statement, target, parameters.subList(done, done + step), query -> {}))
                    .rows();
            onSaved.accept(done + step);
        }
        return rows;
    }

    /**
     * ADBC's bulk ingest sends an INSERT without columns, whatever its vectors are called.
     *
     * @param names those that a client gave to its parameters
     * @throws QueryException if only its place says where one goes, and its name is that of another column
     */
    public void requireInOrder(String sql, List<String> names) {
        Statement statement = Statement.parse(sql);
        if (names.stream().allMatch(name -> name.startsWith("$")) || !statement.fillsByPlace(names.size())) {
            return;
        }
        List<String> columns =
                schemaOf(statement).columns().stream().map(Column::name).toList();
        for (int place = 0; place < Math.min(names.size(), columns.size()); place++) {
            String name = names.get(place);
            if (!name.equalsIgnoreCase(columns.get(place)) && columns.stream().anyMatch(name::equalsIgnoreCase)) {
                throw new QueryException(
                        "expected values in the order of the table's columns, %.500s; found '%s' in the place of '%s'. Nothing was changed. Reorder them, or list the columns in an INSERT"
                                .formatted(columns, name, columns.get(place)));
            }
        }
    }

    public boolean isBatchOneCommit(String sql) {
        return hasIndependentRuns(Statement.parse(sql));
    }

    private boolean hasIndependentRuns(Statement statement) {
        if (statement.kind() != Kind.INSERT) {
            return false;
        }
        InsertQuery query = InsertQuery.of(statement, schemaOf(statement));
        return query.isValues() && !engine.tablesOf(query.selectGiven()).contains(statement.table());
    }

    private Result execute(Run run) {
        Kind kind = run.statement().kind();
        Editor editor = new Editor(contexts.apply(run.statement().table()), run.statement()::columnsNamed);
        Set<Long> schemas = new HashSet<>();
        while (true) {
            try {
                Editor.Saved saved = editor.apply(() -> kind == Kind.INSERT ? planInsert(run) : planChange(run));
                return new Result(kind, Math.max(saved.killed(), saved.added()), saved.version());
            } catch (CatalogException e) {
                // What outlasts the editor's patience is somebody who is still at work: a claim's holder, or a
                // migration.
                if (Thread.currentThread().isInterrupted()
                        || !(e.code() == ErrorCode.CLAIM_HELD
                                || (e.code() == ErrorCode.SCHEMA_CHANGED
                                        && schemas.add(schemaOf(run.statement()).id())))) {
                    throw e;
                }
            }
        }
    }

    private Schema schemaOf(Statement statement) {
        return cutOf(statement).table(statement.table()).schema();
    }

    /** Each table counts its columns' ids from the start. */
    private static String targetOf(Statement statement, Table table) {
        return table.id() + ":"
                + statement.filled(table.schema()).stream().map(Column::id).toList();
    }

    private static void requireTarget(Run run, Table table) {
        if (run.target() != null && !run.target().equals(targetOf(run.statement(), table))) {
            throw new QueryException(
                    "a table's schema has changed this statement's columns since it was prepared. Prepare it again");
        }
    }

    private Cut cutOf(Statement statement) {
        try (HeldCut held = cuts.take(List.of(statement.table()))) {
            Editor.homeOf(held.cut().table(statement.table()));
            return held.cut();
        }
    }

    /** The query is written, checked and run under one cut, so no change of schema can come between those. */
    private RowChanges planChange(Run run) {
        Statement statement = run.statement();
        List<String> parameters = run.parameters().get(0);
        // Which tables it names does not depend on their columns.
        String draft = new ChangeQuery(statement, schemaOf(statement)).select(engine, others -> List.of());
        try (HeldCut held = cuts.take(engine.tablesOf(bound(draft, parameters)))) {
            CutSource one = CutSource.of(held.cut());
            Table table = held.cut().table(statement.table());
            Schema schema = table.schema();
            requireTarget(run, table);
            ChangeQuery query = new ChangeQuery(statement, schema);
            String select = query.select(engine, others -> namesOf(bound(others, parameters), one));
            engine.requireStatement(query.asStatement(), single(parameters), statement.table(), one);
            try (QueryResult rows = engine.query(bound(select, parameters), one)) {
                run.onQuery().accept(rows);
                NewValues values = new NewValues(schema, statement.filled(schema));
                RowChanges changes = changed(
                        statement,
                        rows,
                        values,
                        new RowChanges.Builder(table, held.cut().version()));
                KilledRows.note(contexts.apply(table.name()).stores(), changes, rows.scans());
                return changes;
            }
        }
    }

    private RowChanges planInsert(Run run) {
        Statement statement = run.statement();
        String draft = InsertQuery.of(statement, schemaOf(statement)).selectGiven();
        List<TableName> read = engine.tablesOf(bound(draft, run.parameters().get(0)));
        try (HeldCut held = cuts.take(Stream.concat(Stream.of(statement.table()), read.stream())
                .distinct()
                .toList())) {
            return planInsert(run, held.cut());
        }
    }

    private RowChanges planInsert(Run run, Cut cut) {
        Statement statement = run.statement();
        List<List<String>> parameters = run.parameters();
        CutSource one = CutSource.of(cut);
        Table table = cut.table(statement.table());
        Schema schema = table.schema();
        requireTarget(run, table);
        InsertQuery query = InsertQuery.of(statement, schema);
        if (!query.isValues()) {
            query = query.withNames(namesOf(bound(query.selectGiven(), parameters.get(0)), one), statement, schema);
        }
        engine.requireStatement(
                statement.textWith(SqlEngine.insertTarget(table.name()), statement.afterTable()),
                single(parameters.get(0)),
                table.name(),
                one);
        String select = "(" + query.select(schema) + ")";
        NewValues values = new NewValues(schema, query.filled());
        RowChanges.Builder changes = new RowChanges.Builder(table, cut.version());
        for (int from = 0; from < parameters.size(); from += RUNS_PER_QUERY) {
            String runs = parameters.subList(from, Math.min(parameters.size(), from + RUNS_PER_QUERY)).stream()
                    .map(constants -> bound(select, constants))
                    .collect(Collectors.joining(" UNION ALL "));
            try (QueryResult rows = engine.query(runs, one)) {
                run.onQuery().accept(rows);
                for (List<@Nullable Object> row = rows.next(); row != null; row = rows.next()) {
                    changes.add(values.read(row));
                }
            }
        }
        RowChanges inserted = changes.build();
        AttachedRows history = AttachedRows.of(contexts.apply(table.name()).stores(), table);
        inserted.added().forEach(history::add);
        history.requireNone();
        return inserted;
    }

    private List<String> namesOf(String select, CutSource under) {
        return engine.describe(select, under).columns().stream()
                .map(QueryResult.ResultColumn::name)
                .toList();
    }

    /** DuckDB names no column while it lacks a parameter's type, so each is taken to be null. */
    private List<String> namesWithoutParameters(String select) {
        return namesOf(engine.withParameters(select, Collections.nCopies(Integer.MAX_VALUE, "NULL")), cuts);
    }

    private String bound(String select, List<String> parameters) {
        return parameters.isEmpty() ? select : engine.withParameters(select, single(parameters));
    }

    private static List<String> single(List<String> parameters) {
        if (parameters.stream()
                .anyMatch(constant -> Words.of("(" + constant + ")").size() != 1)) {
            throw new QueryException("expected each parameter to be one expression");
        }
        return parameters;
    }

    private static RowChanges changed(
            Statement statement, QueryResult rows, NewValues values, RowChanges.Builder changes) {
        for (List<@Nullable Object> row = rows.next(); row != null; row = rows.next()) {
            if (!(row.get(0) instanceof String source
                    && row.get(1) instanceof Integer lane
                    && row.get(2) instanceof Long position)) {
                throw new QueryException(
                        ("expected to change only rows of %s's own; found one of its attached history, which only the owner"
                                        + " can change. Nothing was changed. To pass over such rows, add to the condition: AND \"%s\" IS NOT NULL")
                                .formatted(statement.table(), OriginColumns.SOURCE.name()));
            }
            Origin old = new Origin(source, lane, position);
            boolean isNew = changes.kill(old);
            if (statement.kind() == Kind.UPDATE) {
                if (!isNew) {
                    throw new QueryException(
                            "expected each row to match once; found one that the other tables match several times. Nothing was changed");
                }
                changes.addInPlaceOf(old, values.read(row.subList(OriginColumns.ALL.size(), row.size())));
            }
        }
        return changes.build();
    }
}
