package io.fedcat.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.ClusterBuilder;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.stores.KafkaBroker;
import io.fedcat.local.stores.PostgresServer;
import io.fedcat.local.stores.S3Server;
import io.fedcat.local.stores.StoreServers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup is restored over Kafka, PostgreSQL and S3, whose table has a column of every type. */
@SuppressWarnings("NullAway.Init") // JUnit fills the directory, and each test the rest.
class KeptRowsOnRealStoresLongIT {
    private static final String STORES_FILE = "fedcat.stores.file";
    private static final String COLUMNS =
            "flag:boolean small:int single:float ratio:double price:decimal(30,4) day:date clock:time plain:timestamp instant:timestamptz note:string uid:uuid seal:binary";
    private static final String VALUES =
            "true,-7,0.1,NaN,-12345678901234567890.5,0001-01-01,23:59:59.999999,1969-12-31T23:59:59.5,2027-01-04T16:30:00+01:00,\"é\1\",123e4567-e89b-12d3-a456-426614174000,AP8=";

    @TempDir
    private static Path dir;

    private static KafkaBroker kafka;
    private static PostgresServer postgres;
    private static S3Server s3;
    private static StoreServers servers;

    private final String name = "t" + UUID.randomUUID().toString().replace("-", "");
    private LocalCluster cluster;
    private int files;

    @BeforeAll
    static void startStores() {
        kafka = new KafkaBroker(dir.resolve("kafka"));
        postgres = new PostgresServer(dir.resolve("postgres"));
        s3 = new S3Server(dir.resolve("s3"));
        servers = StoreServers.of(kafka, postgres, s3);
        servers.start();
        System.setProperty(STORES_FILE, servers.writeSettings(dir).toString());
    }

    @AfterAll
    static void stopStores() {
        System.clearProperty(STORES_FILE);
        servers.close();
    }

    @BeforeEach
    void createTheTable() throws IOException {
        cluster = node().start();
        String columns = Arrays.stream(COLUMNS.split(" ", -1))
                .map(column -> "{name: %s'}".formatted(column.replace(":", ", type: '")))
                .collect(joining(", "));
        run("table create -f", Files.writeString(fresh(".yaml"), """
                table: t.%s
                columns: [{name: id, type: long, key: true}, %s]
                sources:
                  - {name: log, kind: log, lanes: 2, location: "%s?trim=true"}
                  - {name: rows, kind: rows, lanes: 2, location: "%s/postgres"}
                  - {name: files, kind: files, location: "%s/%1$s"}
                """.formatted(
                        name, columns, kafka.createTopic(name, 2, Map.of()), postgres.location(), s3.location())))
                .text();
        run("table trim @ --yes").text();
        ingest("log", 0, 20);
        move("log", "files");
        ingest("rows", 20, 30);
        ingest("log", 30, 40);
    }

    @AfterEach
    void stopTheCatalog() {
        cluster.close();
    }

    @Test
    void theLaterRowsOfARecentBackupAreExportedAndCounted() throws IOException {
        Path backup = fresh("");
        run("backup create", backup).text();
        ingest("log", 40, 50);
        move("log", "files");
        ingest("rows", 50, 60);
        run("correct @ --key id=21 --set note=paid").text();
        run("correct @ --key id=22 --delete").text();
        collect();
        String confirmed = rows();
        restore(backup);
        run("backup check").text();
        run("backup discard @ --yes").assertFailed(ExitCode.REFUSED, "--give-up 12");
        // The first write to each lane moves its later versions into a copy.
        run("correct @ --key id=21 --set note=paid").text();
        run("correct @ --key id=22 --delete").text();

        JsonNode export = exportAndIngest();

        assertThat(export.get("missing").asInt()).isEqualTo(10);
        assertThat(export.get("rows").asInt()).isEqualTo(10);
        assertThat(rows()).isEqualTo(confirmed);
        discardAndCollect();
        assertThat(rows()).isEqualTo(confirmed);
    }

    @Test
    void aBackupWhoseDataWasFreedGetsAllOfItsRowsAndTheLaterOnesBack() throws IOException {
        Path backup = fresh("");
        run("backup create --copy", backup).text();
        ingest("log", 40, 50);
        move("log", "rows");
        run("correct @ --key id=31 --set note=paid").text();
        move("rows", "files");
        ingest("rows", 50, 60);
        collect();
        String confirmed = rows();
        restore(backup);
        run("backup check").assertFailed(ExitCode.FAILED, "quarantine");
        run("backup accept @ --yes").text();
        run("salvage @ --accept-loss").text();

        assertThat(exportAndIngest().get("missing").asInt()).isEqualTo(60);

        assertThat(rows()).isEqualTo(confirmed);
        discardAndCollect();
        assertThat(rows()).isEqualTo(confirmed);
    }

    private JsonNode exportAndIngest() {
        Path export = fresh("");
        JsonNode counts = run("backup export @ --json", export).json();
        run("ingest @ --source log", export.resolve("missing")).text();
        return counts;
    }

    private void discardAndCollect() {
        JsonNode again = run("backup export @ --json", fresh("")).json();
        assertThat(again.get("missing").asInt()).isZero();
        run("backup discard @ --yes --give-up", again.get("rows")).text();
        move("log", "files");
        run("backup release --yes").text();
        collect();
        assertThat(run("backup discard @").text()).contains("Nothing is kept");
    }

    private void ingest(String source, int from, int to) throws IOException {
        String header = "id," + COLUMNS.replaceAll(":\\S+", "").replace(' ', ',') + "\n";
        String csv = IntStream.range(from, to)
                .mapToObj(id -> id + "," + VALUES + "\n")
                .collect(joining("", header, ""));
        run("ingest @ --source " + source, Files.writeString(fresh(".csv"), csv))
                .text();
    }

    private void move(String from, String to) {
        run("mover @ --once --from %s --to %s --leave 0s".formatted(from, to)).text();
        run("folder @ --once").text();
    }

    private void collect() {
        try (FedcatClient client = cluster.connect()) {
            long version = client.clock().join().version();
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> client.clock().join().horizon() >= version);
        }
        run("collector @ --once").text();
    }

    private String rows() {
        return run("sql --csv", "SELECT * FROM t.%s ORDER BY id".formatted(name))
                .text();
    }

    private void restore(Path backup) {
        cluster.close();
        cluster = node().restoring(backup).start();
    }

    private ClusterBuilder node() {
        return LocalCluster.in(fresh("")).nodes(1).retention(Duration.ofSeconds(1));
    }

    private Path fresh(String suffix) {
        return dir.resolve(name + files++ + suffix);
    }

    private Run run(String line, Object... more) {
        return Run.of("--catalog " + cluster.catalogUrl() + " " + line.replace("@", "t." + name), more);
    }
}
