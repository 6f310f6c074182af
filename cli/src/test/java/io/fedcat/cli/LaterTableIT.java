package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.disk.Disk;
import io.fedcat.local.ClusterBuilder;
import io.fedcat.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table came after the backup, moved two records and inserted a row, and is created again after the restore. */
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class LaterTableIT {
    @TempDir
    private Path dir;

    private BackedUpTable table;

    @BeforeEach
    void createAfterABackup() {
        table = new BackedUpTable(catalog("lost").start(), dir, "t.t");
        table.run("backup create", dir.resolve("backup")).text();
        table.create()
                .run("ingest TABLE --source log", table.write("two.csv", "id\n1\n2\n"))
                .text();
        table.move("log", "files");
        table.run("sql", "INSERT INTO t.t VALUES (3, 3)").text();
    }

    @AfterEach
    void stop() {
        table.cluster().close();
    }

    @Test
    void aDiscardBeforeTheFirstCollectorAlsoEndsTheLostTablesHold() {
        restore();
        table.create();

        table.run("backup discard TABLE --yes --give-up 1").text();
        table.run("collector TABLE --once").text();

        assertThat(table.run("backup discard TABLE").text()).contains("Nothing is kept");
        table.run("publisher TABLE --once").text();
        assertThat(table.ids()).containsExactly("1", "2");
    }

    @Test
    void aDiscardFreesTheLostTablesFilesAtAFormerLocation() throws IOException {
        restore();
        table.create().run("table relocate TABLE files", copyOfTheFiles()).text();

        table.run("backup discard TABLE --yes --give-up 1").text();

        try (Stream<Path> left = Files.walk(dir.resolve("t.t"))) {
            assertThat(left).noneMatch(file -> file.toString().matches(".*[.](parquet|avro)"));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soItDoesAfterALostRelocationButNotOnAMereCopy(boolean wasRelocated) throws IOException {
        Path copy = copyOfTheFiles();
        if (wasRelocated) {
            table.run("table relocate TABLE files", copy).text();
        }
        restore();
        createAt(copy);

        table.run("backup discard TABLE --yes --give-up 1").text();

        try (Stream<Path> left = Files.walk(table.place("files"))) {
            assertThat(left.anyMatch(file -> file.toString().endsWith(".parquet")))
                    .isEqualTo(!wasRelocated);
        }
    }

    private void createAt(Path files) throws IOException {
        String definition = Files.readString(dir.resolve("table.yaml"))
                .replace(table.place("files").toString(), files.toString());
        table.run("table create -f", table.write("again.yaml", definition)).text();
    }

    @Test
    void itIsFoundRightAfterARelocation() throws IOException {
        Path copy = copyOfTheFiles();
        Disk.deleteTree(copy.resolve("fedcat-tables"));
        table.run("table relocate TABLE files", copy).text();
        restore();
        createAt(copy);

        assertThat(table.run("backup export TABLE --json", dir.resolve("later"))
                        .json()
                        .get("missing")
                        .asInt())
                .isOne();
    }

    private Path copyOfTheFiles() throws IOException {
        Path copy = table.place("copy");
        try (Stream<Path> files = Files.walk(table.place("files"))) {
            for (Path file : files.toList()) {
                Files.copy(file, copy.resolve(table.place("files").relativize(file)));
            }
        }
        return copy;
    }

    private void restore() {
        stop();
        table = table.in(catalog("restored").restoring(dir.resolve("backup")).start());
        table.run("backup release --yes").text();
    }

    private ClusterBuilder catalog(String name) {
        return LocalCluster.in(dir.resolve(name)).nodes(1);
    }
}
