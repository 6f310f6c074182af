package io.fedcat.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Logs were lost or relocated after a backup, and the other stores still have all that it shows. Each case has a table, and all share one restore. */
@SuppressWarnings("NullAway.Init") // JUnit fills the directory, and the first method the rest.
class RestoredLogsIT {
    private static final List<String> TABLES =
            List.of("to_files", "to_rows", "again", "same_name", "noted", "unnoted", "former", "whole");

    @TempDir
    private static Path dir;

    private static LocalCluster cluster;

    @BeforeAll
    static void restoreABackup() throws IOException {
        Path backup = dir.resolve("backup");
        try (LocalCluster original =
                LocalCluster.in(dir.resolve("original")).nodes(1).inMemory().start()) {
            cluster = original;
            for (String table : TABLES) {
                create(table);
                // Only a name that has not published can be given to another log.
                if (!table.equals("same_name")) {
                    ingest(table, 0, 3).text();
                }
            }
            create("resent");
            ingest("resent", 0, 3).text();
            run("backup create --pin 1h", backup).text();
            ingest("same_name", 0, 3).text();
            moveRowsOutOfANewRowStore("resent");
            for (String table : List.of("noted", "unnoted", "former")) {
                copy(place(table, "log"), place(table, "new"));
                run("table relocate t." + table + " log", place(table, "new")).text();
            }
            for (String table : TABLES) {
                ingest(table, 3, 7).text();
                String to = table.equals("to_rows") || table.equals("noted") ? "rows" : "files";
                run("mover t.%s --once --from log --to %s --leave 0s".formatted(table, to))
                        .text();
                run("folder t.%s --once".formatted(table)).text();
            }
            run("collector t.noted --once").text();
        }
        cluster = LocalCluster.in(dir.resolve("restored"))
                .nodes(1)
                .inMemory()
                .restoring(backup)
                .start();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"to_files", "to_rows"})
    void rowsOfADetachedLogComeBackThoughAWriteCameFirst(String table) throws IOException {
        loseAndDetachTheLog(table);
        run("ingest t.%s --source rows".formatted(table), csv(7, 8)).text();

        exportAndIngest(table);

        assertRows(table, 8);
    }

    @Test
    void rowsOfADetachedLogComeBackThoughAnotherWasAttached() throws IOException {
        loseAndDetachTheLog("again");
        String source = "{name: fresh, kind: log, lanes: 1, location: '%s'}".formatted(place("again", "fresh"));
        run("table attach t.again -f", Files.writeString(dir.resolve("source.yaml"), source))
                .text();

        exportAndIngest("again");

        assertRows("again", 7);
    }

    @Test
    void rowsOfADetachedLogComeBackThoughAnotherHasItsNameAndPositions() throws IOException {
        loseAndDetachTheLog("same_name");
        String source = "{name: log, kind: log, lanes: 1, location: '%s'}".formatted(place("same_name", "fresh"));
        run("table attach t.same_name -f", Files.writeString(dir.resolve("source.yaml"), source))
                .text();

        run("ingest t.same_name --source log", csv(7, 8)).text();
        exportAndIngest("same_name");

        assertRows("same_name", 8);
    }

    @Test
    void recordsThatAreStillToBePublishedAreNotMissing() throws IOException {
        run("backup accept t.former --yes").text();
        run("ingest t.former --source rows", csv(7, 8)).text();

        run("table relocate t.former log --no-check", place("former", "new")).text();
        exportAndIngest("former");

        run("publisher t.former --once").text();
        assertRows("former", 8);
    }

    @ParameterizedTest
    @ValueSource(strings = {"noted", "unnoted"})
    void rowsThatMovedOutOfARelocatedLogComeBack(String table) {
        run("backup accept t.%s --yes".formatted(table)).text();

        exportAndIngest(table);

        assertRows(table, 7);
    }

    @Test
    void aTableWhoseLogHasItsRecordsNeedsNoSalvage() throws IOException {
        run("backup accept t.whole --yes").text();
        run("schema add-column t.whole note string").text();

        assertThat(run("salvage t.whole").text()).contains("Nothing is missing");

        run("ingest t.whole --source rows", csv(7, 8)).text();
        run("publisher t.whole --once").text();
        assertRows("whole", 8);
    }

    @Test
    void rowsOfALaterRowStoreThatWereSentAgainAreNotMissing() throws IOException {
        run("backup accept t.resent --yes").text();
        ingest("resent", 3, 7).text();
        run("schema add-column t.resent note string").text();
        String namesake = "{name: later, kind: log, lanes: 1, location: '%s'}".formatted(place("resent", "fresh"));
        run("table attach t.resent -f", Files.writeString(dir.resolve("source.yaml"), namesake))
                .text();

        run("mover t.resent --once --from log --to files --leave 0s").text();

        exportAndIngest("resent");
        assertRows("resent", 7);
    }

    private static void moveRowsOutOfANewRowStore(String table) throws IOException {
        String source = "{name: later, kind: rows, lanes: 1, location: '%s'}".formatted(place(table, "later"));
        run("table attach t.%s -f".formatted(table), Files.writeString(dir.resolve("source.yaml"), source))
                .text();
        run("ingest t.%s --source later".formatted(table), csv(3, 7)).text();
        run("mover t.%s --once --from later --to files --leave 0s".formatted(table))
                .text();
        run("folder t.%s --once".formatted(table)).text();
    }

    private static void exportAndIngest(String table) {
        run("backup export t." + table, place(table, "export")).text();
        run("ingest t.%s --source rows".formatted(table), place(table, "export").resolve("missing"))
                .text();
    }

    private static void loseAndDetachTheLog(String table) throws IOException {
        Files.move(place(table, "log"), place(table, "lost"));
        run("backup accept t.%s --yes".formatted(table)).text();
        run("table detach t.%s log --discard".formatted(table)).text();
    }

    private static void create(String table) throws IOException {
        String definition = """
                table: t.%s
                columns: [{name: id, type: long, key: true}]
                sources:
                  - {name: log, kind: log, lanes: 1, location: "%s"}
                  - {name: rows, kind: rows, lanes: 1, location: "%s"}
                  - {name: files, kind: files, location: "%s"}
                """.formatted(table, place(table, "log"), place(table, "rows"), place(table, "files"));
        run("table create -f", Files.writeString(dir.resolve("table.yaml"), definition))
                .text();
    }

    private static void assertRows(String table, int count) {
        assertThat(run("sql --csv", "SELECT count(*), count(DISTINCT id) FROM t." + table)
                        .text())
                .contains(count + "," + count);
    }

    private static Run ingest(String table, int from, int to) throws IOException {
        return run("ingest t." + table, csv(from, to));
    }

    private static Path csv(int from, int to) throws IOException {
        return Files.writeString(
                dir.resolve("rows.csv"),
                IntStream.range(from, to).mapToObj(id -> id + "\n").collect(joining("", "id\n", "")));
    }

    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> paths = Files.walk(from)) {
            for (Path path : paths.toList()) {
                Files.copy(path, to.resolve(from.relativize(path)));
            }
        }
    }

    private static Path place(String table, String name) {
        return dir.resolve(table).resolve(name);
    }

    private static Run run(String line, Object... more) {
        return Run.of("--catalog " + cluster.catalogUrl() + " " + line, more);
    }
}
