package io.fedcat.harness.torture;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class ReplicasTortureLongIT {
    @Test
    void thePromisesHoldOfReadReplicas(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        Report report = Runs.clean(
                dir,
                "--replicas=2",
                "--faults=kill-replicas,freeze-replicas,replicas-with-minority,replica-left-behind,kill",
                "--seconds=20",
                "--seed=1");

        assertThat(report.checks()).containsKeys(Promise.REPLICA_SERVES.toString(), Promise.REPLICAS_LISTED.toString());
    }
}
