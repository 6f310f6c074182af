package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.catalog.Backup;
import io.fedcat.cli.backup.RestoreOptions;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.ClusterBuilder;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Collectors free nothing that the newest backup names, whether an operator took it or a voter. */
@SuppressWarnings("NullAway.Init") // JUnit fills the directory.
class WholeBackupsIT {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    @TempDir
    private Path dir;

    @Test
    void aBackupStaysWholeHoweverFarItsRowsMove() throws IOException {
        Path backup = dir.resolve("backup");
        BackedUpTable table;
        try (LocalCluster original = cluster("original").replicas(1).start()) {
            table = withRowsInTheRowStore(original);
            table.run("backup create", backup).text();
            table.ingest(3, 5);
            table.move("log", "rows");
            table.move("rows", "files");
            table.run("folder TABLE --once").text();
            table.run("backup create --copy", dir.resolve("copy")).text();
            table.outwaitRetention();

            table.run("collector TABLE --once").text();

            assertThat(table.run("table health --json").out()).contains("backup create", "backup release --yes");
            assertThat(table.metric("fedcat_collection_paused")).isEqualTo(1);
            for (LocalNode node : original.nodes()) {
                assertRefusedToAnEarlierClient(node, "retention");
                assertRefusedToAnEarlierClient(node, "retention-update");
            }
        }
        try (LocalCluster restored = cluster("restored").restoring(backup).start()) {
            table = table.in(restored);
            table.run("backup check").text();
            assertThat(table.ids()).containsExactly("0", "1", "2");
            table.run("publisher TABLE --once").text();
            assertThat(table.ids()).containsExactly("0", "1", "2", "3", "4");
        }
    }

    @Test
    void aNewerBackupOrAReleaseLetsCollectorsGoOn() throws IOException {
        Path backup = dir.resolve("backup");
        BackedUpTable table;
        try (LocalCluster original = cluster("original").start()) {
            table = withRowsInTheRowStore(original);
            table.run("backup create", backup).text();
            table.move("rows", "files");
            table.outwaitRetention();
            table.run("backup release --yes").text();
            assertThat(table.metric("fedcat_collection_paused")).isZero();
            table.run("collector TABLE --once").text();

            table.run("backup create", dir.resolve("newer")).text();
            table.ingest(3, 4);
            table.outwaitRetention();
            assertThat(table.metric("fedcat_collection_paused")).isEqualTo(1);
            table.run("backup create", dir.resolve("newer")).text();
            assertThat(table.metric("fedcat_collection_paused")).isZero();
        }
        try (LocalCluster restored = cluster("restored").restoring(backup).start()) {
            table.in(restored).run("backup check").assertFailed(ExitCode.FAILED, "1 table left in quarantine");
        }
    }

    @Test
    void aBackupThatCannotBeWrittenPausesNothingAndReplacesNoNewerOne() throws IOException {
        try (LocalCluster cluster = cluster("original").start()) {
            BackedUpTable table = new BackedUpTable(cluster, dir, "t.t").create();
            table.run("backup create", dir.resolve("absent/backup")).assertFailed(ExitCode.FAILED, "no directory");
            assertThat(table.metric("fedcat_backup_version")).isEqualTo(-1);

            Path newer = dir.resolve("newer");
            table.run("backup create --copy", newer).text();
            try (InputStream in = Files.newInputStream(newer);
                    OutputStream out = Files.newOutputStream(dir.resolve("overtaken"))) {
                // A restore gives it a higher version than any that this cluster will reach.
                Backup own = Backup.read(in);
                Backup.of(own.restore(System.currentTimeMillis()), own.label().cluster(), 0)
                        .write(out);
            }
            table.run("backup create", dir.resolve("overtaken")).assertFailed(ExitCode.PARTLY_DONE, "no newer backup");
        }
    }

