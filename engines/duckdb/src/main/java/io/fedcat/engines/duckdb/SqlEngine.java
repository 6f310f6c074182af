package io.fedcat.engines.duckdb;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.engines.splits.HeldCut;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.cache.Cover;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers SQL queries over federated tables. It is safe for any number of threads.
 *
 * <p>Each query gets one cut of all the tables that it names, and a DuckDB to itself, in which each of them is a view
 * of that cut. The views go with the query's transaction, and a DuckDB that may have been changed in any other way is shut down. So a query has no
 * way to see a second version, or anything that another query left behind.
 */
public final class SqlEngine {
    /** Two of DuckDB's row groups, which are what it divides among its threads. */
    private static final long MOST_ROWS_FOR_ONE_THREAD = 250_000;

    private static final long MOST_CHARACTERS_KEPT = 16 << 10;

    private final Stores stores;
    private final SqlOptions options;
    private final @Nullable Sandbox sandbox;
    private final boolean forAWriter;

    /** A driver sends a text several times for one run, and a dashboard again and again. A tree takes a hundred times its text's memory. */
    private final Cache<String, ParsedQuery> parsed = Caffeine.newBuilder()
            .maximumWeight(MOST_CHARACTERS_KEPT)
            .<String, ParsedQuery>weigher((sql, query) -> sql.length())
            .executor(Runnable::run)
            .build();

    public SqlEngine(Stores stores) {
        this(stores, SqlOptions.forThisMachine());
    }

    public SqlEngine(Stores stores, SqlOptions options) {
        this(stores, options, null);
    }

    /** @param sandbox null if queries may do all that this process may, such as reading its files */
    public SqlEngine(Stores stores, SqlOptions options, @Nullable Sandbox sandbox) {
        this(stores, options, sandbox, false);
    }

    private SqlEngine(Stores stores, SqlOptions options, @Nullable Sandbox sandbox, boolean forAWriter) {
        this.stores = stores;
        this.options = options;
        this.sandbox = sandbox;
        this.forAWriter = forAWriter;
    }

    /** The same engine for a caller that changes a table by what it reads. */
    public SqlEngine forAWriter() {
        return new SqlEngine(stores, options, sandbox, true);
    }

    /**
     * Takes the query's cut and plans it. Rows are read as the result is.
     *
     * @param sql one query in DuckDB's dialect, which names tables as {@code namespace.name}
     * @throws QueryException if the query is wrong
     * @throws io.fedcat.model.error.CatalogException if there is no cut to be had
     * @throws io.fedcat.data.error.StoreException if a store cannot give its share of the cut
     */
    public QueryResult query(String sql, CutSource cuts) {
        Phases phases = new Phases();
        ParsedQuery query = parseWithSchemas(sql);
        phases.end("parse");
        HeldCut held = query.tables().isEmpty() ? null : cuts.take(query.tables());
        try {
            List<Table> tables = held == null
                    ? List.of()
                    : query.tables().stream().map(held.cut()::table).toList();
            phases.end("cut");
            EarlyStop bet = new EarlyStop(query);
            ParsedQuery run = forAWriter
                    ? query.withSelect(
                            overNoRows(query, tables, database -> JsonEscapes.keptIn(query.select(), database)))
                    : query;
            return new QueryResult(held, () -> plan(run, tables, null, phases, bet), phases, bet);
        } catch (RuntimeException e) {
            if (held != null) {
                held.close();
            }
            throw e;
        }
    }

    /** @param tooNarrow the reach of the DuckDB that was tried first, if any */
    private QueryResult.Plan plan(
            ParsedQuery query, List<Table> tables, @Nullable Reach tooNarrow, Phases phases, EarlyStop bet) {
        Database database = tooNarrow == null ? open(query.tree(), tables) : Database.open(options);
        try {
            // To keep the order in which they were read, DuckDB would pull all the splits through one thread. Without
            // that setting, though, a stream ignores even ORDER BY.
            database.execute("SET preserve_insertion_order = " + query.keepsOrder());
            Defined defined = define(database, query, tables, phases, bet);
            List<TableView> views = defined.views();
            Optional<Reach> earlier = confine(database, tables, tooNarrow);
            if (earlier.isPresent()) {
                database.spoil();
                database.close();
                return plan(query, tables, earlier.get(), phases, bet);
            }
            if (!isSmall(query, views)) {
                database.useThreads(options.threads());
            } else if (!query.isPlainCount()) {
                // A count is small whatever its table, whose other queries would have to start the threads again.
                database.useThreads(1);
            }
            if (!defined.binds()) {
                database.requireBinding(query.text());
            }
            return new QueryResult.Plan(
                    database,
                    query.text(),
                    query.isPlainCount()
                            ? "SELECT count(*) + %s::BIGINT AS %s FROM %s"
                                    .formatted(
                                            views.get(0).rowsToAdd(),
                                            Sql.name(query.nameOfCount()),
                                            query.schemas().nameOf(tables.get(0).name()))
                            : query.text(),
                    query.readsRows() ? views : List.of(),
                    () -> prepareAgain(database, query, tables, bet));
        } catch (RuntimeException e) {
            database.close();
            throw e;
        }
    }

