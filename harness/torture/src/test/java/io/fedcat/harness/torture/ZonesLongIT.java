package io.fedcat.harness.torture;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class ZonesLongIT {
    @Test
    void theOtherZonesServeTheClientsOfOneThatIsLost(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
            throws IOException {
        Report report = Runs.clean(dir, "--zones=3", "--replicas=2", "--faults=freeze-zone", "--seconds=1", "--seed=1");

        assertThat(report.checks()).containsKeys(Promise.CLIENT_MOVES.toString(), Promise.REPLICA_SERVES.toString());
    }
}
