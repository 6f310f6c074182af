package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.fedcat.client.Credentials;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.Jvm;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.Limits;
import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.StoreSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A SQL server reads a store that has settings whenever {@code fedcat sql} can. */
@Timeout(300)
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class RunnerSettingsLongIT {
    @TempDir
    static Path dir;

    private static LocalCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = LocalCluster.in(dir.resolve("cluster")).secured().nodes(1).start();
        String asOperator = SqlServerProcess.asOperator(cluster) + " --catalog " + cluster.catalogUrl();
        Path definition = Files.writeString(dir.resolve("table.yaml"), """
                table: port.calls
                columns: [{name: id, type: long}]
                sources: [{name: files, kind: files, location: calls}]
                """);
        Run.of(asOperator + " table create -f", definition, "--store-dir", dir).text();
        Run.of(asOperator + " sql", "INSERT INTO port.calls VALUES (7)").text();
        Map<String, String> settings = Map.of(
                "config.providers", "env",
                "config.providers.env.class", "org.apache.kafka.common.config.provider.EnvVarConfigProvider",
                "config.providers.env.param.allowlist.pattern", "KAFKA_.*",
                "sasl.jaas.config", "password='${env:KAFKA_PASSWORD}' other='${env:MAIL_PASSWORD}'");
        Map<String, String> own = Map.of(
                "io-impl", ReportingFileIO.class.getName(),
                "report", dir.resolve("report").toString(),
                "fedcat.variables", "OWN_USER, OWN_PASSWORD");
        new ObjectMapper()
                .writeValue(
                        dir.resolve("stores.json").toFile(),
                        Map.of(
                                dir.toString(),
                                settings,
                                "own://lake",
                                own,
                                "own://lake/blobs",
                                Map.of("cloud", "azure")));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aCallerThatHoldsAllItsPinsIsAnswered() throws IOException {
        Map<String, String> key = keyOf("ana");
        try (FedcatClient ana = FedcatClient.connect(cluster.clientOptions().withCredentials(Credentials.from(key)));
                SqlServerProcess server = server()) {
            for (int pin = 0; pin < Limits.PINS_PER_PRINCIPAL; pin++) {
                ana.submit(new TakePin("job-" + pin, null, "job", 600_000))
                        .join()
                        .orThrow();
            }

            assertThat(query(server, key)).endsWith("\n7\n");
        }
    }

    @Test
    void aRunnerGetsOnlyTheVariablesThatItsSettingsName() throws IOException, InterruptedException {
        try (SqlServerProcess server = server()) {
            long runner = server.handle().children().findAny().orElseThrow().pid();
            query(server, keyOf("bo"));

            Path heap = dir.resolve("runner.hprof");
            String jcmd = Jvm.JAVA.resolveSibling("jcmd").toString();
            new ProcessBuilder(jcmd, "" + runner, "GC.heap_dump", "-all", heap.toString())
                    .start()
                    .waitFor();
            String held = Files.readString(heap, ISO_8859_1);
            assertThat(held.contains("password='named-$1'"))
                    .as("it has the password")
                    .isTrue();
            assertThat(held.contains("kept-from-runners"))
                    .as("it has another variable")
                    .isFalse();
        }
    }

    @Test
    void aStoresOwnClassFindsTheVariablesThatItsSettingsName() throws IOException {
        try (SqlServerProcess server = server()) {
            insertIntoNewTable(server, "own://lake/plain");
            assertThat(Files.readAllLines(dir.resolve("report")))
                    .contains("OWN_PASSWORD")
                    .doesNotContain("AZURE_CLIENT_SECRET", "MAIL_PASSWORD");

            insertIntoNewTable(server, "own://lake/blobs");
            assertThat(Files.readAllLines(dir.resolve("report"))).contains("AZURE_CLIENT_SECRET");
        }
    }

    private static void insertIntoNewTable(SqlServerProcess server, String location) {
        TableName name = TableName.parse("port." + location.replaceFirst(".*/", ""));
        try (FedcatClient operator = FedcatClient.connect(cluster.clientOptions())) {
            operator.submit(Commit.of(
                            "test",
                            new CreateTable(
                                    name,
                                    List.of(new ColumnSpec("id", ColumnType.parse("long"), false)),
                                    List.of(SourceSpec.files("files", location)))))
                    .join()
                    .orThrow();
        }
        asOperator(server, "INSERT INTO %s VALUES (1)".formatted(name));
    }

    private static Run asOperator(SqlServerProcess server, String sql) {
        return Run.of(SqlServerProcess.asOperator(cluster) + " sql --csv --server " + server.url(), sql);
    }

    private static SqlServerProcess server() throws IOException {
        return new SqlServerProcess(
                cluster,
                "--locations own://lake --locations " + dir,
                Map.of(
                        StoreSettings.VARIABLE,
                        dir.resolve("stores.json").toString(),
                        "KAFKA_PASSWORD",
                        "named-$1",
                        "OWN_PASSWORD",
                        "kept-from-runners",
                        "AZURE_CLIENT_SECRET",
                        "kept-from-runners",
                        "KAFKA_UNNAMED",
                        "kept-from-runners",
                        "MAIL_PASSWORD",
                        "kept-from-runners"));
    }

    private static Map<String, String> keyOf(String principal) {
        return cluster.addKey(new Grant(principal, Privilege.READ, new Scope("port")));
    }

    private static String query(SqlServerProcess server, Map<String, String> key) throws IOException {
        Path file = Files.writeString(
                Files.createTempFile(dir, "caller", ".key"), requireNonNull(key.get(Credentials.CREDENTIAL)));
        return Run.of(
                        "--credential-file",
                        file,
                        "--ca-file",
                        server.authority(),
                        "sql",
                        "--csv",
                        "--server",
                        server.url(),
                        "SELECT id FROM port.calls")
                .text();
    }
}
