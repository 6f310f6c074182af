package io.fedcat.engines.flight.runner;

import io.fedcat.engines.duckdb.CopyExpiry;
import io.fedcat.engines.duckdb.Description;
import io.fedcat.engines.duckdb.InformationSchema;
import io.fedcat.engines.duckdb.Prefetcher;
import io.fedcat.engines.duckdb.QueryException;
import io.fedcat.engines.duckdb.QueryResult;
import io.fedcat.engines.duckdb.QueryResult.ResultColumn;
import io.fedcat.engines.duckdb.ShowTables;
import io.fedcat.engines.duckdb.SqlEngine;
import io.fedcat.engines.flight.Statement;
import io.fedcat.engines.flight.Statuses;
import io.fedcat.engines.flight.arrow.ArrowResults;
import io.fedcat.engines.flight.arrow.ArrowTypes;
import io.fedcat.engines.flight.link.JavaClient;
import io.fedcat.engines.flight.link.Request;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.engines.splits.HeldCut;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.statements.Statements;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.arrow.flight.CallStatus;
import org.apache.arrow.flight.FlightProducer.ServerStreamListener;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/** Runs queries on the calling thread. Their time and their memory are limited from outside: see {@link RunnerMain}. */
final class Queries {

    /** A query's syntax tree takes hundreds of times the memory of its text. */
    private static final int MAX_SQL_CHARACTERS = 128 * 1024;

    private final SqlEngine alone;
    private final SqlEngine inACrowd;
    private final Prefetcher prefetcher;
    private final BufferAllocator memory;
    private final Stores stores;
    private final GrantedSettings settings;
    private final ServedCuts cuts;
    private final CopyExpiry expiry;
    private volatile Duration retention = Duration.ZERO;

    Queries(
            SqlEngine alone,
            SqlEngine inACrowd,
            Prefetcher prefetcher,
            BufferAllocator memory,
            Stores stores,
            GrantedSettings settings,
            ServedCuts cuts) {
        this.settings = settings;
        this.cuts = cuts;
        this.expiry = new CopyExpiry(stores);
        this.alone = alone;
        this.inACrowd = inACrowd;
        this.prefetcher = prefetcher;
        this.memory = memory;
        this.stores = stores;
    }

    private SqlEngine engineOf(Caller caller) {
        return caller.crowded() ? inACrowd : alone;
    }

    private CutSource cutsOf(Caller caller) {
        String retentionMs = caller.request().headers().get(Request.RETENTION_MS);
        if (retentionMs != null) {
            retention = Duration.ofMillis(Long.parseLong(retentionMs));
            expiry.startOnce(() -> retention, newest());
        }
        Caller.Writer writer = caller.writer();
        return writer == null
                ? admitting(cuts.of(caller.control()), null)
                : admitting(CutSource.newest(writer.catalog()), writer.credential());
    }

    private CutSource newest() {
        return admitting(cuts.newest(), null);
    }

    /** Refuses a cut that has a source outside the list, before any store is opened. */
    private CutSource admitting(CutSource source, @Nullable String credential) {
        return names -> {
            HeldCut held = source.take(names);
            try {
                for (TableName name : names) {
                    Table table = held.cut().table(name);
                    stores.allowedLocations().admit(table);
                    settings.obtain(credential, table, held.cut().version());
                    expiry.note(table);
                }
                return held;
            } catch (RuntimeException e) {
                held.close();
                throw e;
            }
        };
    }

    /** What changes rows for this caller, within the same sandbox and locations as its queries. */
    Statements statementsOf(Caller caller, String sql) {
        Statements statements = newStatements(caller, sql);
        // From here on, the server never repeats the call.
        caller.control().awaitBeingAlone();
        return statements;
    }

    /** @param names see {@link Statements#requireInOrder}. There are none before values are bound. */
    Statements.Prepared prepare(Caller caller, String sql, List<String> names) {
        Statements statements = newStatements(caller, sql);
        statements.requireInOrder(sql, names);
        return statements.prepare(sql);
    }

    boolean isBatchOneCommit(Caller caller, String sql) {
        return newStatements(caller, sql).isBatchOneCommit(sql);
    }

    private Statements newStatements(Caller caller, String sql) {
        requireShort(sql);
        if (caller.version() != null) {
            throw new QueryException(
                    "expected a statement to change the newest version; found version " + caller.version());
        }
        if (!caller.autocommits()) {
            throw new QueryException(
                    ("expected the connection property or header %s=always for a statement that changes rows; found none. Nothing was changed."
                                    + " Each statement is saved at once and cannot be rolled back, even if the driver lets"
                                    + " autocommit be turned off. Set it if the application relies on no rollback")
                            .formatted(Request.AUTOCOMMIT));
        }
        Caller.Writer writer = caller.writer();
        if (writer == null) {
            throw caller.control().askForTheCredential();
        }
        return new Statements(
                cutsOf(caller),
                engineOf(caller),
                table -> WorkerContext.of(writer.catalog(), stores, table, "sql-server")
                        .withListener(event -> {}));
    }

