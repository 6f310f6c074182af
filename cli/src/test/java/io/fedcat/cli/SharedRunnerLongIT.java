package io.fedcat.cli;

import static io.fedcat.cli.ForgedParameter.field;
import static io.fedcat.cli.ForgedParameter.join;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.codec.Json;
import io.fedcat.stores.Stores;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.flight.CallHeaders;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.flight.FlightCallHeaders;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.flight.FlightClient;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.flight.FlightStream;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.flight.HeaderCallOption;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.flight.Location;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.flight.Ticket;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.vector.BigIntVector;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One credential's calls share a runner, and none of them can tell. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class SharedRunnerLongIT {
    private static final String ENDLESS = "SELECT count(*) AS n FROM range(100000000000000) WHERE hash(range) = 1";
    private static final String CRASHES =
            "SELECT length(((repeat('[', 3000000) || repeat(']', 3000000))::JSON::VARIANT)::VARCHAR) AS n";

    @TempDir
    static Path dir;

    private static LocalCluster cluster;
    private static SqlServerProcess server;
    private static FlightClient flight;

    @BeforeAll
    static void start() throws IOException {
        cluster = LocalCluster.in(dir.resolve("cluster"))
                .nodes(1)
                .heap("256m")
                .secured()
                .start();
        server = new SqlServerProcess(cluster, "--max-queries 4 --locations " + dir);
        flight = FlightClient.builder(new RootAllocator(), new Location(URI.create(server.url())))
                .trustedCertificates(new ByteArrayInputStream(Files.readAllBytes(server.authority())))
                .build();
    }

    @AfterAll
    static void stop() throws InterruptedException {
        try {
            flight.close();
        } finally {
            server.close();
            cluster.close();
        }
    }

    @Test
    @Order(1)
    void aQueryBesideALongOneNeedsNoFurtherRunner() throws Exception {
        try (FlightStream endless = send(ENDLESS)) {
            endless.getSchema();
            List<ProcessHandle> runners = server.handle().children().toList();

            assertThat(numbersOf(send("SELECT 7::BIGINT AS n")).getSum()).isEqualTo(7);

            assertThat(server.handle().children()).containsExactlyInAnyOrderElementsOf(runners);
            endless.cancel("enough", null);
        }
    }

    @Test
    @Order(3)
    void aQueryOutlivesAnothersCrashAndKeepsTheVersionThatItHasNamed() throws Exception {
        try (FedcatClient client = cluster.connect();
                Stores stores = new Stores()) {
            MovingTable moves = new MovingTable(client, stores, dir, dir + "/files");
            moves.step();
            long before = moves.rows();
            FlightStream slow = send("SELECT count(*) AS n FROM port.moves HAVING sleep_ms(5000 + count(*)) IS NULL");
            slow.getSchema();
            moves.step();

            assertThatThrownBy(() -> numbersOf(send(CRASHES))).hasMessageContaining("ended unexpectedly");

            assertThat(numbersOf(slow).getSum()).isEqualTo(before);
        }
    }

    @Test
    @Order(2)
    void aLongResultMovesOutAndHasEachRowOnceThoughAnotherQueryCrashes() throws Exception {
        long rows = 5_000_000;
        FlightStream large;
        try (FlightStream endless = send(ENDLESS)) {
            endless.getSchema();
            large = send("SELECT range AS n FROM range(%s)".formatted(rows));
            assertThat(large.next()).isTrue();
            endless.cancel("enough", null);
        }
        long first = large.getRoot().getRowCount();

        assertThatThrownBy(() -> numbersOf(send(CRASHES))).hasMessageContaining("ended unexpectedly");

        LongSummaryStatistics rest = numbersOf(large);
        assertThat(List.of(rest.getMin(), rest.getMax(), rest.getCount()))
                .containsExactly(first, rows - 1, rows - first);
    }

    /** A query whose columns were announced gets them as soon as it has its cut. */
    private static FlightStream send(String sql) throws IOException {
        CallHeaders headers = new FlightCallHeaders();
        headers.insert(
                "authorization",
                "Bearer " + Files.readString(server.credentialFile()).strip());
        byte[] type = "type.googleapis.com/arrow.flight.protocol.sql.TicketStatementQuery".getBytes(UTF_8);
        byte[] handle = Json.write(Map.of(
                "id", "", "template", "", "sql", sql, "columns", List.of(Map.of("name", "n", "type", "BIGINT"))));
        return flight.getStream(
                new Ticket(join(field(1, type), field(2, field(1, handle)))), new HeaderCallOption(headers));
    }

    private static LongSummaryStatistics numbersOf(FlightStream stream) throws Exception {
        LongSummaryStatistics numbers = new LongSummaryStatistics();
        try (stream) {
            while (stream.next()) {
                BigIntVector column = (BigIntVector) stream.getRoot().getVector(0);
                IntStream.range(0, column.getValueCount()).forEach(row -> numbers.accept(column.get(row)));
            }
        }
        return numbers;
    }
}
