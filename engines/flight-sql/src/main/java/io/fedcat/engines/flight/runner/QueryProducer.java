package io.fedcat.engines.flight.runner;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.fedcat.engines.duckdb.Description;
import io.fedcat.engines.duckdb.QueryResult.ResultColumn;
import io.fedcat.engines.flight.Statement;
import io.fedcat.engines.flight.Statuses;
import io.fedcat.engines.flight.arrow.ArrowTypes;
import io.fedcat.engines.flight.link.JavaClient;
import io.fedcat.statements.Statements;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.arrow.flight.Action;
import org.apache.arrow.flight.CallStatus;
import org.apache.arrow.flight.FlightDescriptor;
import org.apache.arrow.flight.FlightEndpoint;
import org.apache.arrow.flight.FlightInfo;
import org.apache.arrow.flight.FlightProducer.CallContext;
import org.apache.arrow.flight.FlightProducer.ServerStreamListener;
import org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.flight.PutResult;
import org.apache.arrow.flight.Result;
import org.apache.arrow.flight.SchemaResult;
import org.apache.arrow.flight.Ticket;
import org.apache.arrow.flight.sql.NoOpFlightSqlProducer;
import org.apache.arrow.flight.sql.impl.FlightSql.ActionCreatePreparedStatementRequest;
import org.apache.arrow.flight.sql.impl.FlightSql.ActionCreatePreparedStatementResult;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandPreparedStatementQuery;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandPreparedStatementUpdate;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementQuery;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementUpdate;
import org.apache.arrow.flight.sql.impl.FlightSql.DoPutPreparedStatementResult;
import org.apache.arrow.flight.sql.impl.FlightSql.DoPutUpdateResult;
import org.apache.arrow.flight.sql.impl.FlightSql.TicketStatementQuery;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/** Flight SQL's calls about queries and statements. Describing a query reads no row. Its rows, and their one cut, are taken by DoGet. */
final class QueryProducer extends NoOpFlightSqlProducer {
    private static final int MAX_RUNS = 10_000;

    /** What fedcat's JDBC driver is told of a statement that changes rows. By the lack of any column it knows an earlier release. */
    private static final List<ResultColumn> CHANGE = List.of(new ResultColumn("rows", "CHANGE"));

    /** The same for a statement whose batch is one commit. The driver sends the entries of any other batch one by one. */
    private static final List<ResultColumn> CHANGE_AT_ONCE = List.of(new ResultColumn("batch", "CHANGE"));

    private final Queries queries;
    private final BufferAllocator memory;

    QueryProducer(Queries queries, BufferAllocator memory) {
        this.queries = queries;
        this.memory = memory;
    }

    @Override
    public FlightInfo getFlightInfoStatement(
            CommandStatementQuery query, CallContext call, FlightDescriptor descriptor) {
        String sql = qualified(call, query.getQuery());
        List<ResultColumn> columns = describe(call, sql).columns();
        return infoOf(ArrowTypes.schemaOf(columns), Statement.plain(sql).ticket(columns, false), descriptor);
    }

    @Override
    public SchemaResult getSchemaStatement(CommandStatementQuery query, CallContext call, FlightDescriptor descriptor) {
        return new SchemaResult(ArrowTypes.schemaOf(
                describe(call, qualified(call, query.getQuery())).columns()));
    }

    @Override
    public void getStreamStatement(TicketStatementQuery ticket, CallContext call, ServerStreamListener client) {
        queries.stream(Caller.of(call), Statement.of(ticket.getStatementHandle()), client);
    }

    @Override
    public void createPreparedStatement(
            ActionCreatePreparedStatementRequest request, CallContext call, StreamListener<Result> client) {
        String sql =
                Statements.isStatement(request.getQuery()) ? request.getQuery() : qualified(call, request.getQuery());
        JavaClient driver = Caller.of(call).client();
        Statements.Prepared change = Statements.isStatement(sql) ? prepare(Caller.of(call), sql, List.of()) : null;
        Description description = change == null ? describe(call, sql) : change.parameters();
        if (!description.parameterTypes().isEmpty()) {
            driver.requireSoundDriver();
        }
        Statement statement =
                Statement.prepared(sql, description, change == null ? null : change.target(), driver.isOwnDriver());
        List<ResultColumn> columns = description.columns();
        if (change != null && driver.isOwnDriver()) {
            columns = translating(() -> queries.isBatchOneCommit(Caller.of(call), sql)) ? CHANGE_AT_ONCE : CHANGE;
        }
        client.onNext(new Result(Any.pack(ActionCreatePreparedStatementResult.newBuilder()
                        .setPreparedStatementHandle(
                                statement.handleWith(Caller.of(call).pass()))
                        .setDatasetSchema(bytesOf(preparedSchema(columns, call)))
                        .setParameterSchema(bytesOf(Parameters.announce(description, driver)))
                        .build())
                .toByteArray()));
        client.onCompleted();
    }