    /** Whether waking further threads would cost more than they could save. */
    private static boolean isSmall(ParsedQuery query, List<TableView> views) {
        return Trees.nodesOfType(query.tree(), "TABLE_FUNCTION").isEmpty()
                && !NamedFiles.mayBeRead(query.tree())
                && !views.isEmpty()
                && views.stream()
                                .mapToDouble(view -> view.rowsAtHand(query.isPlainCount()))
                                .sum()
                        <= MOST_ROWS_FOR_ONE_THREAD;
    }

    /** Finds a query's columns and parameters under the schemas of a cut. It opens no store, and throws as {@link #query} does. */
    public Description describe(String sql, CutSource cuts) {
        ParsedQuery query = parseWithSchemas(sql);
        List<Table> tables = List.of();
        if (!query.tables().isEmpty()) {
            try (HeldCut held = cuts.take(query.tables())) {
                tables = query.tables().stream().map(held.cut()::table).toList();
            }
        }
        List<Table> named = tables;
        return overNoRows(query, named, database -> {
            try {
                return Description.of(database.prepare(query.text()), named);
            } catch (SQLException e) {
                throw database.explain(e);
            }
        });
    }

    /** Does some work in a DuckDB in which the query's tables are empty. */
    private <T> T overNoRows(ParsedQuery query, List<Table> tables, Function<Database, T> work) {
        try (Database database = open(query.tree(), tables)) {
            // It needs no more than any query of these tables, so no earlier reach is too narrow.
            confine(database, tables, null);
            createSchemas(database, query);
            tables.forEach(table -> database.execute("CREATE VIEW %s AS %s"
                    .formatted(
                            query.schemas().nameOf(table.name()),
                            TableView.noRows(query.schemas().columnsOf(table)))));
            return work.apply(database);
        }
    }

    /**
     * The text of a query with a constant in the place of each of its parameters.
     *
     * @param constants a SQL expression for each parameter, in order
     */
    public String withParameters(String sql, List<String> constants) {
        try (Database database = Database.forParsing(options)) {
            return Placeholders.fill(parse(database, sql), constants);
        }
    }

    /** A query in which no {@code alias.*} of this table, of its outermost FROM, stands for these columns. */
    public String hidingFromStars(String sql, String alias, Collection<String> columns) {
        try (Database database = Database.forParsing(options)) {
            return Stars.excluding(parse(database, sql), alias, columns);
        }
    }

    /** The text of a query in which this namespace stands before each table that had none. It checks nothing but the syntax. */
    public String inNamespace(String sql, String namespace) {
        try (Database database = Database.forParsing(options)) {
            return PlainNames.qualify(ParsedQuery.parse(database, sql), namespace);
        }
    }

    /** The text of a query with constants in the place of each view of the {@link InformationSchema}, as that takes them. */
    public String withInformationSchema(String sql, Function<InformationSchema, String> rows) {
        ParsedQuery query;
        try (Database database = Database.forParsing(options)) {
            query = parse(database, sql);
        }
        return InformationSchema.expand(query, rows);
    }

    /** The catalog's tables that a query names. */
    public List<TableName> tablesOf(String sql) {
        return parseWithSchemas(sql).tables();
    }

    /**
     * Has DuckDB bind an UPDATE, a DELETE or an INSERT against empty tables, without running it. It throws as {@link #describe} does.
     *
     * @param sql an INSERT names its table as {@link #insertTarget}
     * @param constants as for {@link #withParameters}
     */
    public void requireStatement(String sql, List<String> constants, TableName target, CutSource cuts) {
        ParsedQuery trial;
        try (Database database = Database.forParsing(options)) {
            trial = ParsedQuery.parse(database, TrialStatement.asQuery(sql));
            if (!constants.isEmpty()) {
                trial = ParsedQuery.parse(database, Placeholders.fill(trial, constants));
            }
            check(TrialStatement.treeOfClauses(trial), database);
            trial = trial.withSchemas(database);
        }
        try (HeldCut held = cuts.take(Stream.concat(Stream.of(target), trial.tables().stream())
                .distinct()
                .toList())) {
            List<Table> tables = trial.tables().stream().map(held.cut()::table).toList();
            try (Database database = open(TrialStatement.treeOfClauses(trial), tables)) {
                confine(database, tables, null);
                createSchemas(database, trial);
                TrialStatement.bind(database, trial, tables, held.cut().table(target));
            }
        }
    }

