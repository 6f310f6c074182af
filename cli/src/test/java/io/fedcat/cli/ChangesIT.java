package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.local.Jvm;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Route;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("NullAway.Init") // Each test begins by filling the fields.
class ChangesIT extends OnOneNode {
    private String table;
    private Path home;

    @BeforeEach
    void createATable(TestInfo test, @TempDir Path directory) throws IOException {
        home = directory;
        table = "t." + test.getTestMethod().orElseThrow().getName();
        run("table create -f", Files.writeString(home.resolve("table.yaml"), """
                table: %s
                columns: [{name: id, type: long, key: true}, {name: n, type: int}]
                sources:
                  - {name: log, kind: log, lanes: 2, location: log}
                  - {name: rows, kind: rows, lanes: 2, location: rows}
                  - {name: files, kind: files, location: files}
                """.formatted(table)), "--store-dir", home)
                .text();
    }

    @Test
    void eachRowComesOnceHoweverItMoves() throws IOException {
        ingest("log", 1);
        ingest("rows", 2);
        assertThat(changes("")).containsExactlyInAnyOrder("1,0", "2,0");
        assertThat(changes("")).isEmpty();

        ingest("log", 3);
        move("log", "rows");
        ingest("rows", 4);
        ingest("log", 5);
        assertThat(changes("--next " + home.resolve("unused"))).hasSize(3);
        assertThat(changes("")).containsExactlyInAnyOrder("3,0", "4,0", "5,0");

        ingest("log", 6);
        move("log", "files");
        move("rows", "files");
        run("folder --once", table).text();
        run("sql", "INSERT INTO %s VALUES (7, 0)".formatted(table)).text();
        assertThat(changes("")).containsExactlyInAnyOrder("6,0", "7,0");
        assertThat(changes("")).isEmpty();
    }

    @Test
    void earlierFilesAreNotOpened() throws IOException {
        ingest("log", 1);
        move("log", "files");
        changes("");
        deleteDataFiles();
        ingest("log", 2);

        assertThat(changes("")).containsExactly("2,0");
    }

    @Test
    void aMoverThatBeganBeforeTheLastRunLosesNoRow() throws IOException {
        ingest("log", 1);
        try (Stores stores = new Stores()) {
            WorkerContext context = WorkerContext.of(client, stores, TableName.parse(table), "mover")
                    .withListener(event -> {
                        if (event.step() == Step.CLAIMED && Files.notExists(home.resolve("cursor"))) {
                            assertThat(changes("")).containsExactly("1,0");
                            run("ingest --source log", table, home.resolve("2.jsonl"))
                                    .text();
                        }
                    });
            Files.writeString(home.resolve("2.jsonl"), "{\"id\": 2, \"n\": 0}\n");
            new Mover(context, Route.of("log", "files").every(Duration.ZERO).lanesPerHandOff(2)).drain();
        }

        assertThat(changes("")).containsExactly("2,0");
    }

    @Test
    void deletesComeOnRequestWithTheirOldValues() throws IOException {
        ingest("log", 1);
        ingest("rows", 2);
        changes("");
        ingest("log", 3);
        run("sql", "UPDATE %1$s SET n = 9 WHERE id = 1; DELETE FROM %1$s WHERE id > 1".formatted(table))
                .text();

        assertThat(changes("--deletes")).containsExactly("delete,1,0", "delete,2,0", "insert,1,9");
    }

    @Test
    void theCursorMovesOnlyIfThatIsAskedFor() throws IOException {
        ingest("log", 1);

        run("changes", table, home.resolve("cursor")).assertFailed(ExitCode.USAGE, "--advance");

        assertThat(changes("")).containsExactly("1,0");
    }

    @Test
    void noDeleteOfAnEarlierRowGoesUnlisted() throws IOException {
        ingest("log", 1);
        ingest("rows", 2);
        run("sql", "INSERT INTO %s VALUES (3, 0)".formatted(table)).text();
        changes("");
        ingest("log", 4);
        run("sql", "INSERT INTO %1$s VALUES (5, 0), (6, 0); DELETE FROM %1$s WHERE id IN (4, 5)".formatted(table))
                .text();
        assertThat(changes("")).containsExactly("6,0");

        for (int id = 1; id <= 3; id++) {
            run("sql", "DELETE FROM %s WHERE id = %s".formatted(table, id)).text();

            run("changes --advance", table, home.resolve("cursor")).assertFailed(ExitCode.REFUSED, "--ignore-deletes");
            assertThat(changes("--ignore-deletes")).isEmpty();
            assertThat(changes("")).isEmpty();
        }
    }

