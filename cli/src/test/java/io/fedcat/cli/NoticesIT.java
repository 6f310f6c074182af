package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables are changed after a backup in ways that leave all of its data in place. Each case has a table, and all share the restores. */
@SuppressWarnings("NullAway.Init") // JUnit fills the directory, and the first method the rest.
class NoticesIT {
    private static final List<String> STORES = List.of("log", "rows", "files");

    @TempDir
    private static Path dir;

    private static LocalCluster fromBackup;
    private static LocalCluster fromNewerBackup;
    private static LocalCluster fromCopyBeforeAnyBackup;

    @BeforeAll
    static void changeTablesAndRestore() throws IOException {
        try (LocalCluster original =
                LocalCluster.in(dir.resolve("original")).nodes(1).heap("256m").start()) {
            for (String name : List.of(
                    "log",
                    "rows",
                    "files",
                    "reused",
                    "unique",
                    "moved",
                    "returned",
                    "later",
                    "produced",
                    "ingested",
                    "early")) {
                table(original, name).create().ingest(1, 2);
            }
            try (FedcatClient client = FedcatClient.connect(original.clientOptions())) {
                client.cluster().backup(dir.resolve("unannounced")).join();
            }
            table(original, "log")
                    .run("backup create --copy", dir.resolve("copy"))
                    .text();
            relocateToACopy(table(original, "early"), "log");
            table(original, "log").run("backup create", dir.resolve("backup")).text();

            for (String store : STORES) {
                relocateToACopy(table(original, store), store);
            }
            relocateToACopy(table(original, "later"), "log");
            table(original, "log").ingest(2, 6);
            table(original, "log").move("log", "files");

            addAgain(table(original, "reused"), "");
            table(original, "reused")
                    .run("schema remap-column TABLE size log size")
                    .text();
            produce(table(original, "reused"), "{\"id\":2,\"size\":7}");
            addAgain(table(original, "unique"), "--unique-field");
            produce(table(original, "produced"), "{\"id\":2,\"size\":7}");
            table(original, "ingested").ingest(2, 3);
            attachTheLogAgainWithAReusedKey(table(original, "returned"));

            BackedUpTable moved = table(original, "moved");
            Files.move(moved.place("log"), moved.place("new"));
            moved.run("table relocate TABLE log", moved.place("new")).assertFailed(ExitCode.FAILED, "--no-notice");
            moved.run("table relocate TABLE log --no-notice", moved.place("new"))
                    .text();

            moved.run("backup create", dir.resolve("newer")).text();
        }
        fromCopyBeforeAnyBackup = restore("unannounced");
        fromBackup = restore("backup");
        fromNewerBackup = restore("newer");
    }

    @AfterAll
    static void stop() {
        Stream.of(fromBackup, fromNewerBackup, fromCopyBeforeAnyBackup).forEach(LocalCluster::close);
    }

    @ParameterizedTest
    @ValueSource(strings = {"log", "rows", "files"})
    void aRelocatedTableStaysInQuarantineAndTheNoticeSaysWhereItWent(String store) {
        BackedUpTable table = table(fromBackup, store);

        assertThat(failedCheck(table)).contains("relocate '%s' to %s".formatted(store, table.place("new")));

        table.run("backup accept TABLE --yes").text();
        table.run("table relocate TABLE " + store, table.place("new")).text();
        table.run("publisher TABLE --once").text();
        assertThat(table.ids()).hasSize(store.equals("log") ? 5 : 1);
    }

    @Test
    void aColumnDoesNotShowWhatWasSentForItsSuccessor() {
        BackedUpTable table = table(fromBackup, "reused");

        assertThat(failedCheck(table)).contains("give a log's key to another column: remap size");

        table.run("backup accept TABLE --yes").text();
        table.run("schema drop-column TABLE size").text();
        table.run("publisher TABLE --once").text();
        table.run("schema add-column TABLE size long").text();
        assertThat(table.run("sql --csv", "SELECT count(*), count(size) FROM t.reused")
                        .text())
                .contains("2,0");
    }

    @Test
    void aCopyMakesNoticesNecessaryToo() {
        try (LocalCluster fromCopy = restore("copy")) {
            assertThat(failedCheck(table(fromCopy, "early"))).contains("relocate 'log'");
        }
    }

    @Test
    void aLogThatWasAwayGetsItsNoticeWhenItIsAttached() {
        assertThat(failedCheck(table(fromBackup, "returned"))).contains("attach the log 'log'");
    }

    @Test
    void aStoreThatWasMovedAwayNeedsNoNoticeToFailTheCheck() {
        assertThat(failedCheck(table(fromBackup, "moved"))).contains("missing data");
    }

    @Test
    void tablesThatNoNoticeOutdatesPass() {
        table(fromBackup, "unique").run("backup check TABLE t.produced").text();
        table(fromNewerBackup, "later").run("backup check TABLE").text();
    }

    @Test
    void aBackupFromBeforeNoticesTrustsOnlyAnIngestsLaterRecords() {
        assertThat(failedCheck(table(fromCopyBeforeAnyBackup, "produced")))
                .contains("later records that no ingest wrote");
        table(fromCopyBeforeAnyBackup, "ingested").run("backup check TABLE").text();
    }

    private static String failedCheck(BackedUpTable table) {
        return table.run("backup check TABLE")
                .assertFailed(ExitCode.FAILED, "1 table left in quarantine")
                .out();
    }

    private static void addAgain(BackedUpTable table, String option) {
        table.run("schema drop-column TABLE size").text();
        table.run("schema add-column TABLE size long " + option).text();
    }

    private static void attachTheLogAgainWithAReusedKey(BackedUpTable table) {
        table.move("log", "files");
        table.run("table detach TABLE log").text();
        addAgain(table, "");
        String log = "{name: log, kind: log, mapping: {size: size}, lanes: 1, start: [1], location: '%s'}"
                .formatted(table.place("log"));
        table.run("table attach TABLE -f", table.write("log.yaml", log)).text();
    }

    private static void produce(BackedUpTable table, String record) {
        try (FedcatClient client = table.cluster().connect();
                Stores stores = new Stores()) {
            Table now = client.cut(TableName.parse(table.name())).join().table();
            stores.log(now, now.source("log")).append(0, List.of(record.getBytes(UTF_8)));
        }
    }

    private static void relocateToACopy(BackedUpTable table, String store) throws IOException {
        try (Stream<Path> paths = Files.walk(table.place(store))) {
            for (Path path : paths.toList()) {
                Files.copy(path, table.place("new").resolve(table.place(store).relativize(path)));
            }
        }
        table.run("table relocate TABLE " + store, table.place("new")).text();
    }

    private static LocalCluster restore(String backup) {
        return LocalCluster.in(dir.resolve("from-" + backup))
                .nodes(1)
                .heap("256m")
                .restoring(dir.resolve(backup))
                .start();
    }

    private static BackedUpTable table(LocalCluster cluster, String name) {
        return new BackedUpTable(cluster, dir, "t." + name);
    }
}