    /** See {@link #requireStatement}. */
    public static String insertTarget(TableName table) {
        return Sql.name(table + "$");
    }

    private ParsedQuery parseWithSchemas(String sql) {
        ParsedQuery known = parsed.getIfPresent(sql);
        if (known != null) {
            return known;
        }
        try (Database database = Database.forParsing(options)) {
            ParsedQuery query = parse(database, sql).withSchemas(database);
            // Outside the sandbox, the check also looks at the files that a query names.
            if (sandbox != null) {
                parsed.put(sql, query);
            }
            return query;
        }
    }

    /** How a query names a table with three more columns, the {@link io.fedcat.data.row.OriginColumns}. */
    public static String withOrigins(TableName table) {
        return Sql.name(table.namespace()) + "." + Sql.name(table.name() + Schemas.WITH_ORIGINS);
    }

    private ParsedQuery parse(Database database, String sql) {
        ParsedQuery query = ParsedQuery.parse(database, sql);
        check(query.tree(), database);
        return query;
    }

    private void check(JsonNode tree, Database database) {
        if (sandbox != null) {
            UntrustedSql.check(tree);
        } else {
            Pipes.refuse(tree, database);
            // DuckDB would list its own tables, which are only those that the query names.
            if (Trees.nodesOfType(tree, "SHOW_REF").stream()
                    .filter(show -> !show.has("query"))
                    .anyMatch(show -> !show.path("table_name").asText().contains("databases"))) {
                throw new QueryException("expected SHOW TABLES, or DESCRIBE with a table as namespace.name");
            }
        }
    }

    private Database open(JsonNode tree, List<Table> tables) {
        if (sandbox != null) {
            return new Database(Instances.forTables(options, sandbox, idsOf(tables)));
        }
        Database database = Database.open(options);
        if (!UntrustedSql.allows(tree)) {
            database.spoil();
        }
        return database;
    }

    /** Returns as {@link Database#confine} does. */
    private Optional<Reach> confine(Database database, List<Table> tables, @Nullable Reach inherited) {
        if (sandbox == null) {
            return Optional.empty();
        }
        tables.forEach(
                table -> database.allowDirectory(LocalCopyCache.ofThisProcess().directoryOf(table.id())));
        Reach needed = database.needs(sandbox, idsOf(tables));
        return database.confine(inherited == null ? needed : needed.and(inherited));
    }

    private static Set<Long> idsOf(List<Table> tables) {
        return tables.stream().map(Table::id).collect(Collectors.toSet());
    }

    /** The same query on the same cut, in a form that keeps no rows and reports its error. */
    private PreparedStatement prepareAgain(Database database, ParsedQuery query, List<Table> tables, EarlyStop bet) {
        database.restartWithoutStreaming();
        define(database, query, tables, new Phases(), bet);
        return database.prepare("EXPLAIN ANALYZE " + query.select());
    }

    /** @param binds whether the trial has shown that the query fits its tables */
    private record Defined(List<TableView> views, boolean binds) {}

    private Defined define(Database database, ParsedQuery query, List<Table> tables, Phases phases, EarlyStop bet) {
        List<Supplier<Cover>> covers =
                tables.stream().map(table -> ReadAhead.cover(stores, table)).toList();
        createSchemas(database, query);
        TrialPlan trial = query.isPlainCount() ? null : TrialPlan.of(database, query, tables);
        phases.end("plan");
        List<TableView> views = IntStream.range(0, tables.size())
                .mapToObj(index -> TableView.of(
                        stores,
                        trial == null ? Need.ofACount(tables.get(index)) : trial.needOf(tables.get(index), bet),
                        bet,
                        covers.get(index),
                        query.readsRows(),
                        options,
                        database,
                        phases))
                .toList();
        views.forEach(view -> view.createIn(database, query.schemas(), query.isPlainCount()));
        phases.end("views");
        return new Defined(views, trial == null || trial.succeeded());
    }

    private static void createSchemas(Database database, ParsedQuery query) {
        query.tables()
                .forEach(table -> database.execute("CREATE SCHEMA IF NOT EXISTS "
                        + Sql.name(query.schemas().of(table))));
        query.tables().forEach(table -> query.schemas().createPlainView(database, table));
    }
}
