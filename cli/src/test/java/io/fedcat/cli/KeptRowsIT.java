package io.fedcat.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.ClusterBuilder;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.codec.Json;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.ParquetFiles;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Histories in which a salvage once doubled rows, left them out, or let a discard free them unseen. Each has a table, and all share the
 * restores: of an older backup, of a newer one, and of a backup of that restored catalog. No collector waits for any of these backups.
 */
@SuppressWarnings("NullAway.Init") // JUnit fills the directory, and the first method the rest.
class KeptRowsIT {
    @TempDir
    private static Path dir;

    private static LocalCluster cluster;
    private static int names;

    @BeforeAll
    static void restoreThreeTimes() throws IOException {
        cluster = node().start();
        beforeTheOlderBackup();
        Path older = backUp();
        ingest("older_first", "rows", 100, 100);
        Path newer = backUp();
        afterTheNewerBackup();

        restore(older);
        run("backup check t.older_first").text();
        ingest("older_first", "rows", 11, 11);
        toFiles("older_first", "rows");
        collect("older_first");

        restore(newer);
        loseTheLog("twice");
        restore(backUp());
    }

    private static void beforeTheOlderBackup() throws IOException {
        for (String table : List.of(
                "older_first",
                "twice",
                "smaller",
                "relocated",
                "upgraded",
                "long_record",
                "damaged",
                "lost_column",
                "detached",
                "sent_again",
                "resumed")) {
            create(table, true);
        }
        ingest("older_first", "rows", 1, 10);
        ingest("twice", "log", 1, 1);
        ingest("relocated", "log", 1, 1);
        ingest("upgraded", "rows", 1, 100);
        ingest("long_record", "rows", 9, 9);
        ingest("damaged", "log", 1, 2);
        run("schema add-column t.lost_column volume float").text();
        create("renamed", false);
        ingest("renamed", "log", 1, 10);
        toFiles("renamed", "log");
        ingest("smaller", "log", 1, 10);
        toFiles("smaller", "log");
        Path file = dataFiles("smaller").get(0);
        Path aside = Files.move(file, dir.resolve("aside"));
        run("salvage t.smaller --accept-loss").text();
        Files.move(aside, file);
    }

    private static void afterTheNewerBackup() throws IOException {
        ingest("twice", "log", 2, 7);
        toFiles("twice", "log");
        ingest("smaller", "log", 11, 13);
        toFiles("smaller", "log");
        copy(place("relocated", "log"), place("relocated", "moved"));
        run("table relocate t.relocated log", place("relocated", "moved")).text();
        ingest("relocated", "log", 2, 5);
        toFiles("relocated", "log");
        ingest("upgraded", "rows", 101, 150);
        run("correct t.upgraded --key id=7 --set note=paid").text();
        run("correct t.upgraded --key id=8 --delete").text();
        run("correct t.upgraded --key id=150 --delete").text();
        run("schema add-column t.lost_column port string").text();
        run("schema widen-column t.lost_column volume double").text();
        String csv = "id,note,port,volume\n1,sent,Oslo,\n2,sent,,0.1\n3,sent,,0.123456789012\n";
        run("ingest t.lost_column", write(csv, ".csv")).text();
        ingest("detached", "rows", 1, 3);
        ingest("sent_again", "rows", 1, 2);
        ingest("sent_again", "rows", 2, 3);
        ingest("damaged", "rows", 3, 4);
        toFiles("damaged", "rows");
        Files.writeString(dataFiles("damaged").get(0), "no longer Parquet");
        toFiles("long_record", "rows");
        collect("long_record");
        appendALongRecord();
        moveUnderAnotherNameAndMapping();
    }

    private static void appendALongRecord() {
        try (FedcatClient client = cluster.connect();
                Stores stores = new Stores()) {
            Table table = client.cut(TableName.parse("t.long_record")).join().table();
            String note = "x".repeat(25 << 20);
            stores.log(table, table.source("log")).append(0, List.of(Json.write(Map.of("id", 2, "note", note))));
        }
    }