    @Test
    void itPassesOverNoCorrectionAndNoDetachSilently() throws IOException {
        ingest("rows", 1);
        ingest("log", 2);
        changes("");
        run("correct --key id=1 --set n=5", table).text();

        run("changes --advance", table, home.resolve("cursor"))
                .assertFailed(ExitCode.REFUSED, "a correction since the last run");
        assertThat(changes("--ignore-corrections")).isEmpty();
        assertThat(changes("")).isEmpty();
        run("table detach --discard", table, "log").text();
        run("changes --advance", table, home.resolve("cursor")).assertFailed(ExitCode.REFUSED, "a source was detached");
    }

    @Test
    void aCursorFromBeforeASalvageIsRefused() throws IOException {
        run("sql", "INSERT INTO %s VALUES (7, 0)".formatted(table)).text();
        changes("");
        deleteDataFiles();
        run("salvage --accept-loss", table).text();

        run("changes --advance", table, home.resolve("cursor")).assertFailed(ExitCode.REFUSED, "salvaged since");
        Files.delete(home.resolve("cursor"));
        changes("");
        ingest("log", 8);
        assertThat(changes("")).containsExactly("8,0");
    }

    @Test
    void parquetHasEveryValueOfANestedColumn() {
        run(
                        "schema add-column",
                        table,
                        "stops",
                        "list<struct<city: string, Zip: int, at: map<string, struct<seen: timestamptz, seal: uuid>>>>")
                .text();
        run(
                        "sql",
                        ("INSERT INTO %s VALUES (1, 0, [{city: 'Oslo', Zip: 150, \"at\": MAP {'in': {seen: '2020-01-02 03:04:05Z'::timestamptz,"
                                        + " seal: '00000000-0000-0000-0000-000000000007'::uuid}}}])")
                                .formatted(table))
                .text();
        Path file = home.resolve("out.parquet");

        run("changes --advance", table, home.resolve("cursor"), "--parquet", file)
                .text();

        assertThat(run("sql --json", "SELECT stops FROM '%s'".formatted(file)).text())
                .contains("Oslo")
                .isEqualTo(run("sql --json", "SELECT stops FROM " + table).text());
    }

    /** Nobody reads the first run's output until the second has begun, and it is more than a pipe holds. */
    @Test
    void runsWithOneCursorTakeTurns(@TempDir Path elsewhere) throws Exception {
        try (LocalCluster node = LocalCluster.in(elsewhere).nodes(1).start()) {
            String catalog = "--catalog=" + node.catalogUrl();
            Path definition = Files.copy(home.resolve("table.yaml"), elsewhere.resolve("table.yaml"));
            Run.of(catalog + " table create -f", definition, "--store-dir", elsewhere)
                    .text();
            Run.of(catalog + " sql", "INSERT INTO %s SELECT range, 0 FROM range(100000)".formatted(table))
                    .text();
            List<String> command = new ArrayList<>(Jvm.command(List.of("-Xmx256m"), Fedcat.class));
            command.addAll(List.of(
                    catalog,
                    "changes",
                    "--advance",
                    "--csv",
                    table,
                    home.resolve("cursor").toString()));
            Path output = elsewhere.resolve("second.txt");

            Process first = new ProcessBuilder(command)
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
            try (BufferedReader rows = first.inputReader(UTF_8)) {
                assertThat(rows.readLine()).isEqualTo("id,n");
                Process second = new ProcessBuilder(command)
                        .redirectErrorStream(true)
                        .redirectOutput(output.toFile())
                        .start();
                await().atMost(Duration.ofMinutes(1))
                        .until(() ->
                                !second.isAlive() || Files.readString(output).contains("waiting"));

                assertThat(rows.lines().count()).isEqualTo(100_000);
                assertThat(List.of(first.waitFor(), second.waitFor())).containsOnly(0);
            }
            assertThat(Files.readAllLines(output).stream()
                            .filter(line -> line.endsWith(",0"))
                            .count())
                    .isZero();
        }
    }

    private void deleteDataFiles() throws IOException {
        try (Stream<Path> files = Files.walk(home)) {
            for (Path file :
                    files.filter(path -> path.toString().endsWith(".parquet")).toList()) {
                Files.delete(file);
            }
        }
    }

    private List<String> changes(String options) {
        return run(
                        "changes --csv " + (options.contains("--next") ? "" : "--advance ") + options,
                        table,
                        home.resolve("cursor"))
                .text()
                .lines()
                .skip(1)
                .toList();
    }

    private void ingest(String source, int id) throws IOException {
        run(
                        "ingest --source " + source,
                        table,
                        Files.writeString(home.resolve("row.jsonl"), "{\"id\": %s, \"n\": 0}\n".formatted(id)))
                .text();
    }

    private void move(String from, String to) {
        run("mover --once --leave 0s --every 0s --from %s --to %s".formatted(from, to), table)
                .text();
    }
}
