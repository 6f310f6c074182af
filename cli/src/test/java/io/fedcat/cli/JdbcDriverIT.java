package io.fedcat.cli;

import static io.fedcat.cli.ForgedParameter.RAW;
import static io.fedcat.cli.ForgedParameter.field;
import static io.fedcat.cli.ForgedParameter.join;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.local.net.Port;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.Date;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Time;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TimeZone;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.apache.arrow.vector.types.Types.MinorType;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Arrow's JDBC driver sends the same headers and bytes for some programs that mean different things, so no server can run both rightly. That is
 * why the server refuses its parameters and its statements that change rows.
 */
@Timeout(120)
class JdbcDriverIT {
    private static final String SERVICE = "arrow.flight.protocol.FlightService";
    private static final List<Field> A_NUMBER = List.of(Field.nullable("$1", MinorType.FLOAT8.getType()));

    private static final Program PLAIN_UPDATE = other -> {
        try (Statement statement = other.getConnection().createStatement()) {
            statement.executeUpdate("any");
        }
    };

    private interface Program {
        void run(PreparedStatement statement) throws SQLException;
    }

    @Test
    void anEmptyBatchLooksLikeARepeatedOne() throws IOException, SQLException {
        Program bind = statement -> statement.setLong(1, 7);
        Program add = PreparedStatement::addBatch;
        Program run = PreparedStatement::executeBatch;

        assertThat(sentBy(A_NUMBER, bind, add, run, run))
                .isEqualTo(sentBy(A_NUMBER, bind, add, run, bind, add, run))
                .isNotEqualTo(sentBy(A_NUMBER, bind, add, run));
    }

    @Test
    void aBatchWithoutParametersLacksItsSize() throws IOException, SQLException {
        Program add = PreparedStatement::addBatch;
        Program run = PreparedStatement::executeBatch;

        assertThat(sentBy(List.of(), add, add, add, run)).isNotEmpty().isEqualTo(sentBy(List.of(), add, run));
    }

    @Test
    void aDateLooksLikeItsCountOfDays() throws IOException, SQLException {
        Program add = PreparedStatement::addBatch;
        Program run = PreparedStatement::executeBatch;

        assertThat(sentBy(A_NUMBER, statement -> statement.setDate(1, Date.valueOf("2024-03-05")), add, run))
                .isEqualTo(sentBy(A_NUMBER, statement -> statement.setLong(1, 19787), add, run))
                .isNotEqualTo(sentBy(A_NUMBER, statement -> statement.setLong(1, 19788), add, run));
    }

    /** So a server cannot refuse such batches either. */
    @Test
    void aBatchWithoutParametersLooksLikeAPlainUpdate() throws IOException, SQLException {
        Program batch = other -> {
            try (PreparedStatement statement = other.getConnection().prepareStatement("any")) {
                statement.addBatch();
                statement.addBatch();
                statement.executeBatch();
            }
        };

        assertThat(sentBy(List.of(), batch))
                .anyMatch(call -> call.startsWith("DoPut"))
                .isEqualTo(sentBy(List.of(), PLAIN_UPDATE));
    }

    @Test
    void anUpdateThatIsRunAsAQueryLooksLikeAnyOther() throws IOException, SQLException {
        Program query = other -> {
            try (Statement statement = other.getConnection().createStatement()) {
                assertThatThrownBy(() -> statement.executeQuery("any"))
                        .hasMessageContaining("did not return a result set");
            }
        };

        assertThat(sentBy(List.of(), query)).isEqualTo(sentBy(List.of(), PLAIN_UPDATE));
    }

    /** With such a parameter, a batch would have a size. */
    @Test
    void aParameterThatTheSqlLacksFailsAPreparedUpdate() {
        assertThatThrownBy(() -> sentBy(A_NUMBER, PreparedStatement::executeUpdate))
                .hasRootCauseInstanceOf(NullPointerException.class);
    }

    /** With such a column, only a batch would be sent as an update. But a query's reply has no count of changed rows. */
    @Test
    void aColumnThatTheSqlLacksMakesAPlainUpdateAQuery() {
        assertThatThrownBy(() -> sentBy(A_NUMBER, List.of(), PLAIN_UPDATE)).hasStackTraceContaining("GetFlightInfo");
    }

