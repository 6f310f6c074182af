package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.ClusterBuilder;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.TableName;
import io.fedcat.server.backup.BackupDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the commands of a restored catalog know of the one that was backed up. */
@SuppressWarnings("NullAway.Init") // JUnit fills the directory.
class RestoredCatalogIT {
    @TempDir
    private Path dir;

    @Test
    void aLaterTableWithRelativeLocationsIsCreatedAgainWhereItsRowsAre() throws IOException {
        Path definition = Files.writeString(dir.resolve("t.yaml"), """
                table: t.t
                columns: [{name: id, type: long}]
                sources: [{name: log, kind: log, lanes: 1, location: t/log}, {name: files, kind: files, location: t/files}]
                """);
        String create = "table create -f " + definition + " --store-dir ";
        try (LocalCluster original = cluster("original").start()) {
            BackedUpTable table = new BackedUpTable(original, dir, "t.t");
            table.run("backup create " + dir.resolve("backup")).text();
            table.run(create + dir.resolve("old")).text();
            table.run("load TABLE " + Files.writeString(dir.resolve("rows.csv"), "id\n1\n"))
                    .text();
        }
        try (LocalCluster restored =
                cluster("restored").restoring(dir.resolve("backup")).start()) {
            BackedUpTable table = new BackedUpTable(restored, dir, "t.t");
            Files.writeString(
                    Files.createDirectory(dir.resolve("new")).resolve("fedcat-before-restore"),
                    dir.resolve("old") + "\n");
            table.run(create + dir.resolve("new")).text();

            assertThat(table.run("backup export TABLE --json " + dir.resolve("later"))
                            .json()
                            .get("missing")
                            .asInt())
                    .isOne();
        }
    }

    @ParameterizedTest
    @CsvSource({"log, old", "rows, new"})
    void aLaterTableBesideTheRestoredOnesIsNamedAndNotGuessed(String kind, String named) throws IOException {
        String definition =
                "{table: t.%1$s, columns: [{name: id, type: long}], sources: [{name: s, kind: %2$s, lanes: 1, location: %1$s/s}]}";
        Path earlier = Files.writeString(dir.resolve("earlier.yaml"), definition.formatted("earlier", kind));
        Path later = Files.writeString(dir.resolve("later.yaml"), definition.formatted("t", kind));
        String create = "table create -f %s --store-dir %s";
        try (LocalCluster original = cluster("original").start()) {
            BackedUpTable table = new BackedUpTable(original, dir, "t.t");
            table.run(create.formatted(earlier, dir.resolve("old"))).text();
            try (FedcatClient client = original.connect()) {
                for (int other = 0; other < 40; other++) {
                    CreateTable elsewhere = new CreateTable(
                            new TableName("t", "a" + other),
                            List.of(new ColumnSpec("id", ColumnType.of(ColumnType.Kind.LONG), false)),
                            List.of(SourceSpec.log("s", "/elsewhere/" + other, 1)));
                    client.submit(Commit.of("test", elsewhere)).join().orThrow();
                }
            }
            table.run("backup create " + dir.resolve("backup")).text();
            table.run(create.formatted(later, dir.resolve("old"))).text();
            table.run("ingest TABLE " + Files.writeString(dir.resolve("rows.csv"), "id\n1\n"))
                    .text();
        }
        try (LocalCluster restored =
                cluster("restored").restoring(dir.resolve("backup")).start()) {
            BackedUpTable table = new BackedUpTable(restored, dir, "t.t");

            table.run("table create -f", later)
                    .assertFailed(ExitCode.REFUSED, dir.resolve("old").toString());
            table.run(create.formatted(later, dir.resolve(named))).text();

            assertThat(table.run("table show TABLE --json").text())
                    .contains(dir.resolve(named + "/t/s").toString());
        }
    }