    /** A query in which each table has its namespace. */
    String qualified(Caller caller, String sql) {
        requireShort(sql);
        return caller.request()
                .namespace()
                .filter(any -> !ShowTables.is(sql))
                .map(namespace -> engineOf(caller).inNamespace(sql, namespace))
                .orElse(sql);
    }

    Description describe(Caller caller, String sql) {
        requireShort(sql);
        if (ShowTables.is(sql)) {
            ShowTables.requireNewest(caller.version());
            return engineOf(caller).describe(ShowTables.queryOf(Stream.empty()), cutsOf(caller));
        }
        return engineOf(caller).describe(withEmptyViews(caller, sql), cutsOf(caller));
    }

    String withParameters(Caller caller, String template, List<String> constants) {
        requireShort(template);
        return ShowTables.is(template) && constants.isEmpty()
                ? template
                : engineOf(caller).withParameters(template, constants);
    }

    /** The server has answered SHOW TABLES itself. */
    void stream(Caller caller, Statement statement, ServerStreamListener client) {
        ArrowResults.answer(client, () -> query(caller, statement, client));
    }

    /** The cut is taken here, after any wait, and every row of the result comes from it. */
    private void query(Caller caller, Statement statement, ServerStreamListener client) {
        // Only a ticket that a client has made itself can lack a namespace.
        String sql = statement.columns() == null ? qualified(caller, statement.sql()) : statement.sql();
        requireShort(sql);
        try (QueryResult rows =
                engineOf(caller).query(withViews(caller, sql, caller.control()::askForAView), cutsOf(caller))) {
            caller.control().whenStopped(rows::cancel);
            // Once the query runs, its columns cost nothing. A client that was told them must get them at once, or it
            // could not cancel.
            List<ResultColumn> announced = statement.columns();
            Supplier<@Nullable List<@Nullable Object>> next =
                    announced == null ? begun(rows) : checked(rows, announced);
            if (haveParametersChanged(caller, statement, rows)) {
                throw changed();
            }
            if (caller.version() == null) {
                prefetcher.note(rows, newest());
            }

            Map<String, String> metadata = rows.cut()
                    .map(cut -> Map.of(Statement.VERSION, Long.toString(cut.version())))
                    .orElse(Map.of());
            Schema columns =
                    ArrowTypes.schemaOf(announced == null ? rows.columns() : announced, statement.timesAsText());
            JavaClient reader = caller.client();
            JdbcValues jdbc = new JdbcValues(reader.zone());
            Schema sent = statement.prepared() ? reader.preparedColumns(columns) : columns;
            ArrowResults.send(
                    memory,
                    new Schema(sent.getFields(), metadata),
                    statement.prepared() && reader.mayBeJdbc() && !reader.readsAnyTime()
                            ? () -> jdbc.checked(columns.getFields(), next.get())
                            : next,
                    client);
        }
    }

    private static Supplier<@Nullable List<@Nullable Object>> begun(QueryResult rows) {
        Iterator<Optional<List<@Nullable Object>>> first =
                List.of(Optional.ofNullable(rows.next())).iterator();
        return () -> first.hasNext() ? first.next().orElse(null) : rows.next();
    }

    private static Supplier<@Nullable List<@Nullable Object>> checked(QueryResult rows, List<ResultColumn> announced) {
        Iterator<List<ResultColumn>> unchecked = List.of(announced).iterator();
        return () -> {
            List<@Nullable Object> row = rows.next();
            if (unchecked.hasNext() && !unchecked.next().equals(rows.columns())) {
                throw changed();
            }
            return row;
        };
    }

    private static RuntimeException changed() {
        return Statuses.of(
                CallStatus.INVALID_ARGUMENT,
                "a table's schema has changed this query's columns or parameters since it was prepared. Prepare it again");
    }

    /** The template is described under the query's own cut, so that no change of schema can come between the two. */
    private boolean haveParametersChanged(Caller caller, Statement statement, QueryResult rows) {
        Statement.Placeholders prepared = statement.parameters();
        return prepared != null
                && rows.cut()
                        .map(cut -> describeAt(caller, statement.template(), cut))
                        .filter(now -> !now.shape().equals(prepared.shape()))
                        .isPresent();
    }

    private Description describeAt(Caller caller, String template, Cut cut) {
        requireShort(template);
        return engineOf(caller).describe(withEmptyViews(caller, template), CutSource.of(cut));
    }

    private String withEmptyViews(Caller caller, String sql) {
        return withViews(caller, sql, view -> "[]");
    }

    private String withViews(Caller caller, String sql, Function<InformationSchema, String> rows) {
        return InformationSchema.mayBeNamedIn(sql) ? engineOf(caller).withInformationSchema(sql, rows) : sql;
    }

    private static void requireShort(String sql) {
        if (sql.length() > MAX_SQL_CHARACTERS) {
            throw Statuses.of(
                    CallStatus.INVALID_ARGUMENT,
                    "expected a query of at most %d characters; found %d".formatted(MAX_SQL_CHARACTERS, sql.length()));
        }
    }
}
