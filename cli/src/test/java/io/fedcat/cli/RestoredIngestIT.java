package io.fedcat.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The catalog goes back to a backup that is older than an unfinished ingest. The stores live on. */
@SuppressWarnings("NullAway.Init") // JUnit fills the directory, and the test sets the URL.
class RestoredIngestIT {
    private static final int BATCH = 50_000;

    @TempDir
    private Path dir;

    private String catalogUrl;

    @Test
    void aRepeatNeitherSkipsNorDoublesRows() throws IOException {
        Path backup = dir.resolve("backup");
        try (LocalCluster cluster =
                LocalCluster.in(dir.resolve("cluster")).nodes(1).inMemory().start()) {
            catalogUrl = cluster.catalogUrl();
            createWithARowStore();
            run("backup create --pin 1h", backup).text();
            run("ingest t.events", csv(0, "bad")).assertFailed(ExitCode.PARTLY_DONE, "in row 50001");
            run("ingest t.events --source rows", csv(100_000, "bad"))
                    .assertFailed(ExitCode.PARTLY_DONE, "in row 50001");
        }

        Path restored = dir.resolve("restored");
        try {
            Run.of("cluster up --nodes 1 --dir", restored, "--restore", backup).text();
            catalogUrl = LocalCluster.open(restored).catalogUrl();
            run("ingest t.events", csv(200_000, "-3")).assertFailed(ExitCode.REFUSED, "quarantined");
            run("backup accept t.events --yes").text();

            // The row store's rows went back with the catalog, but an export may have brought them back since.
            String doubt = run("ingest t.events --source rows", csv(100_000, "-2"))
                    .assertFailed(ExitCode.FAILED, "all its rows are in doubt")
                    .err();
            run(
                            "ingest t.events --source rows --forget",
                            doubt.replaceFirst("(?s).*--forget (\\S+).*", "$1"),
                            csv(100_000, "-2"))
                    .text();
            Matcher advice = Pattern.compile("--forget (\\S+)")
                    .matcher(run("ingest t.events", csv(0, "-1"))
                            .assertFailed(ExitCode.FAILED, "all its rows are in doubt")
                            .err());
            assertThat(advice.find()).isTrue();
            assertThat(run("sql --csv", "SELECT count(*) FROM t.events WHERE id BETWEEN 0 AND 49999")
                            .text())
                    .as("the rows that the user is told to query for")
                    .contains("50000");
            run("ingest t.events --skip 50000 --forget", advice.group(1), csv(0, "-1"))
                    .text();

            assertThat(run("sql --csv", "SELECT count(*), count(DISTINCT id) FROM t.events")
                            .text())
                    .contains("100002,100002");
        } finally {
            Run.of("cluster down --dir", restored);
        }
    }

    @Test
    void aNameThatFinishedAfterTheBackupIsNotWrittenAgain() throws IOException {
        Path backup = dir.resolve("backup");
        Path early = Files.writeString(dir.resolve("early.csv"), "id\n1\n");
        Path late = Files.writeString(dir.resolve("late.csv"), "id\n2\n");
        Path fresh = Files.writeString(dir.resolve("fresh.csv"), "id\n3\n");
        try (LocalCluster cluster =
                LocalCluster.in(dir.resolve("cluster")).nodes(1).inMemory().start()) {
            catalogUrl = cluster.catalogUrl();
            createWithARowStore();
            run("ingest t.events --id early", early).text();
            run("backup create --pin 1h", backup).text();
            run("ingest t.events --id late", late).text();
            run("ingest t.events --id row --source rows", fresh).text();
        }

        Path restored = dir.resolve("restored");
        try {
            Run.of("cluster up --nodes 1 --dir", restored, "--restore", backup).text();
            catalogUrl = LocalCluster.open(restored).catalogUrl();
            run("backup accept t.events --yes").text();

            run("ingest t.events --id early", early).text();
            run("ingest t.events --id other", Files.writeString(dir.resolve("other.csv"), "id\n4\n"))
                    .text();
            run("ingest t.events --id late", late).assertFailed(ExitCode.FAILED, "has since been restored");
            run("ingest t.events --id late --forget late", late).assertFailed(ExitCode.FAILED, "new --id");
            run("ingest t.events --id row --source rows", fresh).assertFailed(ExitCode.FAILED, "new --id");
            run("ingest t.events --source rows --forget row", Files.createFile(dir.resolve("empty.jsonl")))
                    .text();
            run("ingest t.events --id row --source rows", fresh).text();

            assertThat(run("sql --csv", "SELECT string_agg(id, ' ' ORDER BY id) AS ids FROM t.events")
                            .text()
                            .lines())
                    .containsExactly("ids", "1 2 3 4");
        } finally {
            Run.of("cluster down --dir", restored);
        }
    }