    /** A server chooses only the type that it announces. */
    @Test
    void underEveryTypeADateATimeAndAnIntLookAlike() throws IOException, SQLException {
        Calendar utc = Calendar.getInstance(TimeZone.getTimeZone(ZoneOffset.UTC));
        List<Program> setters = List.of(
                statement -> statement.setInt(1, 1000),
                statement -> statement.setDate(1, new Date(Duration.ofDays(1000).toMillis()), utc),
                statement -> statement.setTime(1, new Time(1000), utc));
        List<ArrowType> types = new ArrayList<>(List.of(new ArrowType.Decimal(38, 9, 128)));
        Stream.of(
                        MinorType.NULL,
                        MinorType.BIT,
                        MinorType.INT,
                        MinorType.BIGINT,
                        MinorType.FLOAT8,
                        MinorType.VARCHAR,
                        MinorType.VARBINARY,
                        MinorType.DATEDAY,
                        MinorType.DATEMILLI,
                        MinorType.TIMEMILLI,
                        MinorType.TIMEMICRO,
                        MinorType.TIMESTAMPMILLI)
                .forEach(type -> types.add(type.getType()));
        int taken = 0;
        for (ArrowType type : types) {
            Set<List<String>> calls = new HashSet<>();
            for (Program setter : setters) {
                try {
                    calls.add(sentBy(
                            List.of(Field.nullable("$1", type)),
                            setter,
                            PreparedStatement::addBatch,
                            PreparedStatement::executeBatch));
                    taken++;
                } catch (SQLException refusal) {
                    assertThat(refusal.getMessage()).containsAnyOf("Binding", "NullVector");
                    calls.add(List.of());
                }
            }
            assertThat(calls).as("%s", type).hasSize(1);
        }
        assertThat(taken).isPositive();
    }

    private static List<String> sentBy(List<Field> parameters, Program... steps) throws IOException, SQLException {
        return sentBy(List.of(), parameters, steps);
    }

    private static List<String> sentBy(List<Field> columns, List<Field> parameters, Program... steps)
            throws IOException, SQLException {
        List<String> sent = new CopyOnWriteArrayList<>();
        byte[] type =
                "type.googleapis.com/arrow.flight.protocol.sql.ActionCreatePreparedStatementResult".getBytes(UTF_8);
        byte[] prepared = join(
                join(field(1, "handle".getBytes(UTF_8)), field(2, new Schema(columns).serializeAsMessage())),
                field(3, new Schema(parameters).serializeAsMessage()));
        byte[] oneRow = {8, 1};
        Server recorder = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(ServerServiceDefinition.builder(SERVICE)
                        .addMethod(recording("DoAction", field(1, join(field(1, type), field(2, prepared))), sent))
                        .addMethod(recording("DoPut", field(1, oneRow), sent))
                        .build())
                .build()
                .start();
        try (Connection jdbc = DriverManager.getConnection(
                        "jdbc:arrow-flight-sql://%s:%d?useEncryption=false".formatted(Port.HOST, recorder.getPort()));
                PreparedStatement statement = jdbc.prepareStatement("any")) {
            for (Program step : steps) {
                step.run(statement);
            }
        } finally {
            recorder.shutdownNow();
        }
        return sent;
    }

    private static ServerMethodDefinition<byte[], byte[]> recording(String method, byte[] answer, List<String> sent) {
        return ServerMethodDefinition.create(
                MethodDescriptor.newBuilder(RAW, RAW)
                        .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                        .setFullMethodName(SERVICE + "/" + method)
                        .build(),
                (call, headers) -> {
                    sent.add(method + " " + headers);
                    call.request(Integer.MAX_VALUE);
                    return new ServerCall.Listener<byte[]>() {
                        @Override
                        public void onMessage(byte[] message) {
                            sent.add(HexFormat.of().formatHex(message));
                        }

                        @Override
                        public void onHalfClose() {
                            call.sendHeaders(new Metadata());
                            call.sendMessage(answer);
                            call.close(Status.OK, new Metadata());
                        }
                    };
                });
    }
}
