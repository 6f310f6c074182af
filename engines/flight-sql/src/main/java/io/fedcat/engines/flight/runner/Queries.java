package io.fedcat.engines.flight.runner;

import io.fedcat.engines.duckdb.CopyExpiry;
import io.fedcat.engines.duckdb.Description;
import io.fedcat.engines.duckdb.Prefetcher;
import io.fedcat.engines.duckdb.QueryException;
import io.fedcat.engines.duckdb.QueryResult;
import io.fedcat.engines.duckdb.QueryResult.ResultColumn;
import io.fedcat.engines.duckdb.ShowTables;
import io.fedcat.engines.duckdb.SqlEngine;
import io.fedcat.engines.flight.Statement;
import io.fedcat.engines.flight.Statuses;
import io.fedcat.engines.flight.arrow.ArrowBatches;
import io.fedcat.engines.flight.arrow.ArrowTypes;
import io.fedcat.engines.flight.link.Request;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.engines.splits.HeldCut;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.statements.Statements;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.arrow.flight.CallStatus;
import org.apache.arrow.flight.FlightProducer.ServerStreamListener;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/** Runs queries on the calling thread. Their time and their memory are limited from outside: see {@link RunnerMain}. */
final class Queries {
    /** Room for a row of 128 MiB. Arrow rounds each buffer up to a power of two, and holds the old one while it grows. */
    private static final long MAX_BATCH_BYTES = 384 << 20;

    /** A query's syntax tree takes hundreds of times the memory of its text. */
    private static final int MAX_SQL_CHARACTERS = 128 * 1024;

    private final SqlEngine alone;
    private final SqlEngine inACrowd;
    private final Prefetcher prefetcher;
    private final BufferAllocator memory;
    private final Stores stores;
    private final GrantedSettings settings;
    private final CopyExpiry expiry;

    Queries(
            SqlEngine alone,
            SqlEngine inACrowd,
            Prefetcher prefetcher,
            BufferAllocator memory,
            Stores stores,
            GrantedSettings settings) {
        this.settings = settings;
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
        expiry.startOnce(caller.catalog(), cutsOf(caller, CutSource.newest(caller.catalog())));
        return cutsOf(caller, caller.cuts());
    }

    /** Refuses a cut that has a source outside the list, before any store is opened. */
    private CutSource cutsOf(Caller caller, CutSource cuts) {
        return names -> {
            HeldCut held = cuts.take(names);
            try {
                for (TableName name : names) {
                    Table table = held.cut().table(name);
                    stores.allowedLocations().admit(table);
                    settings.obtain(caller.credential(), table, held.cut().version());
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
        return new Statements(
                cutsOf(caller),
                engineOf(caller),
                table -> WorkerContext.of(caller.catalog(), stores, table, "sql-server")
                        .withListener(event -> {}));
    }

    Description describe(Caller caller, String sql) {
        return engineOf(caller).describe(textOf(caller, sql), cutsOf(caller));
    }

    String withParameters(Caller caller, String template, List<String> constants) {
        return engineOf(caller).withParameters(textOf(caller, template), constants);
    }

    void stream(Caller caller, Statement statement, ServerStreamListener client) {
        answer(client, () -> query(caller, statement, client));
    }

    /** Sends rows that come from the catalog and not from the engine. */
    void list(Schema schema, Supplier<List<List<@Nullable Object>>> rows, ServerStreamListener client) {
        answer(client, () -> {
            var remaining = rows.get().iterator();
            send(schema, () -> remaining.hasNext() ? remaining.next() : null, client, () -> {});
        });
    }

    /** The reply ends without an error only after its last row. */
    private static void answer(ServerStreamListener client, Runnable sendRows) {
        try {
            sendRows.run();
        } catch (Throwable failure) {
            client.error(Statuses.of(failure));
            return;
        }
        client.completed();
    }

    /** The cut is taken here, after any wait, and every row of the result comes from it. */
    private void query(Caller caller, Statement statement, ServerStreamListener client) {
        try (QueryResult rows = engineOf(caller).query(textOf(caller, statement.sql()), cutsOf(caller))) {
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
                prefetcher.note(rows, cutsOf(caller));
            }
            rows.cut().ifPresent(cut -> caller.control().noteVersion(cut.version()));
            Map<String, String> metadata = rows.cut()
                    .map(cut -> Map.of(Statement.VERSION, Long.toString(cut.version())))
                    .orElse(Map.of());
            Schema columns =
                    ArrowTypes.schemaOf(announced == null ? rows.columns() : announced, statement.timesAsText());
            JavaClient reader = caller.client();
            JdbcValues jdbc = new JdbcValues(reader.zone());
            Schema sent = statement.prepared() ? reader.preparedColumns(columns) : columns;
            send(
                    new Schema(sent.getFields(), metadata),
                    statement.prepared() && reader.mayBeJdbc() && !reader.readsAnyTime()
                            ? () -> jdbc.checked(columns.getFields(), next.get())
                            : next,
                    client,
                    caller.control()::awaitBeingAlone);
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
                        .map(cut -> engineOf(caller).describe(textOf(caller, statement.template()), CutSource.of(cut)))
                        .filter(now -> !now.shape().equals(prepared.shape()))
                        .isPresent();
    }

    /** @param beforeAPart is run before each batch but the last */
    private void send(
            Schema schema,
            Supplier<@Nullable List<@Nullable Object>> rows,
            ServerStreamListener client,
            Runnable beforeAPart) {
        try (BufferAllocator ofQuery = memory.newChildAllocator("query", 0, MAX_BATCH_BYTES);
                VectorSchemaRoot batch = VectorSchemaRoot.create(schema, ofQuery)) {
            ArrowBatches batches = new ArrowBatches(batch, rows);
            client.start(batch);
            while (batches.fillNext()) {
                if (!batches.hasEnded()) {
                    beforeAPart.run();
                }
                client.putNext();
            }
        }
    }

    private static String textOf(Caller caller, String sql) {
        requireShort(sql);
        return ShowTables.expand(sql, caller::catalog, caller.version());
    }

    private static void requireShort(String sql) {
        if (sql.length() > MAX_SQL_CHARACTERS) {
            throw Statuses.of(
                    CallStatus.INVALID_ARGUMENT,
                    "expected a query of at most %d characters; found %d".formatted(MAX_SQL_CHARACTERS, sql.length()));
        }
    }
}
