package io.fedcat.cli;

import static io.fedcat.cli.ForgedParameter.RAW;
import static io.fedcat.cli.ForgedParameter.field;
import static io.fedcat.cli.ForgedParameter.join;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.client.Credentials;
import io.fedcat.client.FedcatClient;
import io.fedcat.engines.flight.arrow.ArrowMemory;
import io.fedcat.local.Jvm;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.net.Port;
import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.access.Strangers;
import io.fedcat.model.request.ChangeAccess;
import io.fedcat.stores.Stores;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.File;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code fedcat sql-server} over TLS, on a secured catalog, as the JDBC drivers and {@code fedcat sql} see it. */
@Timeout(180)
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class SqlServerIT {
    /** It sends some batches, and then computes for days. */
    private static final String ENDLESS = "FROM range(100000000000000) WHERE range < 5000000 OR hash(range) = 1";

    @TempDir
    static Path dir;

    private static final Stores STORES = new Stores();
    private static LocalCluster cluster;
    private static FedcatClient client;
    private static SqlServerProcess server;
    private static MovingTable moves;

    /** Most tests share this credential, since each new one waits for a runner to start. */
    private static String analyst;

    @BeforeAll
    static void start() throws IOException {
        cluster = LocalCluster.in(dir.resolve("cluster"))
                .nodes(1)
                .heap("256m")
                .secured()
                .start();
        client = FedcatClient.connect(cluster.clientOptions().withTimeout(Duration.ofMinutes(1)));
        // A principal gets one of the three slots, so a query that is not stopped blocks its caller's next.
        server = new SqlServerProcess(
                cluster, "--max-queries 3 --query-memory 256 --locations " + dir + "/stores/{namespace}");
        analyst = reader("analyst");
        moves = new MovingTable(client, STORES, dir.resolve("stores/port"), dir + "/stores/port/files");
        for (int step = 0; step < 5; step++) {
            moves.step();
        }
        create("secret.pay", dir.resolve("stores/secret/log"));
        Path row = Files.writeString(dir.resolve("pay.jsonl"), "{\"id\": 1, \"note\": \"confidential\"}");
        run("ingest secret.pay", row).text();
    }

    @AfterAll
    static void stop() {
        server.close();
        client.close();
        cluster.close();
        STORES.close();
    }

    @Test
    void eachQueryReadsOneFreshCutWhileRowsMove() throws SQLException {
        CompletableFuture<Void> moving = CompletableFuture.runAsync(() -> {
            for (int step = 0; step < 4; step++) {
                moves.step();
            }
        });
        try (Connection jdbc = server.jdbc(analyst)) {
            do {
                long saved = moves.rows();
                List<String> counts = rows(jdbc, """
                        SELECT count(*) >= %s, count(*) = count(DISTINCT id), count(*) = max(id) + 1,
                               count(*) = (SELECT count(*) FROM port.moves)
                        FROM port.moves""".formatted(saved));
                assertThat(counts).containsExactly("true,true,true,true");
            } while (!moving.isDone());
        }
        moving.join();
    }

    @Test
    void strangersPushOutOneAnotherAndNoCaller() throws Exception {
        URI address = URI.create(server.url());
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        List<Socket> crowd = new ArrayList<>();
        // The oldest finishes its handshake, or the time limit on that would close it anyway.
        try (SSLSocket oldest = (SSLSocket) tls.getSocketFactory().createSocket(address.getHost(), address.getPort());
                Connection jdbc = server.jdbc(analyst)) {
            SSLParameters http2 = oldest.getSSLParameters();
            http2.setApplicationProtocols(new String[] {"h2"});
            oldest.setSSLParameters(http2);
            oldest.setSoTimeout(20_000);
            oldest.startHandshake();
            while (crowd.size() < 2 * Strangers.MOST) {
                crowd.add(new Socket(address.getHost(), address.getPort()));
            }

            Throwable ending = catchThrowable(oldest.getInputStream()::readAllBytes);
            assertThat(ending instanceof SocketTimeoutException)
                    .as("whether the oldest is still open")
                    .isFalse();
            assertThat(rows(jdbc, "SELECT 1")).containsExactly("1");
        } finally {
            for (Socket stranger : crowd) {
                stranger.close();
            }
        }
    }

    @Test
    void aToolListsOnlyTheTablesThatItMayRead() throws SQLException {
        try (Connection jdbc = server.jdbc(Map.of("user", "anything", "password", analyst))) {
            DatabaseMetaData about = jdbc.getMetaData();
            assertThat(about.getDatabaseProductName()).isEqualTo("fedcat");
            assertThat(columns(about.getSchemas(), 1)).containsExactly("port");
            assertThat(columns(about.getTables(null, null, "%", null), 2, 3)).containsExactly("port,moves");
            assertThat(columns(about.getTables(null, "secret", null, null), 3)).isEmpty();
            assertThat(columns(about.getTables(null, "p_rt", "%o\\_es", null), 3))
                    .isEmpty();
            assertThat(columns(about.getColumns(null, "port", "m_ves", "%"), 4, 6))
                    .hasSize(9)
                    .contains("id,BIGINT", "price,DECIMAL(9,2)", "note,VARCHAR");
            assertThat(columns(about.getColumns(null, "secret", "pay", "%"), 4)).isEmpty();
            assertThat(columns(about.getPrimaryKeys(null, "port", "moves"), 4)).containsExactly("id");
            assertThat(columns(about.getPrimaryKeys(null, "secret", "pay"), 4)).isEmpty();
            assertThat(columns(about.getImportedKeys(null, "port", "moves"), 1)).isEmpty();
            assertThat(rows(jdbc, "SHOW TABLES")).containsExactly("port.moves");
        }
    }

    @Test
    void aQueryHasItsCallersGrantsAndNeverTheServers() throws SQLException {
        assertThatThrownBy(() -> rows(server.jdbc(Map.of()), "SELECT 1")).hasStackTraceContaining("found none");
        assertThatThrownBy(() -> rows(server.jdbc("fedcat_key_guess"), "SELECT 1"))
                .hasStackTraceContaining("UNAUTHENTICATED");
        try (Connection jdbc = server.jdbc(reader("ana"));
                PreparedStatement early = jdbc.prepareStatement("SELECT min(id) FROM port.moves")) {
            assertThat(columns(early.executeQuery(), 1)).containsExactly("0");
            for (String sql : List.of("FROM secret.pay", "DESCRIBE secret.pay", "FROM port.moves, secret.pay")) {
                assertThatThrownBy(() -> rows(jdbc, sql)).hasStackTraceContaining("UNAUTHORIZED");
            }

            client.submit(ChangeAccess.addGrants(read("ana", "other"))).join().orThrow();
            client.submit(ChangeAccess.removeGrants(read("ana", "port"))).join().orThrow();

            assertThatThrownBy(() -> columns(early.executeQuery(), 1)).hasStackTraceContaining("UNAUTHORIZED");
        }
    }

    /** {@code fedcat sql} makes its own tickets, so it also shows that skipping the step that describes a query gains nothing. */
    @Test
    void aQueryReadsNeitherTheServersFilesNorAnotherTablesStore() throws IOException {
        Path key = Files.writeString(dir.resolve("mallory.secret"), reader("mallory"));
        String mallory = "--credential-file %s --ca-file %s sql --server %s"
                .formatted(key, cluster.keyring().orElseThrow().authority(), server.url());
        Run.of(mallory, "FROM read_text('%s')".formatted(server.credentialFile()))
                .assertFailed(ExitCode.FAILED, "read_text is not allowed");
        Run.of(mallory, "FROM secret.pay").assertFailed(ExitCode.REFUSED, "secret.pay");

        client.submit(ChangeAccess.addGrants(read("mallory", "mine"))).join().orThrow();
        create("mine.alias", dir.resolve("stores/secret/log"));
        run("publisher mine.alias --once --locations *").text();

        assertThat(run("sql --local", "FROM mine.alias").text()).contains("confidential");
        Run.of(mallory, "FROM mine.alias").assertFailed(ExitCode.REFUSED, "--locations");
    }

    @Test
    void statementsChangeRowsUnderTheirCallersGrants() throws IOException, SQLException {
        createWithFiles("dock.crates", "dock");
        createWithFiles("dock.astray", "secret");
        String secret = requireNonNull(cluster.addKey(read("ed", "dock")).get(Credentials.CREDENTIAL));
        try (Connection jdbc = server.jdbc(secret);
                Statement plain = jdbc.createStatement();
                PreparedStatement insert = jdbc.prepareStatement("INSERT INTO dock.crates (note, id) VALUES (?, ?)");
                PreparedStatement update = jdbc.prepareStatement(
                        "UPDATE dock.crates SET note = ? /* ? */, id = ? WHERE id = ? AND note <> '?'")) {
            assertThatThrownBy(() -> plain.executeUpdate("INSERT INTO dock.crates VALUES (0, 'refused')"))
                    .hasMessageContaining("edit");
            client.submit(ChangeAccess.addGrants(new Grant("ed", Privilege.EDIT, new Scope("dock"))))
                    .join()
                    .orThrow();

            assertThat(plain.executeUpdate("INSERT INTO dock.crates VALUES (1, 'a'), (2, 'b')"))
                    .isEqualTo(2);
            assertThat(plain.execute("INSERT INTO dock.crates VALUES (3, 'c')")).isFalse();
            insert.setString(1, "'); DELETE FROM dock.crates; -- $2 ?");
            insert.setLong(2, 4);
            insert.execute();
            for (int id = 100; id < 200; id++) {
                insert.setString(1, id % 2 == 0 ? null : "n" + id);
                insert.setLong(2, id);
                insert.addBatch();
            }
            insert.executeBatch();
            update.setString(1, "it's");
            update.setLong(2, 5);
            update.setLong(3, 2);
            update.executeUpdate();
            update.addBatch();
            assertThat(update.executeBatch()).containsExactly(0);
            assertThat(plain.executeUpdate("DELETE FROM dock.crates WHERE note = 'n' || id"))
                    .isEqualTo(50);
            assertThat(plain.executeUpdate("DELETE FROM dock.crates WHERE note IS NULL"))
                    .isEqualTo(50);

            Map.of(
                            "INSERT INTO dock.crates FROM secret.pay",
                            "read",
                            "INSERT INTO dock.crates SELECT 9, content FROM read_text('%s')"
                                    .formatted(dir.resolve("pay.jsonl")),
                            "not allowed",
                            "INSERT INTO dock.astray VALUES (9, 'x')",
                            "--locations",
                            "INSERT INTO dock.crates VALUES (9, 'x'), (NULL, 'y')",
                            "'id'")
                    .forEach((sql, why) ->
                            assertThatThrownBy(() -> plain.executeUpdate(sql)).hasMessageContaining(why));
            assertThat(rows(jdbc, "FROM dock.crates ORDER BY id"))
                    .containsExactly("1,a", "3,c", "4,'); DELETE FROM dock.crates; -- $2 ?", "5,it's");
        }
    }

    @Test
    void arrowsBareDriverOnlyQueriesWithoutParameters() throws IOException, SQLException {
        createWithFiles("quay.crates", "quay");
        String secret = requireNonNull(cluster.addKey(read("flo", "quay")).get(Credentials.CREDENTIAL));
        client.submit(ChangeAccess.addGrants(new Grant("flo", Privilege.EDIT, new Scope("quay"))))
                .join()
                .orThrow();
        run("sql --local", "INSERT INTO quay.crates VALUES (1, 'a')").text();
        try (Connection jdbc = server.arrowJdbc(Map.of("token", secret, "fedcat-autocommit", "always"));
                Statement plain = jdbc.createStatement()) {
            jdbc.setAutoCommit(false);
            assertThatThrownBy(() -> plain.executeUpdate("DELETE FROM quay.crates"))
                    .hasMessageContaining("jdbc:fedcat://");
            assertThatThrownBy(() -> plain.executeQuery("DELETE FROM quay.crates"))
                    .hasMessageContaining("jdbc:fedcat://");
            assertThatThrownBy(() -> bound(jdbc, "FROM quay.crates WHERE id = ?", 1))
                    .hasStackTraceContaining("fedcat-jdbc.jar");
            assertThatThrownBy(() -> {
                        try (PreparedStatement update = jdbc.prepareStatement("UPDATE quay.crates SET note = 'b'")) {
                            update.executeUpdate();
                        }
                    })
                    .hasStackTraceContaining("jdbc:fedcat://");
            jdbc.rollback();
            assertThat(rows(jdbc, "FROM quay.crates")).containsExactly("1,a");
        }
    }

    @Test
    void theCommandHasTheServerRunItsStatements() throws IOException {
        createWithFiles("pier.crates", "pier");

        assertThat(remote(
                                "--csv",
                                "INSERT INTO pier.crates VALUES (1, 'é'), (2, 'b'); DELETE FROM pier.crates WHERE id = 2; FROM pier.crates")
                        .text())
                .containsSubsequence("inserted\n2", "deleted\n1", "1,é");
        remote("", "INSERT INTO pier.crates VALUES (NULL, 'x')").assertFailed(ExitCode.USAGE, "'id'");
        remote("", "INSERT INTO pier.crates SELECT 9, content FROM read_text('%s')".formatted(dir.resolve("pay.jsonl")))
                .assertFailed(ExitCode.FAILED, "not allowed");
        try (Port closed = Port.reserveAny()) {
            run("sql --server grpc://%s:%s".formatted(Port.HOST, closed.number()), "DELETE FROM pier.crates")
                    .assertFailed(ExitCode.FAILED, "could not reach");
        }
    }

    @Test
    void parametersAreValuesAndNeverSql() throws SQLException {
        try (Connection jdbc = server.jdbc(analyst);
                PreparedStatement query = jdbc.prepareStatement(
                        "SELECT id, price, '?' FROM port.moves WHERE id < ? AND label = ? ORDER BY id")) {
            query.setLong(1, 10);
            query.setString(2, "l7");
            assertThat(columns(query.executeQuery(), 1, 2, 3)).containsExactly("7,7.25,?");
            query.setString(2, "l7') OR ('a' = 'a");
            assertThat(columns(query.executeQuery(), 1)).isEmpty();
        }
    }

    @Test
    void aPreparedQueryNeverReturnsOtherColumnsThanItPromised() throws IOException, SQLException {
        create("changing.calls", dir.resolve("stores/changing/log"));
        try (Connection jdbc =
                        server.jdbc(Files.readString(server.credentialFile()).strip());
                PreparedStatement query = jdbc.prepareStatement("FROM changing.calls")) {
            run("schema add-column changing.calls extra int").text();

            assertThatThrownBy(() -> columns(query.executeQuery(), 1)).hasStackTraceContaining("Prepare it again");
        }
    }

    @Test
    void aPreparedQueryWithParametersFailsOnlyOnceItsColumnsHaveChanged() throws IOException, SQLException {
        create("changing.bound", dir.resolve("stores/changing/bound"));
        try (Connection jdbc =
                        server.jdbc(Files.readString(server.credentialFile()).strip());
                PreparedStatement all = jdbc.prepareStatement("FROM changing.bound WHERE id = ?");
                PreparedStatement undescribed = jdbc.prepareStatement("SELECT ?, * FROM changing.bound");
                PreparedStatement named = jdbc.prepareStatement("SELECT substr(note, ?) FROM changing.bound")) {
            all.setLong(1, 1);
            undescribed.setString(1, "a");
            named.setInt(1, 2);
            assertThat(columns(all.executeQuery(), 1)).isEmpty();
            assertThat(columns(undescribed.executeQuery(), 1)).isEmpty();

            run("schema add-column changing.bound extra int").text();

            assertThatThrownBy(() -> columns(all.executeQuery(), 1)).hasStackTraceContaining("Prepare it again");
            assertThatThrownBy(() -> columns(undescribed.executeQuery(), 1))
                    .hasStackTraceContaining("Prepare it again");
            assertThat(columns(named.executeQuery(), 1)).isEmpty();
        }
    }

    @Test
    void aPreparedInsertNeverFillsOtherColumnsThanItWasPreparedFor() throws IOException, SQLException {
        createWithFiles("changing.routes", "changing");
        run("schema add-column changing.routes destination string").text();
        try (Connection jdbc = server.jdbcForStatements();
                PreparedStatement all = jdbc.prepareStatement("INSERT INTO changing.routes VALUES (1, 'Santos', ?)");
                PreparedStatement fixed =
                        jdbc.prepareStatement("INSERT INTO changing.routes VALUES (1, 'Santos', 'Busan')");
                PreparedStatement named =
                        jdbc.prepareStatement("INSERT INTO changing.routes (id, destination) VALUES (2, 'Busan')")) {
            assertThat(all.executeBatch()).as("an empty batch").isEmpty();
            run("schema drop-column changing.routes note").text();
            run("schema add-column changing.routes carrier string").text();

            all.setString(1, "Busan");
            assertThatThrownBy(all::executeUpdate).hasStackTraceContaining("Prepare it again");
            all.addBatch();
            assertThatThrownBy(all::executeBatch).hasStackTraceContaining("Prepare it again");
            assertThatThrownBy(fixed::executeUpdate).hasStackTraceContaining("Prepare it again");
            named.executeUpdate();
            assertThat(rows(jdbc, "FROM changing.routes")).containsExactly("2,Busan,null");
        }
    }

    @Test
    void aClientThatMayCountOnARollbackChangesNoRow() throws Exception {
        createWithFiles("changing.agreed", "changing");
        ManagedChannel channel = ForgedParameter.connect(server);
        try {
            assertThatThrownBy(() -> call(
                            channel,
                            "DoAction",
                            field(1, "CreatePreparedStatement".getBytes(StandardCharsets.UTF_8)),
                            "ActionCreatePreparedStatementRequest",
                            "INSERT INTO changing.agreed (id) VALUES (4711)"))
                    .hasMessageContaining("fedcat-autocommit=always");
        } finally {
            channel.shutdownNow();
        }
    }

    @Test
    void aHandleStandsForItsCredentialOnlyOnItsOwnConnection() throws Exception {
        ManagedChannel own = ForgedParameter.connectAsNobody(server);
        ManagedChannel other = ForgedParameter.connectAsNobody(server);
        try {
            String handle = handleOfAQuery(own);
            handleOfAQuery(other);
            BiFunction<Channel, String, String> run = (channel, shown) ->
                    call(channel, "GetFlightInfo", new byte[] {8, 2}, "CommandPreparedStatementQuery", shown);

            assertThat(run.apply(own, handle)).contains("port.moves");
            assertThatThrownBy(() -> run.apply(other, handle)).hasMessageContaining("UNAUTHENTICATED");
            assertThatThrownBy(() -> run.apply(own, handle.replaceFirst("\n.*", "")))
                    .hasMessageContaining("UNAUTHENTICATED");
            assertThatThrownBy(() -> run.apply(own, handle.replace("\n", "\nAAAA")))
                    .hasMessageContaining("UNAUTHENTICATED");
        } finally {
            own.shutdownNow();
            other.shutdownNow();
        }
    }

    private static String handleOfAQuery(Channel channel) throws IOException {
        return call(
                        ClientInterceptors.intercept(channel, ForgedParameter.asOperator(server)),
                        "DoAction",
                        field(1, "CreatePreparedStatement".getBytes(StandardCharsets.UTF_8)),
                        "ActionCreatePreparedStatementRequest",
                        "SELECT id FROM port.moves")
                .replaceFirst("(?s).*?(\\{\".*?}\n[\\w+/=]+).*", "$1");
    }

    /** Sends a request whose second field is a message of Flight SQL with one text. */
    private static String call(Channel channel, String method, byte[] firstField, String type, String text) {
        byte[] message = join(
                field(1, ("type.googleapis.com/arrow.flight.protocol.sql." + type).getBytes(StandardCharsets.UTF_8)),
                field(2, field(1, text.getBytes(StandardCharsets.UTF_8))));
        MethodDescriptor<byte[], byte[]> called = MethodDescriptor.newBuilder(RAW, RAW)
                .setType(MethodDescriptor.MethodType.UNARY)
                .setFullMethodName("arrow.flight.protocol.FlightService/" + method)
                .build();
        return new String(
                ClientCalls.blockingUnaryCall(
                        channel, called, CallOptions.DEFAULT, join(firstField, field(2, message))),
                StandardCharsets.UTF_8);
    }

    @Test
    void jdbcsNumbersAreNotNarrowedToTheirPlaceholders() throws SQLException {
        String numbers = "SELECT n FROM (VALUES (1::int, 9007199254740993), (2, 9007199254740992)) AS t(n, key) WHERE ";
        try (Connection jdbc = server.jdbc(analyst)) {
            assertThat(bound(jdbc, numbers + "n >= ?", 1.5)).containsExactly("2");
            assertThat(bound(jdbc, numbers + "n < ?", 3_000_000_000L)).containsExactly("1", "2");
            assertThat(bound(jdbc, numbers + "n = ?", (1L << 32) + 1)).isEmpty();
            assertThat(bound(jdbc, numbers + "n = ?::bigint", 1.9)).containsExactly("2");
            assertThat(bound(jdbc, numbers + "key = ?::varchar::bigint", "9007199254740993"))
                    .containsExactly("1");
            assertThat(bound(jdbc, numbers + "key = ?", new BigDecimal("18446744073709551617")))
                    .isEmpty();
            assertThat(bound(jdbc, numbers + "key = ?", (1L << 53) + 1)).containsExactly("1");
            assertThat(bound(jdbc, "SELECT round(1.26::double, ?) LIMIT ?", 1, 1L))
                    .containsExactly("1.3");
        }
    }

    @Test
    void aHalfIsRoundedAsTheDecimalOrTheDoubleThatItIs() throws SQLException {
        try (Connection jdbc = server.jdbc(analyst)) {
            assertThat(bound(jdbc, "SELECT ?::int", new BigDecimal("2.5"))).containsExactly("3");
            assertThat(bound(jdbc, "SELECT ?::int", new BigDecimal("-0.5"))).containsExactly("-1");
            assertThat(bound(jdbc, "SELECT ?::int", new BigDecimal("3.4999999999999999999")))
                    .containsExactly("3");
            assertThat(bound(jdbc, "SELECT ?::int", 2.5)).containsExactly("2");
        }
    }

    @Test
    void jdbcReadsNestedDatesAndTimesAsSuchAndNotAsNumbers() throws SQLException {
        try (Connection jdbc = server.arrowJdbc(Map.of("token", analyst, "fedcat-jvm-zone", "UTC"))) {
            assertThat(bound(jdbc, "SELECT [DATE '2026-01-02']")).containsExactly("[\"2026-01-02\"]");
            assertThat(bound(jdbc, "SELECT {sent: TIME '03:04:05'}")).containsExactly("{\"sent\":\"03:04:05\"}");
            assertThat(bound(jdbc, "SELECT MAP {DATE '2026-01-02': TIMESTAMPTZ '2026-01-02 03:04:05Z'}"))
                    .containsExactly("{\"2026-01-02\":\"2026-01-02T03:04:05Z\"}");
        }
    }

    @Test
    void aDateOrTimeThatJdbcWouldReadAsAnotherIsRefused() throws SQLException {
        Map<String, String> zones = Map.of(
                "DATE '1582-10-10'", "Europe/Rome",
                "[{day: DATE '10000-01-01'}]", "Europe/Rome",
                "DATE '2011-12-30'", "Pacific/Apia",
                "TIMESTAMP '1582-10-10 10:00:00'", "UTC",
                "TIME '10:00:00.000456'", "UTC");
        for (Map.Entry<String, String> value : zones.entrySet()) {
            try (Connection jdbc = server.arrowJdbc(Map.of("token", analyst, "fedcat-jvm-zone", value.getValue()))) {
                assertThatThrownBy(() -> bound(jdbc, "SELECT " + value.getKey()))
                        .hasStackTraceContaining("Cast the column to varchar");
            }
        }
        try (Connection jdbc = server.arrowJdbc(Map.of("token", analyst, "fedcat-read-times", "unchecked"))) {
            assertThat(bound(jdbc, "SELECT DATE '1582-10-10'")).containsExactly("1582-10-10");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"Etc/UTC", "America/New_York"})
    void theDriversJarAloneBindsAndReadsTimes(String zone) throws IOException {
        String jar = "../engines/jdbc/target/fedcat-jdbc.jar" + File.pathSeparator + "target/test-classes";

        assertThat(timesIn(zone, jar, server.jdbcUrl()))
                .contains(
                        "bound instant: 7",
                        "bound text: 7",
                        "bound timestamp: 2026-06-01 12:00:00.5",
                        "bound time: 12:00:00",
                        "bound date: 2026-06-01",
                        "instant: 2027-01-01T00:00:07Z",
                        "instant's text: 2027-01-01T00:00:07Z",
                        "nested: [\"2026-06-01T10:00:00\"]",
                        "listed: " + Types.TIMESTAMP_WITH_TIMEZONE);
    }

    @Test
    void arrowsDriverInUtcReadsTimes() throws IOException {
        assertThat(timesIn("Etc/UTC", System.getProperty("java.class.path"), server.arrowJdbcUrl()))
                .contains("instant: 2027-01-01T00:00:07Z", "listed: " + Types.TIMESTAMP_WITH_TIMEZONE);
    }

    @Test
    void arrowsDriverInAnotherZoneGetsTheRightTimeOrAnError() throws IOException {
        assertThat(timesIn("America/New_York", System.getProperty("java.class.path"), server.arrowJdbcUrl()))
                .contains(
                        "instant's text: 2027-01-01T00:00:07Z",
                        "time's text: 10:00:00",
                        "nested: [\"2026-06-01T10:00:00\"]",
                        "listed: " + Types.VARCHAR)
                .anyMatch(line -> line.startsWith("instant: refused"))
                .anyMatch(line -> line.startsWith("bound instant: refused") && line.contains("jdbc:fedcat://"));
    }

    @Test
    void aParameterCannotReachBeyondTheBytesThatWereSent() throws IOException {
        assertThat(ForgedParameter.bind(server, 64, 64)).contains("from_base64('" + "A".repeat(64) + "')");

        assertThatThrownBy(() -> ForgedParameter.bind(server, 4096 + 8, 8192))
                .hasCauseInstanceOf(StatusRuntimeException.class);
    }

    @Test
    void tablesAreNotListedUnderAVersion() throws SQLException {
        remote("--at 1", "SHOW TABLES").assertFailed(ExitCode.FAILED, "only at the newest version");
        run("sql --local --at 1", "SHOW TABLES").assertFailed(ExitCode.FAILED, "only at the newest version");
        try (Connection jdbc = server.jdbc(Map.of("token", analyst, "fedcat-version", "1"))) {
            assertThatThrownBy(() -> columns(jdbc.getMetaData().getTables(null, null, "%", null), 3))
                    .hasStackTraceContaining("only at the newest version");
        }
    }

    @Test
    void aCancelledQueryStopsAndFreesItsSlot() throws SQLException {
        try (Connection jdbc = server.jdbc(reader("impatient"));
                Connection other = server.jdbc(analyst)) {
            Statement statement = jdbc.createStatement();
            ResultSet endless = statement.executeQuery(ENDLESS);
            assertThat(endless.next()).isTrue();
            assertThat(rows(other, "SELECT 1")).containsExactly("1");

            statement.cancel();

            assertThat(rows(jdbc, "SELECT 2")).containsExactly("2");
        }
    }

    @Test
    void rowsOfManyMegabytesArriveWhole() {
        assertThat(remote("--csv", "SELECT repeat('x', 6000000) AS a FROM range(3)")
                        .text()
                        .length())
                .isEqualTo(2 + 3 * 6_000_001);
    }

    /** DuckDB does not count these 2 GB of strings, and would answer. */
    @Test
    void aQueryCannotTakeMemoryThatDuckDbDoesNotCount() {
        remote("", "SELECT sum(length(md5(repeat('x', 1000000 + range)))) FROM range(2000)")
                .assertFailed(ExitCode.FAILED, "--query-memory of 256 MiB");

        assertThat(remote("--csv", "SELECT 1 AS a").text()).isEqualTo("a\n1\n");
    }

    @Test
    void aDeepQueryDoesNotKillTheServer() throws SQLException {
        try (Connection jdbc = server.jdbc(analyst)) {
            assertThat(rows(jdbc, "SELECT 1" + "+1".repeat(899))).containsExactly("900");
            assertThatThrownBy(() -> rows(jdbc, "SELECT NULL::int" + "[]".repeat(100)))
                    .hasStackTraceContaining("nested more than");
        }
    }

    @Test
    void aQueryThatFailsLateIsNeverTakenForComplete() throws SQLException {
        try (Connection jdbc = server.jdbc(analyst)) {
            assertThatThrownBy(() -> rows(jdbc, "SELECT if(range < 900000, 1, error('late')) FROM range(1000000)"))
                    .hasStackTraceContaining("late");
        }
        Path file = dir.resolve("late/result.parquet");
        assertThat(requireNonNull(file.getParent()).toFile().mkdir()).isTrue();
        remote("--parquet " + file, "SELECT if(range < 900000, 1, error('late')) FROM range(1000000)")
                .assertFailed(ExitCode.FAILED, "late");
        assertThat(file.getParent()).isEmptyDirectory();
    }

    @Test
    void aTablesManifestsCannotNameAnotherTeamsFiles() throws IOException, SQLException {
        Path warehouse = dir.resolve("stores/borrower/warehouse");
        String metadata = IcebergTables.partitionedByPort(warehouse);
        Path definition = Files.writeString(
                dir.resolve("borrower.yaml"),
                "{table: borrower.calls, columns: [{name: id, type: long, key: true}, {name: port, type: string}], sources: []}");
        run("table create -f", definition).text();
        run("table attach-iceberg borrower.calls", metadata).text();
        assertThat(remote("", "FROM borrower.calls").text()).contains("Santos");

        Path theirs = Files.copy(warehouse.resolve("Durban.parquet"), dir.resolve("stores/secret/theirs.parquet"));
        try (JdbcCatalog owner = IcebergTables.catalog(warehouse)) {
            Table table = owner.loadTable(IcebergTables.NAME);
            table.newAppend()
                    .appendFile(DataFiles.builder(table.spec())
                            .withPath(table.location() + "/../../../../secret/theirs.parquet")
                            .withPartitionPath("port=Durban")
                            .withRecordCount(1)
                            .withFileSizeInBytes(Files.size(theirs))
                            .build())
                    .commit();
            metadata = ((HasTableOperations) table).operations().current().metadataFileLocation();
        }
        run("table attach-iceberg borrower.calls --replace --accept-other-rows", metadata)
                .text();

        assertThat(run("sql --local", "FROM borrower.calls").err()).contains("3 rows");
        for (String sql :
                List.of("FROM borrower.calls", "FROM borrower.calls LIMIT 9", "EXPLAIN FROM borrower.calls")) {
            remote("", sql).assertFailed(ExitCode.FAILED, "outside the locations");
        }
    }

    @Test
    void fedcatSqlPrintsTheSameThroughTheServerAndWritesParquet() {
        String sql = """
                SELECT id, rough, price, sent, label, sum(id) OVER () AS total, NULL AS nothing, true AS yes, 1::utinyint AS tiny,
                       0.1::double AS tenth, DATE '0001-01-01' AS first, TIME '23:59:59.999999' AS last,
                       TIMESTAMP '1500-06-01 01:02:03.000004' AS early, TIMESTAMP_NS '1969-12-31 23:59:59.999999999' AS fine,
                       '\\x00\\xff'::blob AS bytes, '00000000-0000-0000-0000-000000000007'::uuid AS key,
                       INTERVAL 36 HOUR AS span, 'b'::enum('a, (', 'b') AS kind, [[id], NULL, []] AS lists,
                       {'a "b",': [1.5, NULL], 'c': NULL::struct(d int)} AS nested, MAP {'é': id} AS map
                FROM port.moves WHERE id < 3 ORDER BY id""";
        String expected = run("sql --local --json", sql).text();
        assertThat(expected).hasLineCount(3);
        assertThat(remote("--json", sql).text()).isEqualTo(expected);

        for (String where : List.of("--local", "--server " + server.url())) {
            Path file = dir.resolve("it's.parquet");
            assertThat(run("sql " + where + " --parquet " + file, sql).err()).contains("3 rows at version");
            assertThat(run(
                                    "sql --local --json",
                                    "FROM '%s'".formatted(file.toString().replace("'", "''")))
                            .text())
                    .isEqualTo(expected);
        }
        assertThat(remote("--at 0", "FROM port.moves").err()).contains("port.moves");
    }

    /** Each would otherwise copy or delete, with the operator's rights, in any store that a tenant has named. */
    @Test
    void singleWorkersAndTheOperatorsCommandsNeedAListToo() {
        for (String command : List.of(
                "publisher port.moves --once",
                "mover port.moves --from log --to files --once",
                "corrector port.moves --once --inbox " + dir.resolve("inbox"),
                "folder port.moves --once",
                "renderer port.moves --once",
                "collector port.moves --once",
                "salvage port.moves",
                "backup check",
                "backup accept port.moves --yes",
                "backup export port.moves unused",
                "backup discard port.moves")) {
            run(command).assertFailed(ExitCode.USAGE, "expected a list of locations for a secured catalog");
        }
        assertThat(run("salvage port.moves --locations /elsewhere/{namespace}").err())
                .contains("may not open for that table");
    }

    @Test
    void itStaysOffTheNetworkWithoutSecurity() {
        run("sql-server --listen 0.0.0.0:0 --locations /lake").assertFailed(ExitCode.FAILED, "in the clear");
        for (String service : List.of("sql-server", "iceberg-rest", "workers")) {
            run(service).assertFailed(ExitCode.USAGE, "--locations");
        }
        Run.of("--catalog http://127.0.0.1:1 sql-server --listen 0.0.0.0:0")
                .assertFailed(ExitCode.FAILED, "has no security");
        Run.of("sql --server grpc://127.0.0.1:1", "SELECT 1").assertFailed(ExitCode.FAILED, "give --local");
    }

    /** What {@link JdbcTimes} prints, once the answers that are the same in every zone have been checked. */
    private static List<String> timesIn(String zone, String classPath, String url) throws IOException {
        Process program = new ProcessBuilder(
                        Jvm.JAVA.toString(),
                        ArrowMemory.JVM_OPTION,
                        "-Xmx256m",
                        "-XX:TieredStopAtLevel=1",
                        "-Duser.timezone=" + zone,
                        "-cp",
                        classPath,
                        JdbcTimes.class.getName(),
                        url,
                        server.authority().toString(),
                        Files.readString(server.credentialFile()).strip())
                .redirectErrorStream(true)
                .start();
        cluster.own(program.toHandle());
        List<String> lines = new String(program.getInputStream().readAllBytes(), StandardCharsets.UTF_8)
                .lines()
                .toList();
        assertThat(lines)
                .contains("date: 2026-06-01")
                .anyMatch(line -> line.startsWith("error: refused") && line.contains("Error: no time"));
        return lines;
    }

    private static List<String> bound(Connection jdbc, String sql, Object... values) throws SQLException {
        try (PreparedStatement query = jdbc.prepareStatement(sql)) {
            for (int at = 0; at < values.length; at++) {
                query.setObject(at + 1, values[at]);
            }
            return columns(query.executeQuery(), 1);
        }
    }

    private static void create(String table, Path log) throws IOException {
        Path file = Files.writeString(dir.resolve(table + ".yaml"), """
                table: %s
                columns: [{name: id, type: long, key: true}, {name: note, type: string}]
                sources: [{name: log, kind: log, location: "%s", lanes: 1}]
                """.formatted(table, log));
        run("table create -f", file).text();
    }

    private static void createWithFiles(String table, String namespaceOfStore) throws IOException {
        Path file = Files.writeString(dir.resolve(table + ".yaml"), """
                table: %s
                columns: [{name: id, type: long, key: true}, {name: note, type: string}]
                sources: [{name: files, kind: files, location: "%s"}]
                """.formatted(
                        table, dir.resolve("stores/" + namespaceOfStore + "/" + table)));
        run("table create -f", file).text();
    }

    /** The secret of a new principal that may read the namespace {@code port}. */
    private static String reader(String principal) {
        return requireNonNull(cluster.addKey(read(principal, "port")).get(Credentials.CREDENTIAL));
    }

    private static Grant read(String principal, String namespace) {
        return new Grant(principal, Privilege.READ, new Scope(namespace));
    }

    private static Run remote(String options, String sql) {
        return run("sql --server " + server.url() + " " + options, sql);
    }

    private static Run run(String line, Object... more) {
        return Run.of(
                "--catalog %s %s %s".formatted(cluster.catalogUrl(), SqlServerProcess.asOperator(cluster), line), more);
    }

    private static List<String> rows(Connection jdbc, String sql) throws SQLException {
        try (Statement statement = jdbc.createStatement()) {
            ResultSet result = statement.executeQuery(sql);
            return columns(
                    result,
                    Stream.iterate(1, column -> column + 1)
                            .limit(result.getMetaData().getColumnCount())
                            .mapToInt(Integer::intValue)
                            .toArray());
        }
    }

    /** Some columns of each row, between commas. */
    private static List<String> columns(ResultSet result, int... columns) throws SQLException {
        try (result) {
            List<String> rows = new ArrayList<>();
            while (result.next()) {
                List<String> values = new ArrayList<>();
                for (int column : columns) {
                    values.add(result.getString(column));
                }
                rows.add(String.join(",", values));
            }
            return rows;
        }
    }
}