    @Test
    void votersKeepTheirDirectoryUpToDateAndItIsAllThatARestoreNeeds() throws IOException {
        Path backups = dir.resolve("backups");
        BackedUpTable table;
        try (LocalCluster original =
                cluster("original").nodes(3).backupDir(backups).start()) {
            table = new BackedUpTable(original, dir, "t.t").create();
            for (int id = 0; id < 4; id++) {
                table.ingest(id, id + 1);
                awaitBackup(original, backups);
            }
            assertThat(filesIn(backups)).hasSizeBetween(3, 4);
            table.run("backup create --copy", dir.resolve("older")).text();

            original.node(2).kill();
            table.move("log", "files");
            awaitBackup(original, backups);
            table.outwaitRetention();
            BackedUpTable same = table;
            await().atMost(PATIENCE).until(() -> same.metric("fedcat_collection_paused") == 0);
        }
        for (int id = 4; id < 6; id++) {
            try (LocalCluster restored = cluster("restored" + id)
                    .restoring(RestoreOptions.fileAt(backups))
                    .backupDir(backups)
                    .start()) {
                table = table.in(restored);
                table.run("backup check").text();
                assertThat(table.ids()).hasSize(id);
                table.ingest(id, id + 1);
                awaitBackup(restored, backups);
            }
        }
        try (LocalCluster trial = cluster("trial")
                .restoring(dir.resolve("older"))
                .backupDir(backups)
                .start()) {
            await().atMost(PATIENCE)
                    .until(() -> filesIn(backups)
                            .toString()
                            .contains(trial.node(0).config().cluster() + ".0"));
        }
        Run.of("backup show", backups).assertFailed(ExitCode.FAILED, "found those of several");
    }

    @Test
    void aVoterThatCannotWriteSaysSoAndUndoesNoRelease() throws IOException {
        Path backups = dir.resolve("volume/backups");
        try (LocalCluster cluster = cluster("original").backupDir(backups).start()) {
            BackedUpTable table = new BackedUpTable(cluster, dir, "t.t").create();
            awaitBackup(cluster, backups);
            Files.move(dir.resolve("volume"), dir.resolve("gone"));
            Files.writeString(dir.resolve("volume"), "no directory");
            table.ingest(0, 1);
            await().atMost(PATIENCE)
                    .until(() -> table.metric("fedcat_collection_paused") == 1
                            && table.metric("fedcat_backups_failing") == 1);

            table.run("backup release --yes").text();
            table.ingest(1, 2);
            table.outwaitRetention();
            assertThat(table.metric("fedcat_backup_version")).isEqualTo(-1);

            Files.delete(dir.resolve("volume"));
            awaitBackup(cluster, backups);
            await().atMost(PATIENCE)
                    .until(() ->
                            table.metric("fedcat_backup_version") > 0 && table.metric("fedcat_backups_failing") == 0);
        }
    }

    @Test
    void noBackupGoesIntoAnEmptyMountPoint() throws IOException {
        Path volume = dir.resolve("volume");
        try (LocalCluster cluster =
                cluster("original").backupDir(volume.resolve("backups")).start()) {
            BackedUpTable table = new BackedUpTable(cluster, dir, "t.t").create();
            awaitBackup(cluster, volume.resolve("backups"));
            table.ingest(0, 1);
            awaitBackup(cluster, volume.resolve("backups"));
            cluster.node(0).kill();
            Files.move(volume, dir.resolve("away"));
            Files.createDirectory(volume);
            cluster.start();

            await().atMost(PATIENCE).until(() -> table.metric("fedcat_backups_failing") == 1);
            assertThat(volume).isEmptyDirectory();

            Files.move(dir.resolve("away/backups"), volume.resolve("backups"));
            await().atMost(PATIENCE).until(() -> table.metric("fedcat_backups_failing") == 0);
        }
    }

    @Test
    void aBackupThatIsAheadOfTheCatalogIsKeptAndReportedAndStopsNoOther() throws IOException {
        Path backups = dir.resolve("backups");
        try (LocalCluster cluster = cluster("original").backupDir(backups).start()) {
            BackedUpTable table = new BackedUpTable(cluster, dir, "t.t").create();
            awaitBackup(cluster, backups);
            String ahead = cluster.node(0).config().cluster() + ".900000000000000.v999.backup";
            Files.createFile(backups.resolve(ahead));

            await().atMost(PATIENCE).until(() -> table.metric("fedcat_backups_failing") == 1);
            double before = table.metric("fedcat_backup_version");
            table.ingest(0, 1);
            await().atMost(PATIENCE).until(() -> table.metric("fedcat_backup_version") > before);
            Run.of("backup show", backups).assertFailed(ExitCode.FAILED, "went back");

            Files.delete(backups.resolve(ahead + ".forgotten"));
            await().atMost(PATIENCE).until(() -> table.metric("fedcat_backups_failing") == 0);
        }
    }