    @Test
    void aCommandThatForgetsDoesNotForgetItsOwnCopyAfterARestore() throws IOException {
        Path backup = dir.resolve("backup");
        String command = "ingest t.events --id job --forget job";
        try (LocalCluster cluster =
                LocalCluster.in(dir.resolve("cluster")).nodes(1).inMemory().start()) {
            catalogUrl = cluster.catalogUrl();
            createOverALog();
            run("backup create --pin 1h", backup).text();
            run(command, csv(0, "bad")).assertFailed(ExitCode.PARTLY_DONE, "in row 50001");
        }

        Path restored = dir.resolve("restored");
        try {
            Run.of("cluster up --nodes 1 --dir", restored, "--restore", backup).text();
            catalogUrl = LocalCluster.open(restored).catalogUrl();
            run("backup check").text();

            run(command, csv(0, "-1")).assertFailed(ExitCode.FAILED, "an empty input with --forget job");

            run("ingest t.events --forget job", Files.createFile(dir.resolve("empty.jsonl")))
                    .text();
            run("ingest t.events --id job --skip 50000", csv(0, "-1")).text();
            assertEachRowOnce();
        } finally {
            Run.of("cluster down --dir", restored);
        }
    }

    @Test
    void aRepeatIntoTheRowStoreOfATableThatTheRestoreLostStops() throws IOException {
        Path backup = dir.resolve("backup");
        String command = "ingest TABLE --source rows";
        BackedUpTable lost;
        try (LocalCluster cluster =
                LocalCluster.in(dir.resolve("cluster")).nodes(1).inMemory().start()) {
            lost = new BackedUpTable(cluster, dir, "t.events");
            lost.run("backup create --pin 1h", backup).text();
            lost.create().run(command, csv(0, "bad")).assertFailed(ExitCode.PARTLY_DONE, "in row 50001");
        }
        Path restored = dir.resolve("restored");
        try {
            Run.of("cluster up --nodes 1 --dir", restored, "--restore", backup).text();
            BackedUpTable table = lost.in(LocalCluster.open(restored)).create();
            catalogUrl = table.cluster().catalogUrl();
            table.run("backup export TABLE", dir.resolve("later")).text();
            table.run(command + " --id export", dir.resolve("later/missing")).text();

            String doubt = table.run(command, csv(0, "-1"))
                    .assertFailed(ExitCode.FAILED, "all its rows are in doubt")
                    .err();
            table.run(
                            command + " --skip 50000 --forget",
                            doubt.replaceFirst("(?s).*--forget (\\S+).*", "$1"),
                            csv(0, "-1"))
                    .text();
            assertEachRowOnce();
            table.run(command, csv(0, "-1")).text();
        } finally {
            Run.of("cluster down --dir", restored);
        }
    }

    /** The notes end with the table, as they do in a restore, and the log keeps the rows. */
    @Test
    void aRepeatIntoATableThatWasCreatedAgainStops() throws IOException {
        try (LocalCluster cluster =
                LocalCluster.in(dir.resolve("cluster")).nodes(1).inMemory().start()) {
            catalogUrl = cluster.catalogUrl();
            createOverALog();
            run("ingest t.events --id job", csv(0, "bad")).assertFailed(ExitCode.PARTLY_DONE, "in row 50001");
            run("table drop t.events").text();
            createOverALog();

            run("ingest t.events --id job", csv(0, "-1")).assertFailed(ExitCode.FAILED, "created again");

            run("ingest t.events --id job --forget job --skip 50000", csv(0, "-1"))
                    .text();
            assertEachRowOnce();
        }
    }

    private void createWithARowStore() throws IOException {
        Path definition = Files.writeString(dir.resolve("table.yaml"), """
                table: t.events
                columns: [{name: id, type: long, key: true}]
                sources:
                  - {name: log, kind: log, lanes: 1, location: log}
                  - {name: rows, kind: rows, lanes: 1, location: rows}
                """);
        run("table create -f", definition, "--store-dir", dir.resolve("stores")).text();
    }

    private void createOverALog() throws IOException {
        run("table create -f", Files.writeString(dir.resolve("table.yaml"), """
                table: t.events
                columns: [{name: id, type: long, key: true}]
                sources: [{name: log, kind: log, lanes: 1, location: "%s"}]
                """.formatted(dir.resolve("log"))))
                .text();
    }

    private void assertEachRowOnce() {
        assertThat(run("sql --csv", "SELECT count(*), count(DISTINCT id) FROM t.events")
                        .text())
                .contains("50001,50001");
    }

    /** A whole batch, and one more row. */
    private Path csv(int firstId, String last) throws IOException {
        return Files.writeString(
                dir.resolve("rows.csv"),
                IntStream.range(firstId, firstId + BATCH)
                        .mapToObj(id -> id + "\n")
                        .collect(joining("", "id\n", last)));
    }

    private Run run(String line, Object... more) {
        return Run.of("--catalog " + catalogUrl + " " + line, more);
    }
}