    private static void moveUnderAnotherNameAndMapping() throws IOException {
        run("table detach t.renamed log").text();
        String stream =
                "{name: stream, kind: log, lanes: 1, location: '%s', start: [10]}".formatted(place("renamed", "log"));
        run("table attach t.renamed -f", write(stream, ".yaml")).text();
        ingest("renamed", "stream", 11, 15);
        toFiles("renamed", "stream");
        ingest("renamed", "stream", 16, 20);
        run("schema remap-column t.renamed note stream fedcat:ingest").text();
        toFiles("renamed", "stream");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void rowsThatTheRestoreOfAnOlderBackupMovedOnComeBack() {
        run("backup check t.older_first").assertFailed(ExitCode.FAILED, "quarantine");
        run("backup accept t.older_first --yes").text();
        run("backup export t.older_first", fresh()).assertFailed(ExitCode.REFUSED, "fedcat salvage");
        run("salvage t.older_first --accept-loss").text();

        exportAndIngest("older_first", 12);

        assertThat(ids("older_first")).isEqualTo(numbers(1, 11) + " 100");
    }

    @Test
    void recordsThatMovedUnderAnotherNameAndMappingShowOnce() {
        run("backup accept t.renamed --yes").text();
        run("salvage t.renamed --accept-loss").text();

        exportAndIngest("renamed", 0);

        run("publisher t.renamed --once").text();
        assertThat(ids("renamed")).isEqualTo(numbers(1, 20));
    }

    @Test
    void aRowThatWasSentAgainIsMissingOnce() {
        run("backup check t.sent_again").text();

        Path export = exportAndIngest("sent_again", 3);

        assertThat(ids("sent_again")).isEqualTo("1 2 3");
        assertThat(rowsIn(export.resolve("other"), "note")).containsExactly("2 sent");
    }

    @Test
    void aWriteAfterASecondRestoreStrandsNoRow() throws IOException {
        run("backup check t.twice").text();
        ingest("twice", "rows", 8, 8);
        run("backup discard t.twice --yes").assertFailed(ExitCode.REFUSED, "--give-up 7");

        exportAndIngest("twice", 7);

        assertThat(ids("twice")).isEqualTo(numbers(1, 8));
    }

    @Test
    void aWriteStrandsNoRowOfASmallerLaterSnapshot() throws IOException {
        loseTheLog("smaller");
        ingest("smaller", "rows", 14, 14);

        exportAndIngest("smaller", 13);

        assertThat(ids("smaller")).isEqualTo(numbers(1, 14));
    }

    @Test
    void aWriteAtALogsFormerLocationStrandsNoRow() throws IOException {
        run("backup accept t.relocated --yes").text();
        // It takes the position that the second row had at the other location.
        ingest("relocated", "log", 6, 6);
        toFiles("relocated", "log");
        run("backup discard t.relocated --yes").assertFailed(ExitCode.REFUSED, "--give-up 4");

        exportAndIngest("relocated", 4);

        assertThat(ids("relocated")).isEqualTo(numbers(1, 6));
    }

    @Test
    void aDiscardCountsTheRowsTheCorrectionAndTheDeletionsThatCameAfterTheBackup() {
        JsonNode inQuarantine = run("backup export t.upgraded --json", fresh()).json();
        run("backup check t.upgraded").text();
        run("backup discard t.upgraded --yes").assertFailed(ExitCode.REFUSED, "--give-up 52");
        run("backup discard t.upgraded --yes --give-up 53").assertFailed(ExitCode.REFUSED, "--give-up 52");

        Path export = exportAndIngest("upgraded", 49);

        assertThat(inQuarantine.get("rows").asInt()).isEqualTo(52);
        assertThat(ids("upgraded")).isEqualTo(numbers(1, 149));
        assertThat(rowsIn(export.resolve("other"), "note")).containsExactly("7 paid", "150 sent");
        assertThat(rowsIn(export.resolve("deleted"), "note")).containsExactly("8 sent");
        // The ingest has moved the lane's later versions into a copy. The rows have their old origins again.
        exportAndIngest("upgraded", 0);
        run("backup export t.upgraded", export).assertFailed(ExitCode.REFUSED, "new or empty");
        run("backup discard t.upgraded --yes --give-up 3").text();
        assertThat(run("backup discard t.upgraded").text()).contains("Nothing is kept");
    }

    @Test
    void aLongRecordStopsNeitherTheSalvageNorTheExport() throws IOException {
        run("backup accept t.long_record --yes").text();
        Path export = fresh();

        runWithASmallHeap("salvage t.long_record --accept-loss");
        runWithASmallHeap("backup export t.long_record " + export);

        run("ingest t.long_record --source rows", export.resolve("missing")).text();
        assertThat(ids("long_record")).isEqualTo("9");
    }

    @Test
    void valuesThatOnlyALogsRecordsHaveAreExportedAndCounted() {
        run("backup check t.lost_column").text();
        run("publisher t.lost_column --once").text();
        toFiles("lost_column", "log");
        run("backup discard t.lost_column --yes").assertFailed(ExitCode.REFUSED, "--give-up 2");

        Path other = exportAndIngest("lost_column", 0).resolve("other");

        assertThat(rowsIn(other, "port")).containsExactly("1 Oslo", "3 null");
        assertThat(rowsIn(other, "volume")).containsExactly("1 null", "3 0.123456789012");
    }

    @Test
    void theLaterRowsOfAStoreThatWasJustDetachedAreExported() {
        run("backup check t.detached").text();
        run("pin take before-the-detach --ttl 10m").text();
        try {
            run("table detach t.detached rows").text();
            Path export = fresh();

            run("backup export t.detached", export).text();

            assertThat(rowsIn(export.resolve("missing"), "note")).containsExactly("1 sent", "2 sent", "3 sent");
        } finally {
            run("pin release before-the-detach").text();
        }
    }

    @Test
    void aLostRowIsMissingOnceThoughItsLogHasAnotherNameNow() throws IOException {
        run("backup check t.resumed").text();
        ingest("resumed", "log", 1, 3);
        run("mover t.resumed --once --from log --to rows --leave 0s").text();
        toFiles("resumed", "rows");
        Files.delete(dataFiles("resumed").get(0));
        run("salvage t.resumed --accept-loss").text();
        run("table detach t.resumed log").text();
        String next =
                "{name: next, kind: log, lanes: 1, location: '%s', start: [3]}".formatted(place("resumed", "log"));
        run("table attach t.resumed -f", write(next, ".yaml")).text();

        exportAndIngest("resumed", 3);

        assertThat(ids("resumed")).isEqualTo("1 2 3");
    }

    @Test
    void aDamagedLaterFileStopsNoWriterAndIsGivenUpOnlyByName() throws IOException {
        String file = dataFiles("damaged").get(0).toString();
        run("backup check t.damaged").text();
        ingest("damaged", "log", 5, 5);
        toFiles("damaged", "log");

        Run export = run("backup export t.damaged --json", fresh()).assertFailed(ExitCode.FAILED, file);

        assertThat(export.answer().get("missing").asInt()).isEqualTo(2);
        run("backup discard t.damaged --yes --give-up 2")
                .assertFailed(ExitCode.REFUSED, "--give-up-unreadable '" + file);
        run("backup discard t.damaged --yes --give-up 2 --give-up-unreadable", file)
                .text();
        collect("damaged");
        assertThat(Path.of(file)).doesNotExist();
        assertThat(ids("damaged")).isEqualTo("1 2 5");
    }

    private static Path exportAndIngest(String table, int missing) {
        Path export = fresh();
        assertThat(run("backup export t.%s --json".formatted(table), export)
                        .json()
                        .get("missing")
                        .asInt())
                .isEqualTo(missing);
        run("ingest t.%s --source rows".formatted(table), export).assertFailed(ExitCode.USAGE, "found the directory");
        run("ingest t.%s --source rows".formatted(table), export.resolve("missing"))
                .text();
        return export;
    }

    private static void runWithASmallHeap(String line) throws IOException {
        try (FedcatProcess process = new FedcatProcess(cluster, line, "-Xmx512m")) {
            assertThat(process.awaitExit()).as(process.output()).isZero();
        }
    }

    private static List<String> rowsIn(Path directory, String column) {
        try (Stream<Path> files = Files.list(directory)) {
            return files.flatMap(ParquetFiles.load()::read)
                    .map(row -> row.get("id") + " " + row.get(column))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void loseTheLog(String table) throws IOException {
        Files.move(place(table, "log"), place(table, "lost"));
        run("backup accept t.%s --yes".formatted(table)).text();
        run("table detach t.%s log --discard".formatted(table)).text();
    }

    private static void create(String table, boolean keyed) throws IOException {
        String definition =
                """
                table: t.%s
                columns: [{name: id, type: long, key: %s}, {name: note, type: string}]
                sources:
                  - {name: log, kind: log, lanes: 1, location: "%s"}
                  - {name: rows, kind: rows, lanes: 1, location: "%s"}
                  - {name: files, kind: files, location: "%s"}
                """.formatted(table, keyed, place(table, "log"), place(table, "rows"), place(table, "files"));
        run("table create -f", write(definition, ".yaml")).text();
    }

    private static void ingest(String table, String source, int first, int last) throws IOException {
        String csv = IntStream.rangeClosed(first, last)
                .mapToObj(id -> id + ",sent\n")
                .collect(joining("", "id,note\n", ""));
        run("ingest t.%s --source %s".formatted(table, source), write(csv, ".csv"))
                .text();
    }

    private static void toFiles(String table, String from) {
        run("mover t.%s --once --from %s --to files --leave 0s".formatted(table, from))
                .text();
        run("folder t.%s --once".formatted(table)).text();
    }

    private static void collect(String table) {
        try (FedcatClient client = cluster.connect()) {
            long version = client.clock().join().version();
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> client.clock().join().horizon() >= version);
        }
        run("collector t.%s --once".formatted(table)).text();
    }

    private static String ids(String table) {
        return run("sql --csv", "SELECT id FROM t.%s ORDER BY id".formatted(table))
                .text()
                .lines()
                .skip(1)
                .collect(joining(" "));
    }

    private static String numbers(int first, int last) {
        return IntStream.rangeClosed(first, last).mapToObj(Integer::toString).collect(joining(" "));
    }

    private static Path backUp() throws IOException {
        try (FedcatClient client = cluster.connect()) {
            return Files.write(fresh(), client.cluster().backup().join());
        }
    }

    private static void restore(Path backup) {
        cluster.close();
        cluster = node().restoring(backup).start();
        run("backup release --yes").text();
    }

    private static ClusterBuilder node() {
        return LocalCluster.in(fresh()).nodes(1).retention(Duration.ofSeconds(1));
    }

    private static List<Path> dataFiles(String table) throws IOException {
        try (Stream<Path> paths = Files.walk(place(table, "files"))) {
            return paths.filter(path -> path.toString().matches(".*/data/.*\\.parquet"))
                    .toList();
        }
    }

    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> paths = Files.walk(from)) {
            for (Path path : paths.toList()) {
                Files.copy(path, to.resolve(from.relativize(path)));
            }
        }
    }

    private static Path write(String text, String suffix) throws IOException {
        return Files.writeString(Path.of(fresh() + suffix), text);
    }

    private static Path fresh() {
        return dir.resolve("n" + names++);
    }

    private static Path place(String table, String name) {
        return dir.resolve(table).resolve(name);
    }

    private static Run run(String line, Object... more) {
        return Run.of("--catalog " + cluster.catalogUrl() + " " + line, more);
    }
}
