package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.fedcat.local.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The README's walk-through: one command starts everything, and one stops it. */
class UpIT {
    @Test
    void upStartsWhatIsDownAndDownStopsAll(@TempDir Path dir) throws IOException {
        List<ProcessHandle> processes;
        try {
            JsonNode up = Run.of("up --nodes 1 --json --dir", dir).json();
            String catalog = "--catalog " + up.at("/nodes/0/url").asText();
            Run.of(catalog + " table create -f ../examples/shipment_events.yaml --store-dir", dir.resolve("stores"))
                    .text();
            Run.of(catalog + " ingest tidewater.shipment_events ../examples/shipment_events.jsonl")
                    .text();
            long rows = Files.readAllLines(Path.of("../examples/shipment_events.jsonl"))
                    .size();

            await().atMost(Duration.ofMinutes(2))
                    .untilAsserted(() ->
                            assertThat(Run.of(catalog + " table health").text()).contains("healthy log " + rows));
            try (InputStream tables = URI.create(up.get("iceberg_url").asText() + "/v1/namespaces/tidewater/tables")
                    .toURL()
                    .openStream()) {
                assertThat(tables).asString(UTF_8).contains("shipment_events");
            }

            assertThat(Run.of(
                                    "sql --csv --server",
                                    up.get("sql_url").asText(),
                                    "SELECT count(*) FROM tidewater.shipment_events")
                            .text()
                            .lines())
                    .contains(Long.toString(rows));

            await().untilAsserted(() -> assertThat(
                            Run.of("backup show", dir.resolve("backups")).out())
                    .contains("with 1 table"));

            String select = " sql --server " + up.get("sql_url").asText();
            Run.of(catalog + select, "SELECT 1").text();
            try (LocalCluster other =
                    LocalCluster.in(dir.resolve("other")).nodes(1).start()) {
                Run refused = Run.of("--catalog " + other.catalogUrl() + select, "SELECT 1");
                assertThatThrownBy(refused::text).hasMessageContaining("expected a SQL server of the catalog");
            }

            ProcessHandle crashed = process(up.at("/services/1"));
            crashed.destroyForcibly();
            long restarted = await().atMost(Duration.ofMinutes(2))
                    .until(
                            () -> Run.of("cluster status --json --dir", dir)
                                    .json()
                                    .at("/services/1/pid")
                                    .asLong(),
                            pid -> pid != 0 && pid != crashed.pid());

            ProcessHandle.of(restarted).orElseThrow().destroy();
            await().until(() -> Run.of("cluster status --json --dir", dir)
                    .json()
                    .get("iceberg_url")
                    .isNull());
            JsonNode again = Run.of("up --json --dir", dir).json();
            assertThat(again.get("iceberg_url")).isEqualTo(up.get("iceberg_url"));
            assertThat(again.at("/services/0/pid")).isEqualTo(up.at("/services/0/pid"));
            processes = again.get("services").valueStream().map(UpIT::process).toList();
        } finally {
            Run.of("cluster down --dir", dir).text();
        }
        await().until(() -> processes.stream().noneMatch(ProcessHandle::isAlive));
    }

    @Test
    void upMakesRunningNodesTakeBackupsAndStartsNoWorkersAfterARestore(@TempDir Path dir) {
        Path first = dir.resolve("first");
        Path second = dir.resolve("second");
        try {
            Run.of("cluster up --nodes 1 --dir", first).text();
            Run.of("up --dir", first).text();
            await().atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> assertThat(Run.of("backup show", first.resolve("backups"))
                                    .out())
                            .contains("A backup of"));
        } finally {
            Run.of("cluster down --dir", first).text();
        }
        try {
            JsonNode restored = Run.of("up --nodes 1 --json --dir", second, "--restore", first.resolve("backups"))
                    .json();
            assertThat(restored.get("services").findValues("pid")).hasSize(2);
            assertThat(Run.of("up --json --dir", second).json().get("services").findValues("pid"))
                    .hasSize(3);
            assertThat(Run.of("up --dir", second).text()).contains("cache-enabled=false");
        } finally {
            Run.of("cluster down --dir", second).text();
        }
    }

    @Test
    void aSecuredUpHidesItsRowsFromOtherUsersAndItsKeysFromRunners(@TempDir Path dir) throws IOException {
        try {
            JsonNode up = Run.of("up --secured --nodes 1 --json --dir", dir).json();
            Path keys = dir.resolve("security");
            String operator = "--catalog %s --credential-file %s --ca-file %s"
                    .formatted(up.at("/nodes/0/url").asText(), keys.resolve("operator.secret"), keys.resolve("ca.pem"));
            Run.of(operator + " table create -f ../examples/shipment_events.yaml --store-dir", dir.resolve("stores"))
                    .text();
            String sql = operator + " sql --csv --server " + up.get("sql_url").asText();
            Run.of(sql, "INSERT INTO tidewater.shipment_events (event_id) VALUES (7)")
                    .text();

            assertThat(Run.of(sql, "SELECT event_id FROM tidewater.shipment_events")
                            .text()
                            .lines())
                    .contains("7");
            assertThat(Files.getPosixFilePermissions(dir.resolve("stores")))
                    .isEqualTo(PosixFilePermissions.fromString("rwx------"));
            ProcessHandle runner = process(up.at("/services/2"))
                    .descendants()
                    .filter(each -> each.info().commandLine().orElse("").matches("\\S*java .*RunnerMain.*"))
                    .findFirst()
                    .orElseThrow();
            assertThat(new File("/proc/%s/root%s".formatted(runner.pid(), keys)).list())
                    .containsExactly("ca.pem");
        } finally {
            Run.of("cluster down --dir", dir).text();
        }
    }

    @Test
    void twoUpsAtOnceStartEachProcessOnce(@TempDir Path dir) throws IOException {
        String home = dir.toRealPath().toString();
        try {
            Stream.generate(() -> CompletableFuture.supplyAsync(
                            () -> Run.of("up --nodes 1 --json --dir", dir).json(), task -> new Thread(task).start()))
                    .limit(2)
                    .toList()
                    .forEach(CompletableFuture::join);
        } finally {
            Run.of("cluster down --dir", dir).text();
        }

        assertThat(ProcessHandle.allProcesses().flatMap(process -> process.info().commandLine().stream()))
                .noneMatch(command -> command.contains(home));
    }

    private static ProcessHandle process(JsonNode service) {
        return ProcessHandle.of(service.get("pid").asLong()).orElseThrow();
    }
}
