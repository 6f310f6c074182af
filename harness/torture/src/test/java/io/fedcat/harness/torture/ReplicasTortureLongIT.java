package io.fedcat.harness.torture;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.report.Report;
import io.fedcat.model.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ReplicasTortureLongIT {
    @Test
    void thePromisesHoldOfReadReplicas(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        Path file = dir.resolve("report.json");

        new CommandLine(new TortureCommand())
                .execute(
                        "--replicas=2",
                        "--faults=kill-replicas,freeze-replicas,replicas-with-minority,replica-left-behind,kill",
                        "--seconds=20",
                        "--seed=1",
                        "--dir=" + dir,
                        "--report=" + file);

        Report report = Json.read(Files.readAllBytes(file), Report.class);
        assertThat(report.brokenPromises()).as("the run in %s", dir).isEmpty();
        assertThat(report.checks()).containsKeys(Promise.REPLICA_SERVES.toString(), Promise.REPLICAS_LISTED.toString());
    }
}
