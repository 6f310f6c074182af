package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.client.FedcatClient;
import io.fedcat.client.PinnedCut;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SuppressWarnings("NullAway.Init") // JUnit fills the directory, and each test sets the URL.
class BackupLongIT {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    /** A client follows a restore only after it has looked for its own catalog for this long. */
    private static final Duration OLD_CLIENTS_TIMEOUT = Duration.ofSeconds(10);

    private static final TableName TABLE = TableName.parse("t.events");

    @TempDir
    private Path dir;

    private volatile String catalogUrl;
    private final AtomicInteger rounds = new AtomicInteger();

    @Test
    void aBackupTakenUnderLoadRestoresAndVerifies() throws IOException {
        Path backup = dir.resolve("backup");
        try (LocalCluster cluster = start(3, Duration.ofMinutes(10));
                FedcatClient oldClient =
                        FedcatClient.connect(cluster.clientOptions().withTimeout(OLD_CLIENTS_TIMEOUT))) {
            AtomicBoolean running = new AtomicBoolean(true);
            CompletableFuture<Void> load = CompletableFuture.runAsync(() -> {
                while (running.get()) {
                    work();
                }
            });
            awaitRounds(1, load);
            int savedBefore = rounds.get();
            long version = run("backup create --json --pin 1h", backup)
                    .json()
                    .get("version")
                    .asLong();
            awaitRounds(rounds.get() + 2, load);
            running.set(false);
            load.join();
            long lost = oldClient.cut(TABLE).join().version();
            assertThat(lost).isGreaterThan(version);

            cluster.nodes().forEach(LocalNode::kill);
            restoreInPlace(cluster, backup);

            assertThatThrownBy(oldClient.cut(TABLE)::join).hasMessageContainingAll("restored", "backup");
            assertThat(oldClient.cut(TABLE).join().version()).isGreaterThan(lost);
            assertThatThrownBy(oldClient.cutAt(lost, List.of(TABLE), "test", PATIENCE)::join)
                    .hasMessageContainingAll("restored", "version " + version);
            run("collector t.events --once").assertFailed(ExitCode.REFUSED, "fedcat backup check");
            assertThat(run("backup check").text()).contains("t.events: its stores hold all of it");
            assertThat(count("status = 'corrected'")).isBetween(savedBefore, rounds.get() - 1);

            // The log's records were never the catalog's to lose, so publishing brings back those after the backup.
            run("publisher t.events --once").text();
            work();
            run("verify t.events --no-deletions").text();
            assertThat(count("status = 'logged'")).isEqualTo(rounds.get());
        } finally {
            // Only the changed configuration files lead to the new witnesses.
            LocalCluster.open(dir.resolve("cluster")).close();
        }
    }

    @Test
    void storesThatHaveMovedOnKeepTheirTableInQuarantine() throws IOException {
        Path backup = dir.resolve("backup");
        try (LocalCluster cluster = start(1, Duration.ofSeconds(2));
                FedcatClient client = cluster.connect()) {
            work();
            run("backup create", backup).text();
            work();
            run("backup release --yes").text();
            long version = client.clock().join().version();
            await().atMost(PATIENCE).until(() -> client.clock().join().horizon() >= version);
            run("collector t.events --once").text();
        }
        List<Path> files = storeFiles();

        Path restored = dir.resolve("restored");
        try {
            Run.of("cluster up --nodes 1 --dir", restored, "--restore", backup).text();
            catalogUrl = LocalCluster.open(restored).catalogUrl();

            assertThat(run("backup check")
                            .assertFailed(ExitCode.FAILED, "1 table left in quarantine")
                            .out())
                    .contains("missing data");
            run("collector t.events --once").assertFailed(ExitCode.REFUSED, "quarantined");
            run("ingest t.events --source rows", csv(0, "late")).assertFailed(ExitCode.REFUSED, "quarantined");
            assertThat(storeFiles()).isEqualTo(files);

            run("backup accept t.events --yes").text();
            assertThat(run("backup check").text()).contains("No table is in quarantine");
        } finally {
            Run.of("cluster down --dir", restored);
        }
    }

