package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.fedcat.client.Credentials;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.Jvm;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.stores.S3Server;
import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the runners of a SQL server are given and keep, and how many a principal gets. */
@Timeout(300)
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class RunnersLongIT {
    @TempDir
    static Path dir;

    private static LocalCluster cluster;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.in(dir.resolve("cluster"))
                .retention(Duration.ofSeconds(8))
                .secured()
                .nodes(1)
                .start();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aRunnerGetsOnlyTheSecretsOfItsCallersTables() throws Exception {
        try (S3Server s3 = new S3Server(dir.resolve("s3"));
                Stores stores = new Stores(new StoreSettings(Map.of(s3.location(), s3.settings())));
                FedcatClient client = cluster.connect()) {
            s3.start();
            MovingTable moves = new MovingTable(client, stores, dir.resolve("moves"), s3.location() + "/moves");
            IntStream.range(0, 5).forEach(step -> moves.step());
            Map<String, String> lake = new HashMap<>(s3.settings());
            Map<String, String> variables = Map.of(
                    "AWS_ACCESS_KEY_ID",
                    requireNonNull(lake.remove("s3.access-key-id")),
                    "AWS_SECRET_ACCESS_KEY",
                    requireNonNull(lake.remove("s3.secret-access-key")),
                    "AWS_EC2_METADATA_DISABLED",
                    "true",
                    "FEDCAT_ZONE",
                    "zone-of-the-server",
                    "MAIL_PASSWORD",
                    "secret-of-the-host",
                    StoreSettings.VARIABLE,
                    dir.resolve("stores.json").toString());
            lake.put("label", "secret-of-the-lake");
            new ObjectMapper()
                    .writeValue(
                            dir.resolve("stores.json").toFile(),
                            Map.of(
                                    s3.location(),
                                    lake,
                                    "postgresql://127.0.0.1/pay",
                                    Map.of("password", "secret-of-another-team")));

            try (SqlServerProcess server = new SqlServerProcess(cluster, "--locations *", variables)) {
                ProcessHandle runner = server.handle().children().findAny().orElseThrow();
                assertThat(query(server, newKeyOf("ana"), "SELECT sum(id) FROM port.moves"))
                        .endsWith("\n31125\n");

                Path view = Path.of("/proc", "" + runner.pid(), "root");
                for (Path secret : List.of(dir.resolve("stores.json"), server.credentialFile())) {
                    assertThat(Files.isRegularFile(Path.of(view + secret.toString())))
                            .as("%s", secret)
                            .isFalse();
                }
                assertThat(Path.of(view + server.authority().toString())).isRegularFile();

                Path heap = dir.resolve("runner.hprof");
                new ProcessBuilder(
                                Jvm.JAVA.resolveSibling("jcmd").toString(),
                                "" + runner.pid(),
                                "GC.heap_dump",
                                "-all",
                                heap.toString())
                        .start()
                        .waitFor();
                assertThat(Stream.of(
                                        "zone-of-the-server",
                                        "secret-of-the-lake",
                                        "secret-of-another-team",
                                        "secret-of-the-host")
                                .filter(Files.readString(heap, ISO_8859_1)::contains))
                        .containsExactly("zone-of-the-server", "secret-of-the-lake");
            }
        }
    }

    @Test
    void aRunnerReadsALongListThatAnIngestTakes() throws IOException {
        run("table create -f", Files.writeString(dir.resolve("lists.yaml"), """
                table: port.lists
                columns: [{name: samples, type: list<int>}]
                sources: [{name: log, kind: log, lanes: 1, location: lists}]
                """), "--store-dir", dir)
                .text();
        String row = "{\"samples\": [1" + ",1".repeat(3_000_000) + "]}";
        run("ingest port.lists", Files.writeString(dir.resolve("list.jsonl"), row))
                .text();

        try (SqlServerProcess server = new SqlServerProcess(cluster, "--locations " + dir)) {
            assertThat(query(server, newKeyOf("lists"), "SELECT len(samples) FROM port.lists"))
                    .contains("3000001");
        }
    }

    @Test
    void aPurgedRowLeavesTheLocalCopies() throws IOException {
        run("table create -f", Files.writeString(dir.resolve("table.yaml"), """
                table: port.notes
                columns: [{name: id, type: long}, {name: note, type: string}]
                sources: [{name: files, kind: files, location: notes}]
                """), "--store-dir", dir)
                .text();
        run("sql", "INSERT INTO port.notes VALUES (1, 'a-private-note'), (2, 'plain')")
                .text();
        try (SqlServerProcess server = new SqlServerProcess(cluster, "--locations " + dir)) {
            Path key = newKeyOf("ana");
            query(server, key, "SELECT min(note) FROM port.notes");
            assertThat(isInACopy("a-private-note")).isTrue();

            run("sql", "DELETE FROM port.notes WHERE id = 1").text();
            run("purge port.notes --wait --locations", dir).text();
            await().atMost(Duration.ofSeconds(20)).ignoreExceptions().until(() -> !isInACopy("a-private-note"));

            query(server, key, "SELECT min(note) FROM port.notes");
            await().during(Duration.ofSeconds(5))
                    .atMost(Duration.ofSeconds(30))
                    .ignoreExceptions()
                    .until(() -> isInACopy("plain"));
        }
    }

    @Test
    void aPrincipalWithEverNewKeysIsPacedAndLeavesAnothersRunnerAlone() throws IOException {
        try (SqlServerProcess server = new SqlServerProcess(cluster, "--max-queries 2 --locations " + dir)) {
            ProcessHandle anothers = server.handle().children().findAny().orElseThrow();
            query(server, newKeyOf("ana"), "SELECT 1");

            long began = System.nanoTime();
            for (int key = 0; key < 8; key++) {
                // Only a statement needs a runner of its credential's own.
                Path own = newKeyOf("bo");
                assertThatThrownBy(() -> query(server, own, "DELETE FROM port.none"))
                        .hasMessageContaining("port.none");
            }

            assertThat(anothers.isAlive()).isTrue();
            assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(Duration.ofSeconds(40));
        }
    }

    private static boolean isInACopy(String text) throws IOException {
        try (Stream<Path> files = Files.walk(cluster.dir())) {
            for (Path copy : files.filter(
                            file -> file.toString().matches(".*copies.*/.*-.*") && Files.isRegularFile(file))
                    .toList()) {
                if (Files.readString(copy, ISO_8859_1).contains(text)) {
                    return true;
                }
            }
            return false;
        }
    }

    private static Path newKeyOf(String principal) throws IOException {
        return Files.writeString(
                Files.createTempFile(dir, principal, ".key"),
                requireNonNull(cluster.addKey(new Grant(principal, Privilege.READ, new Scope("port")))
                        .get(Credentials.CREDENTIAL)));
    }

    private static String query(SqlServerProcess server, Path key, String sql) {
        return Run.of(
                        "--credential-file %s --ca-file %s sql --csv --server %s"
                                .formatted(key, server.authority(), server.url()),
                        sql)
                .text();
    }

    private static Run run(String line, Object... more) {
        return Run.of(SqlServerProcess.asOperator(cluster) + " --catalog " + cluster.catalogUrl() + " " + line, more);
    }
}