    /** Binds parameters, and answers with a new handle that holds their values. */
    @Override
    public Runnable acceptPutPreparedStatementQuery(
            CommandPreparedStatementQuery query,
            CallContext call,
            FlightStream values,
            StreamListener<PutResult> client) {
        return () -> {
            Statement prepared = Statement.of(query.getPreparedStatementHandle());
            Caller caller = Caller.of(call);
            Statement.Placeholders placeholders =
                    requireNonNullElse(prepared.parameters(), new Statement.Placeholders(List.of(), "", false));
            Statement bound = translating(() -> {
                List<String> constants = Parameters.constantsIn(values, placeholders);
                if (!constants.isEmpty()) {
                    // An earlier release may have prepared it.
                    caller.client().requireSoundDriver();
                }
                return Statements.isStatement(prepared.template())
                        ? prepared.boundTo(constants)
                        : prepared.bound(queries.withParameters(caller, prepared.template(), constants));
            });
            answer(
                    client,
                    DoPutPreparedStatementResult.newBuilder()
                            .setPreparedStatementHandle(bound.handleWith(caller.pass()))
                            .build());
        };
    }

    /** DoGet never changes rows. Clients may repeat it, and so does the server. */
    @Override
    public Runnable acceptPutStatement(
            CommandStatementUpdate update, CallContext call, FlightStream values, StreamListener<PutResult> client) {
        return () -> answer(client, update(Caller.of(call), update.getQuery(), null, List.of(List.of())));
    }

    @Override
    public Runnable acceptPutPreparedStatementUpdate(
            CommandPreparedStatementUpdate update,
            CallContext call,
            FlightStream values,
            StreamListener<PutResult> client) {
        return () -> {
            Statement prepared = Statement.of(update.getPreparedStatementHandle());
            Statement.Placeholders placeholders = prepared.parameters();
            List<List<String>> runs = placeholders == null
                    ? List.of(List.of())
                    : translating(() -> Parameters.rowsIn(values, placeholders, MAX_RUNS));
            List<String> names = placeholders == null || runs.isEmpty()
                    ? List.of()
                    : values.getSchema().getFields().stream()
                            .map(field -> String.valueOf(field.getName()))
                            .toList();
            answer(
                    client,
                    runs.isEmpty() ? DoPutUpdateResult.getDefaultInstance() : update(call, prepared, runs, names));
        };
    }

    @Override
    public void doAction(CallContext call, Action action, StreamListener<Result> client) {
        if (!action.getType().equals(Statement.EXECUTE)) {
            super.doAction(call, action, client);
            return;
        }
        String sql = new String(action.getBody(), StandardCharsets.UTF_8);
        Statements.Result result =
                translating(() -> queries.statementsOf(Caller.of(call), sql).execute(sql));
        client.onNext(new Result(ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(result.rows())
                .putLong(result.version())
                .array()));
        client.onCompleted();
    }

    private DoPutUpdateResult update(
            CallContext call, Statement prepared, List<List<String>> runs, List<String> names) {
        Caller caller = Caller.of(call);
        caller.client().requireSoundDriver();
        Statement.Placeholders placeholders = prepared.parameters();
        if (placeholders != null) {
            if (runs.get(0).size() != placeholders.types().size()) {
                throw Statuses.of(CallStatus.INVALID_ARGUMENT, "expected one value for each placeholder");
            }
            if (!prepare(caller, prepared.template(), names)
                    .parameters()
                    .parameterTypes()
                    .equals(placeholders.types())) {
                throw Statuses.of(
                        CallStatus.INVALID_ARGUMENT,
                        "a table's schema has changed this statement's parameters since it was prepared. Prepare it again");
            }
        }
        return update(caller, prepared.template(), prepared.target(), runs);
    }