    @Test
    void aRestoreKeepsLaterFilesAndHoldsTheLogAgainstTheOldCollector() throws IOException {
        Path backup = dir.resolve("backup");
        Path restored = dir.resolve("restored");
        try (LocalCluster cluster = start(1, Duration.ofSeconds(1));
                FedcatClient client = cluster.connect()) {
            run("ingest t.events", csv(0, "logged")).text();
            run("ingest t.events --source rows", csv(1, "in the backup")).text();
            run("backup create", backup).text();
            run("ingest t.events --source rows", csv(2, "later")).text();
            run("mover t.events --once --from log --to files --leave 0s").text();
            run("mover t.events --once --from rows --to files --leave 0s").text();
            Run.of("cluster up --nodes 1 --retention 1s --dir", restored, "--restore", backup)
                    .text();
            catalogUrl = LocalCluster.open(restored).catalogUrl();
            run("ingest t.events", csv(9, "trial")).assertFailed(ExitCode.REFUSED, "quarantined");
            run("backup discard t.events --yes").assertFailed(ExitCode.REFUSED, "quarantined");

            run("backup accept t.events --yes").text();
            Run.of("--catalog " + cluster.catalogUrl() + " backup release --yes")
                    .text();
            run("backup release --yes").text();
            long version = client.clock().join().version();
            await().atMost(PATIENCE).until(() -> client.clock().join().horizon() >= version);
            Run.of("--catalog " + cluster.catalogUrl() + " collector t.events --once");
            run("publisher t.events --once").text();
            assertThat(count("true")).isEqualTo(2);

            assertThat(run("collector t.events --once").exitCode()).isZero();
            assertThat(run("backup discard t.events").text()).contains("4 files", "lanes [0]", "add --yes");
            assertThat(storeFiles())
                    .filteredOn(file -> file.toString().endsWith(".avro"))
                    .hasSize(2);
            run("backup discard t.events --yes").assertFailed(ExitCode.REFUSED, "--give-up 1");
            run("backup discard t.events --yes --give-up 1").text();
            run("collector t.events --once").text();
            assertThat(storeFiles()).noneMatch(file -> file.toString().endsWith(".avro"));
            assertThat(run("backup discard t.events").text()).contains("Nothing is kept");
            assertThat(count("true")).isEqualTo(2);
        } finally {
            Run.of("cluster down --dir", restored);
        }
    }

    @Test
    void aStoreThatMovedIsTakenOverByItsFirstWriterAndNoReaderMissesTheRestore() throws Exception {
        Path backup = dir.resolve("backup");
        Path restored = dir.resolve("restored");
        Table lost;
        try (LocalCluster cluster = start(1, Duration.ofMinutes(10));
                FedcatClient client = cluster.connect()) {
            run("ingest t.events --source rows", csv(0, "in the backup")).text();
            run("backup create", backup).text();
            run("ingest t.events --source rows", csv(1, "later")).text();
            run("ingest t.events --source rows", csv(2, "later")).text();
            lost = client.cut(TABLE).join().table();
        }
        Path moved = Files.move(Path.of(lost.source("rows").location()), dir.resolve("moved"));
        try {
            Run.of("cluster up --nodes 1 --dir", restored, "--restore", backup).text();
            catalogUrl = LocalCluster.open(restored).catalogUrl();
            String tag = "W/\"" + lost.catalogId() + "-" + lost.changedAt() + "\"";
            assertThat(statusOf("/v1/cut?table=t.events@" + lost.changedAt(), "\"\""))
                    .isEqualTo(410);
            assertThat(statusOf("/v1/cut?table=t.events", tag)).isEqualTo(410);
            assertThat(statusOf("/v1/tables/t.events/cut", tag)).isEqualTo(410);

            run("backup check").assertFailed(ExitCode.FAILED, "fedcat table relocate");
            run("backup accept t.events --yes").text();
            run("table relocate t.events rows --no-notice", moved).text();
            run("ingest t.events --source rows", csv(3, "new")).text();

            assertThat(count("true")).isEqualTo(2);
            assertThat(run("backup discard t.events").text()).contains("keeps 2 versions");
            try (FedcatClient client = FedcatClient.connect(catalogUrl)) {
                PinnedCut fresh = client.cut(TABLE).join();
                PinnedCut pinned = client.cutAt(fresh.version(), List.of(TABLE), "test", PATIENCE)
                        .join();
                assertThat(fresh.table().restoredAt()).isGreaterThan(lost.changedAt());
                assertThat(pinned.table()).isEqualTo(fresh.table());
            }
        } finally {
            Run.of("cluster down --dir", restored);
        }
    }