    @Test
    void anEarlierClientCanNeitherCheckNorDiscardARestoredTable() throws IOException {
        Path backup = dir.resolve("backup");
        try (LocalCluster original = cluster("original").start()) {
            new BackedUpTable(original, dir, "t.t")
                    .create()
                    .run("backup create " + backup)
                    .text();
        }
        try (LocalCluster restored = cluster("restored")
                .retention(Duration.ofHours(1))
                .restoring(backup)
                .start()) {
            HttpURLConnection restores = (HttpURLConnection)
                    restored.node(0).url().resolve("/v1/restores").toURL().openConnection();
            restores.setRequestProperty("Fedcat-Level", "11");
            assertThat(restores.getResponseCode()).isEqualTo(404);
            assertThat(restores.getErrorStream()).asString(UTF_8).contains("Upgrade this client");

            BackedUpTable table = new BackedUpTable(restored, dir, "t.t");
            table.run("backup check").text();
            table.run("backup create " + dir.resolve("next")).text();
            assertRefusedToAnEarlierClient(restored.node(0), "retention");
        }
    }

    @Test
    void norCanItDiscardWhatASalvageHasKept() throws IOException {
        try (LocalCluster cluster = cluster("salvaged").start()) {
            BackedUpTable table = new BackedUpTable(cluster, dir, "t.t").create();
            table.ingest(0, 1);
            table.move("log", "files");
            try (Stream<Path> files = Files.walk(dir)) {
                Files.delete(files.filter(file -> file.toString().endsWith(".parquet"))
                        .findAny()
                        .orElseThrow());
            }
            table.run("salvage TABLE --accept-loss").text();

            assertRefusedToAnEarlierClient(cluster.node(0), "retention");
        }
    }

    @Test
    void aSecuredVoterRecordsItsBackupsThroughTheLeader() throws IOException {
        Path backups = dir.resolve("backups");
        try (LocalCluster cluster =
                cluster("original").nodes(3).secured().backupDir(backups).start()) {
            // A file gets its name only once the catalog has heard that a backup has begun.
            awaitBackup(cluster, backups);
        }
    }

    @Test
    void theBackupsOfAnEmptiedVoterInAnEmptyDirectoryCountOnlyOnceItIsConfirmed() throws IOException {
        Path backups = dir.resolve("backups");
        try (LocalCluster cluster =
                cluster("original").nodes(3).backupDir(backups).start()) {
            BackedUpTable table = new BackedUpTable(cluster, dir, "t.t").create();
            awaitBackup(cluster, backups);
            await().atMost(PATIENCE)
                    .until(() -> cluster.nodes().stream()
                            .allMatch(node -> Files.exists(node.dataDir().resolve("backup-dir"))));
            cluster.nodes().forEach(LocalNode::kill);
            cluster.node(0).wipe();
            Files.move(backups, dir.resolve("away"));
            cluster.start();
            double protectedVersion = table.metric("fedcat_version");

            table.ingest(0, 1);
            awaitBackup(cluster, backups);
            table.ingest(1, 2);
            awaitBackup(cluster, backups);

            assertThat(table.metric("fedcat_backup_version")).isLessThanOrEqualTo(protectedVersion);
            await().atMost(PATIENCE)
                    .until(() -> Files.readString(cluster.node(0).logFile()).contains("Collection is paused"));
            assertThat(table.metric("fedcat_backups_failing")).isEqualTo(1);

            Files.delete(backups.resolve(cluster.node(0).config().cluster() + ".unconfirmed"));
            await().atMost(PATIENCE).until(() -> table.metric("fedcat_backup_version") > protectedVersion);
            await().atMost(PATIENCE).until(() -> table.metric("fedcat_backups_failing") == 0);
        }
    }

    private BackedUpTable withRowsInTheRowStore(LocalCluster cluster) {
        BackedUpTable table = new BackedUpTable(cluster, dir, "t.t").create();
        table.ingest(0, 3);
        table.move("log", "rows");
        return table;
    }

    private ClusterBuilder cluster(String name) {
        return LocalCluster.in(dir.resolve(name)).nodes(1).heap("256m").retention(Duration.ofSeconds(1));
    }

    private static void awaitBackup(LocalCluster cluster, Path backups) {
        try (FedcatClient client = cluster.connect()) {
            long version = client.clock().join().version();
            await().atMost(PATIENCE).until(() -> {
                Run shown = Run.of("backup show --json", backups);
                return shown.exitCode() == 0 && shown.json().get("version").asLong() >= version;
            });
        }
    }

    private static List<Path> filesIn(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.toString().endsWith(".backup"))
                    .sorted()
                    .toList();
        }
    }

    /** It names no level, as the clients of the release before do not. */
    private static void assertRefusedToAnEarlierClient(LocalNode node, String route) throws IOException {
        HttpURLConnection call = (HttpURLConnection)
                node.url().resolve("/v1/tables/t.t/" + route).toURL().openConnection();
        assertThat(call.getResponseCode()).isNotEqualTo(200);
        assertThat(call.getErrorStream()).asString(UTF_8).contains("Upgrade this client");
    }
}
