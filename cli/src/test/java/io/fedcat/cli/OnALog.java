package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a table of ids with a log and a file store, on a catalog in memory whose horizon follows closely. */
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
abstract class OnALog {
    static final Duration PATIENCE = Duration.ofMinutes(2);

    @TempDir
    static Path dir;

    private static LocalCluster cluster;

    final String name = "t" + UUID.randomUUID().toString().replace("-", "");
    final String table = "test." + name;

    @BeforeAll
    static void startCatalog() {
        cluster = LocalCluster.in(dir.resolve("cluster"))
                .nodes(1)
                .inMemory()
                .retention(Duration.ofSeconds(2))
                .start();
    }

    @AfterAll
    static void stopCatalog() {
        cluster.close();
    }

    static FedcatClient connect() {
        return cluster.connect();
    }

    /** Runs a command in which {@code @} stands for the table. */
    final Run run(String line, Object... more) {
        return Run.of("--catalog " + cluster.catalogUrl() + " " + line.replace("@", table), more);
    }

    /** @param log the further keys of the log's definition */
    final void create(String location, String log) {
        run("table create -f", file(".yaml", """
                table: %s
                columns: [{name: id, type: long, key: true}]
                sources:
                  - {name: log, kind: log, location: "%s", %s}
                  - {name: files, kind: files, location: "%s"}
                """.formatted(table, location, log, dir.resolve(name + "-files"))))
                .text();
    }

    final Run attach(String source, String location, long start, String options) {
        String spec = "{name: %s, kind: log, location: '%s', lanes: 1, start: [%d]}".formatted(source, location, start);
        return run("table attach @ " + options + " -f", file(".yaml", spec));
    }

    final Run ingest(String source, long from, long to) {
        String rows = LongStream.range(from, to)
                .mapToObj(id -> "{\"id\": " + id + "}\n")
                .collect(Collectors.joining());
        return run("ingest @ --source " + source, file(".jsonl", rows));
    }

    final Run move() {
        return run("mover @ --once --from log --to files --every 0s --leave 0s");
    }

    final Run query() {
        return run("sql --csv", "SELECT id FROM " + table + " ORDER BY id");
    }

    final List<Long> ids() {
        return query().text().lines().skip(1).map(Long::valueOf).toList();
    }

    static List<Long> range(long from, long to) {
        return LongStream.range(from, to).boxed().toList();
    }

    /** Waits until a collector may act on all that has been committed. */
    final void awaitHorizon() {
        Awaitility.await()
                .atMost(PATIENCE)
                .until(() -> run("table retention @ --json")
                                .json()
                                .get("horizon")
                                .asLong()
                        >= run("table show @ --json").json().get("changed_at").asLong());
    }

    /** Every command that uses the log must fail, and say why. */
    final void assertAllFail(String reason) {
        run("sql --csv", "SELECT id FROM " + table + " LIMIT 1").assertFailed(ExitCode.FAILED, reason);
        query().assertFailed(ExitCode.FAILED, reason);
        move().assertFailed(ExitCode.FAILED, reason);
        assertWritersFail(reason);
    }

    final void assertWritersFail(String reason) {
        run("publisher @ --once").assertFailed(ExitCode.FAILED, reason);
        ingest("log", 9000, 9001).assertFailed(ExitCode.FAILED, reason);
        assertThat(run("verify @").assertFailed(ExitCode.FAILED, "faults").out())
                .contains(reason);
        assertThat(run("collector @ --once --json")
                        .assertFailed(ExitCode.FAILED, "")
                        .out())
                .contains(reason);
    }

    static Path file(String suffix, String text) {
        try {
            return Files.writeString(Files.createTempFile(dir, "input", suffix), text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