    private int statusOf(String path, String heldTag) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(catalogUrl + path))
                .header("If-None-Match", heldTag)
                .build();
        return HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .build()
                .send(request, HttpResponse.BodyHandlers.discarding())
                .statusCode();
    }

    private LocalCluster start(int voters, Duration retention) throws IOException {
        Path definition = Files.writeString(dir.resolve("table.yaml"), """
                table: t.events
                columns: [{name: id, type: long, key: true}, {name: status, type: string}]
                sources:
                  - {name: log, kind: log, lanes: 1, location: log}
                  - {name: rows, kind: rows, lanes: 1, location: rows}
                  - {name: files, kind: files, location: files}
                """);
        LocalCluster cluster = LocalCluster.in(dir.resolve("cluster"))
                .nodes(voters)
                .retention(retention)
                .start();
        catalogUrl = cluster.catalogUrl();
        run("table create -f", definition, "--store-dir", dir.resolve("stores")).text();
        return cluster;
    }

    /** A row for the log, and one for the row store that is then corrected. The first goes on into the files. */
    private void work() {
        int round = rounds.get();
        run("ingest t.events", csv(2 * round, "logged")).text();
        run("ingest t.events --source rows", csv(2 * round + 1, "wrong")).text();
        run("correct t.events --set status=corrected --key id=" + (2 * round + 1))
                .text();
        run("mover t.events --once --from log --to files --leave 0s").text();
        run("folder t.events --once").text();
        run("collector t.events --once").text();
        rounds.incrementAndGet();
    }

    private void awaitRounds(int count, CompletableFuture<Void> load) {
        await().atMost(PATIENCE).until(() -> rounds.get() >= count || load.isDone());
        load.getNow(null);
    }

    /** The same machines, with a new cluster id. It must not matter on how many of them the backup is restored. */
    private void restoreInPlace(LocalCluster cluster, Path backup) throws IOException {
        LocalNode first = cluster.node(0);
        first.wipe();
        run("backup restore", backup, "--config", first.configFile()).assertFailed(ExitCode.FAILED, "new cluster id");
        for (LocalNode node : cluster.nodes()) {
            node.wipe();
            node.forgetWitness();
            String id = node.config().cluster();
            Files.writeString(
                    node.configFile(), Files.readString(node.configFile()).replace(id, id + "-again"));
            (node.equals(first)
                            ? run("cluster found --config", node.configFile())
                            : run("backup restore", backup, "--config", node.configFile()))
                    .text();
        }
        cluster.start();
    }

    private int count(String condition) {
        return run("sql --csv", "SELECT count(*) FROM t.events WHERE " + condition)
                .text()
                .lines()
                .skip(1)
                .mapToInt(Integer::parseInt)
                .sum();
    }

    private List<Path> storeFiles() throws IOException {
        try (Stream<Path> files = Files.walk(dir.resolve("stores/files"))) {
            return files.sorted().toList();
        }
    }

    private Path csv(int id, String status) {
        try {
            return Files.writeString(dir.resolve("rows.csv"), "id,status\n%d,%s\n".formatted(id, status));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Run run(String line, Object... more) {
        return Run.of("--catalog " + catalogUrl + " " + line, more);
    }
}