    private DoPutUpdateResult update(Caller caller, String sql, @Nullable String target, List<List<String>> runs) {

        AtomicInteger saved = new AtomicInteger();
        long rows;
        try {
            rows = translating(() -> queries.statementsOf(caller, sql).executeBatch(sql, target, runs, saved::set));
        } catch (FlightRuntimeException e) {
            throw saved.get() == 0
                    ? e
                    : Statuses.of(
                            e.status(),
                            "the first %s of the batch's %s statements were saved, and the next failed: %s"
                                    .formatted(saved, runs.size(), e.status().description()));
        }
        return DoPutUpdateResult.newBuilder().setRecordCount(rows).build();
    }

    private void answer(StreamListener<PutResult> client, Message result) {
        byte[] reply = result.toByteArray();
        try (ArrowBuf buffer = memory.buffer(reply.length)) {
            buffer.writeBytes(reply);
            client.onNext(PutResult.metadata(buffer));
        }
        client.onCompleted();
    }

    /** Drivers know a statement from a query by its lack of columns. */
    private Statements.Prepared prepare(Caller caller, String sql, List<String> names) {
        caller.client().requireSoundDriver();
        Statements.Prepared prepared = translating(() -> queries.prepare(caller, sql, names));
        Description found = prepared.parameters();
        return new Statements.Prepared(
                new Description(List.of(), found.parameterTypes(), found.shape()), prepared.target());
    }

    @Override
    public FlightInfo getFlightInfoPreparedStatement(
            CommandPreparedStatementQuery query, CallContext call, FlightDescriptor descriptor) {
        Statement statement = Statement.of(query.getPreparedStatementHandle());
        // Some drivers run every prepared statement as a query.
        if (Statements.isStatement(statement.template())) {
            update(call, statement, List.of(statement.constants()), List.of());
            return new FlightInfo(new Schema(List.of()), descriptor, List.of(), -1, -1);
        }
        List<ResultColumn> columns = columnsOf(statement, call);
        return infoOf(preparedSchema(columns, call), statement.ticket(columns, timesAsText(call)), descriptor);
    }

    @Override
    public SchemaResult getSchemaPreparedStatement(
            CommandPreparedStatementQuery query, CallContext call, FlightDescriptor descriptor) {
        return new SchemaResult(
                preparedSchema(columnsOf(Statement.of(query.getPreparedStatementHandle()), call), call));
    }

    /** So that a ticket or a handle keeps the namespace of the call that made it. */
    private String qualified(CallContext call, String sql) {
        return translating(() -> queries.qualified(Caller.of(call), sql));
    }

    private Description describe(CallContext call, String sql) {
        return translating(() -> {
            Description description = queries.describe(Caller.of(call), sql);
            // Here a type that Arrow cannot carry still gets a message that says so.
            ArrowTypes.schemaOf(description.columns());
            return description;
        });
    }

    private List<ResultColumn> columnsOf(Statement statement, CallContext call) {
        List<ResultColumn> known = statement.columns();
        return known == null ? describe(call, statement.sql()).columns() : known;
    }

    /** It applies only to prepared statements. JDBC prepares every statement, so the others come from clients that read times well. */
    private static boolean timesAsText(CallContext call) {
        return Caller.of(call).zoneBlind();
    }

    private static Schema preparedSchema(List<ResultColumn> columns, CallContext call) {
        return Caller.of(call).client().preparedColumns(ArrowTypes.schemaOf(columns, timesAsText(call)));
    }

    private static FlightInfo infoOf(Schema schema, Ticket ticket, FlightDescriptor descriptor) {
        return new FlightInfo(schema, descriptor, List.of(new FlightEndpoint(ticket)), -1, -1);
    }

    private static ByteString bytesOf(Schema schema) {
        return ByteString.copyFrom(schema.serializeAsMessage());
    }

    private static <T> T translating(Supplier<T> work) {
        try {
            return work.get();
        } catch (RuntimeException | OutOfMemoryError | StackOverflowError e) {
            throw Statuses.of(e);
        }
    }
}
