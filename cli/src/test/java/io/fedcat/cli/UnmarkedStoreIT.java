package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A table that is created without a check has no markers in its stores, like one of an earlier release. */
class UnmarkedStoreIT {
    @Test
    void afterABackupCheckItTakesNoFirstRowsInAnEmptyMountPoint(@TempDir Path dir) throws IOException {
        Path backup = dir.resolve("backup");
        Path files = Files.createDirectory(dir.resolve("files"));
        try (LocalCluster cluster =
                LocalCluster.in(dir.resolve("cluster")).nodes(1).inMemory().start()) {
            String fedcat = "--catalog " + cluster.catalogUrl() + " ";
            Path definition = Files.writeString(dir.resolve("table.yaml"), """
                    table: t.events
                    columns: [{name: id, type: long, key: true}]
                    sources:
                      - {name: log, kind: log, lanes: 1, location: "%s"}
                      - {name: files, kind: files, location: "%s"}
                    """.formatted(dir.resolve("log"), files));
            Run.of(fedcat + "table create --no-check -f", definition).text();
            Run.of(fedcat + "ingest t.events", Files.writeString(dir.resolve("rows.csv"), "id\n1\n"))
                    .text();
            Run.of(fedcat + "backup create --pin 1h", backup).text();
        }
        assertThat(files).isEmptyDirectory();

        Path restored = dir.resolve("restored");
        try {
            Run.of("cluster up --nodes 1 --dir", restored, "--restore", backup).text();
            String fedcat = "--catalog " + LocalCluster.open(restored).catalogUrl() + " ";
            Run.of(fedcat + "backup check").text();
            Files.move(files, dir.resolve("unmounted"));
            Files.createDirectory(files);

            Run.of(fedcat + "mover t.events --once --from log --to files --every 0s --leave 0s")
                    .assertFailed(ExitCode.FAILED, "mounted");
        } finally {
            Run.of("cluster down --dir", restored);
        }
    }
}