    @Test
    void laterSourcesAndALaterNamesakeOfADroppedTableAreFoundToo() throws IOException {
        String source = "{name: %1$s, kind: %1$s, location: %2$s/%1$s%3$s}";
        String definition = "{table: t.%s, columns: [{name: id, type: long}], sources: [%s]}";
        Path first =
                Files.writeString(dir.resolve("t.yaml"), definition.formatted("t", source.formatted("files", "t", "")));
        Path namesake =
                Files.writeString(dir.resolve("u.yaml"), definition.formatted("u", source.formatted("files", "u", "")));
        List<String> later = new ArrayList<>(List.of("table create -f " + namesake));
        for (String kind : List.of("log", "rows")) {
            later.add("table attach TABLE -f "
                    + Files.writeString(dir.resolve(kind + ".yaml"), source.formatted(kind, "t", ", lanes: 1")));
        }
        later.add("table attach t.u -f "
                + Files.writeString(dir.resolve("more.yaml"), source.formatted("rows", "u", ", lanes: 1")));
        String old = " --store-dir " + dir.resolve("old");
        Path rows = Files.writeString(dir.resolve("rows.csv"), "id\n1\n");
        try (LocalCluster original = cluster("original").start()) {
            BackedUpTable table = new BackedUpTable(original, dir, "t.t");
            table.run("table create -f " + first + old).text();
            table.run("table create -f " + namesake + old).text();
            table.run("table drop t.u").text();
            table.run("backup create " + dir.resolve("backup")).text();
            later.forEach(command -> table.run(command + old).text());
            table.run("ingest TABLE --source log " + rows).text();
            table.run("ingest TABLE --source rows " + rows).text();
            table.run("ingest t.u " + rows).text();
        }
        try (LocalCluster restored =
                cluster("restored").restoring(dir.resolve("backup")).start()) {
            BackedUpTable table = new BackedUpTable(restored, dir, "t.t");
            table.run("backup check").text();

            for (String command : later) {
                table.run(command)
                        .assertFailed(ExitCode.REFUSED, dir.resolve("old").toString());
                table.run(command + old).text();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyFailsItsCheckWhileTheCatalogThatWasBackedUpRunsThoughItIsIdle(boolean isTakenByAVoter)
            throws IOException {
        Path backup = dir.resolve("backup");
        try (LocalCluster original =
                (isTakenByAVoter ? cluster("original").backupDir(backup) : cluster("original")).start()) {
            BackedUpTable living = new BackedUpTable(original, dir, "t.t").create();
            if (isTakenByAVoter) {
                await().atMost(Duration.ofMinutes(1))
                        .ignoreExceptions()
                        .untilAsserted(() -> assertThat(
                                        living.run("backup show " + backup).text())
                                .contains("1 table"));
            } else {
                living.run("backup create " + backup).text();
            }
            try (LocalCluster restored = cluster("restored")
                    .restoring(
                            isTakenByAVoter
                                    ? Files.copy(new BackupDirectory(backup).newest(), dir.resolve("newest"))
                                    : backup)
                    .start()) {
                BackedUpTable copy = new BackedUpTable(restored, dir, "t.t");

                copy.run("backup check").assertFailed(ExitCode.FAILED, "quarantine");

                original.node(0).kill();
                copy.run("backup check").text();
            }
        }
    }

    @Test
    void aRelocationMustTakeTheRowsOfALostTableAlong() throws IOException {
        try (LocalCluster original = cluster("original").start()) {
            BackedUpTable table = new BackedUpTable(original, dir, "t.t");
            table.run("backup create " + dir.resolve("backup")).text();
            table.create()
                    .run("ingest TABLE --source rows " + Files.writeString(dir.resolve("rows.csv"), "id\n1\n"))
                    .text();
        }
        try (LocalCluster restored =
                cluster("restored").restoring(dir.resolve("backup")).start()) {
            BackedUpTable table = new BackedUpTable(restored, dir, "t.t").create();

            assertThat(table.run("table relocate TABLE rows " + Files.createDirectory(dir.resolve("empty")))
                            .err())
                    .contains("backup export");

            table.run("table relocate TABLE rows "
                            + Files.createSymbolicLink(dir.resolve("whole"), table.place("rows")))
                    .text();
            assertThat(table.run("backup export TABLE --json " + dir.resolve("later"))
                            .json()
                            .get("missing")
                            .asInt())
                    .isOne();
        }
    }

    @Test
    void aLogWhoseRecordsTheLostCatalogHadLetGoCanBeRelocated() throws IOException {
        try (LocalCluster original = cluster("original").start()) {
            BackedUpTable table = new BackedUpTable(original, dir, "t.t").create();
            table.run("ingest TABLE --source log", table.write("1.csv", "id\n1\n"))
                    .text();
            table.run("backup create --copy", dir.resolve("backup")).text();
            table.move("log", "files");
            table.run("ingest TABLE --source log", table.write("2.csv", "id\n2\n"))
                    .text();
            table.outwaitRetention();
            table.run("collector TABLE --once").text();
        }
        try (LocalCluster restored =
                cluster("restored").restoring(dir.resolve("backup")).start()) {
            BackedUpTable table = new BackedUpTable(restored, dir, "t.t");
            table.run("backup accept TABLE --yes").text();

            Path moved = Files.move(table.place("log"), table.place("moved"));
            table.run("table relocate TABLE --no-notice log", moved).text();
            table.run("table relocate TABLE log", Files.createSymbolicLink(table.place("link"), moved))
                    .text();

            assertThat(table.ids()).containsExactly("1");
        }
    }

    private ClusterBuilder cluster(String name) {
        return LocalCluster.in(dir.resolve(name)).nodes(1).retention(Duration.ofSeconds(1));
    }
}
