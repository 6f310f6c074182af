package io.fedcat.cli;

import static io.fedcat.cli.ForgedParameter.RAW;
import static io.fedcat.cli.ForgedParameter.field;
import static io.fedcat.cli.ForgedParameter.join;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.client.FedcatClient;
import io.fedcat.data.disk.Disk;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.Signals;
import io.fedcat.stores.Stores;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.stub.ClientCalls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The tests of {@code fedcat sql-server} that wait for a limit, or need another class path. */
@Timeout(300)
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class SqlServerLongIT {
    @TempDir
    static Path dir;

    private static LocalCluster cluster;
    private static SqlServerProcess server;

    @BeforeAll
    static void start() throws IOException {
        cluster = LocalCluster.in(dir.resolve("cluster"))
                .nodes(1)
                .heap("256m")
                .secured()
                .start();
        server = new SqlServerProcess(cluster, "--max-queries 1 --query-timeout 10s --locations " + dir);
    }

    @AfterAll
    static void stop() {
        server.close();
        cluster.close();
    }

    @Test
    void arrowsAdbcDriverListsAndQueries() throws IOException {
        try (FedcatClient client = cluster.connect();
                Stores stores = new Stores()) {
            new MovingTable(client, stores, dir, dir + "/files").step();
        }
        Process adbc = server.adbc(
                "SELECT count(*) AS n, max(price) AS dearest FROM port.moves", "FROM read_text('/etc/hostname')");
        cluster.own(adbc.toHandle());

        assertThat(new String(adbc.getInputStream().readAllBytes(), UTF_8))
                .contains("\"table_name\":\"moves\"", "\"column_name\":\"price\"")
                .contains("n\tdearest\n50\t49.25\n")
                .contains("read_text is not allowed");
    }

    @Test
    void aQueryThatIsOutOfTimeStopsAndFreesTheOnlySlot() {
        query("SELECT count(*) FROM range(100000000000000) WHERE hash(range) = 1")
                .assertFailed(ExitCode.FAILED, "limit of 10 s");

        assertServing();
    }

    @Test
    void aRowThatIsLargerThanTheHeapFailsOnlyItsOwnQuery() {
        assertThat(query("SELECT repeat('x', 300000000)").exitCode()).isEqualTo(ExitCode.FAILED.number());

        assertServing();
    }

    /** It fits in its runner, so it is the server's own process that must refuse it. */
    @Test
    void aRowThatIsLargerThanAThirdOfTheServersHeapFailsOnlyItsOwnQuery() throws IOException {
        try (SqlServerProcess roomyRunners = new SqlServerProcess(cluster, "--query-memory 4096 --locations " + dir)) {
            String command = SqlServerProcess.asOperator(cluster) + " sql --csv --server " + roomyRunners.url();

            Run.of(command, "SELECT repeat('x', 100000000)")
                    .assertFailed(ExitCode.FAILED, "too large for the server's heap");
            assertThat(Run.of(command, "SELECT 1 AS a").text()).isEqualTo("a\n1\n");
        }
    }

    /** DuckDB computes this constant for hours while it plans, where it cannot be interrupted. */
    @Test
    void aQueryThatCannotBeInterruptedStillEndsAtItsTimeLimit() {
        query("SELECT levenshtein(repeat('a', 3000000), repeat('b', 3000000))")
                .assertFailed(ExitCode.FAILED, "limit of 10 s");

        assertServing();
    }

    @Test
    void aClientThatNeverReadsLosesTheOnlySlot() throws IOException {
        byte[] type = "type.googleapis.com/arrow.flight.protocol.sql.TicketStatementQuery".getBytes(UTF_8);
        byte[] handle = "{\"id\":\"\",\"template\":\"\",\"sql\":\"FROM range(100000000000000)\"}".getBytes(UTF_8);
        MethodDescriptor<byte[], byte[]> doGet = MethodDescriptor.newBuilder(RAW, RAW)
                .setType(MethodDescriptor.MethodType.SERVER_STREAMING)
                .setFullMethodName("arrow.flight.protocol.FlightService/DoGet")
                .build();
        ManagedChannel channel = ForgedParameter.connect(server);
        try {
            byte[] ticket = field(1, join(field(1, type), field(2, field(1, handle))));
            assertThat(ClientCalls.blockingServerStreamingCall(channel, doGet, CallOptions.DEFAULT, ticket)
                            .next())
                    .isNotEmpty();

            assertServing();
        } finally {
            channel.shutdownNow();
        }
    }

    @Test
    void aQueryThatCrashesDuckDbFailsAlone() {
        String overflowsTheStack =
                "SELECT length(((repeat('[', 3000000) || repeat(']', 3000000))::JSON::VARIANT)::VARCHAR)";
        assertThat(query(overflowsTheStack).exitCode()).isEqualTo(ExitCode.FAILED.number());

        assertServing();
    }

    @Test
    void noRunnerOutlivesAKilledServer() throws IOException {
        try (SqlServerProcess doomed = new SqlServerProcess(cluster, "--locations " + dir)) {
            List<ProcessHandle> runners = doomed.handle().children().toList();
            assertThat(runners).isNotEmpty();

            doomed.handle().destroyForcibly();

            // An orphan that nobody has reaped counts as alive, but no longer has a command.
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> runners.stream()
                            .noneMatch(runner ->
                                    runner.isAlive() && runner.info().command().isPresent()));
        }
    }

    @Test
    void aRunnerWhoseDirectoryWasCleanedAwayIsReplaced() throws IOException {
        try (SqlServerProcess idle = new SqlServerProcess(cluster, "--locations " + dir)) {
            List<ProcessHandle> spares = idle.handle().children().toList();
            assertThat(spares).hasSize(1);
            Disk.deleteTree(Path.of(spares.get(0).info().arguments().orElseThrow()[2]));

            String command = SqlServerProcess.asOperator(cluster) + " sql --csv --server " + idle.url();
            assertThat(Run.of(command, "SELECT 1 AS a").text()).isEqualTo("a\n1\n");
        }
    }

    /** The second runner first repeats the quick query, and none of those rows may reach a caller. */
    @Test
    void aQueryDoesNotWaitForTheEndOfAnotherOfItsCaller() throws IOException, SQLException {
        try (SqlServerProcess wide = new SqlServerProcess(cluster, "--max-queries 4 --locations " + dir);
                Connection jdbc =
                        wide.jdbc(Files.readString(wide.credentialFile()).strip())) {
            String command = SqlServerProcess.asOperator(cluster) + " sql --csv --server " + wide.url();
            for (int times = 0; times < 5; times++) {
                assertThat(Run.of(command, "SELECT 1 AS a").text()).isEqualTo("a\n1\n");
            }
            Statement statement = jdbc.createStatement();
            ResultSet endless =
                    statement.executeQuery("FROM range(100000000000000) WHERE range < 5000000 OR hash(range) = 1");
            assertThat(endless.next()).isTrue();

            assertThat(Run.of(command, "SELECT 2 AS b").text()).isEqualTo("b\n2\n");
            assertThat(endless.next()).isTrue();
            statement.cancel();
        }
    }

    @Test
    void aClientOfTwoServersLeavesOneThatIsFrozenOrGone() throws IOException, InterruptedException {
        try (SqlServerProcess first = new SqlServerProcess(cluster, "--locations " + dir)) {
            String command = "%s sql --csv --server %s,%s"
                    .formatted(SqlServerProcess.asOperator(cluster), first.url(), server.url());
            Signals.freeze(first.handle().pid());
            try {
                assertThat(Run.of(command, "SELECT 1 AS a").text()).isEqualTo("a\n1\n");
            } finally {
                first.handle().destroyForcibly();
            }
            assertThat(Run.of(command, "SELECT 2 AS a").text()).isEqualTo("a\n2\n");
        }
    }

    private static void assertServing() {
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(query("SELECT 1 AS a").text()).isEqualTo("a\n1\n"));
    }

    private static Run query(String sql) {
        return Run.of(SqlServerProcess.asOperator(cluster) + " sql --csv --server " + server.url(), sql);
    }
}
