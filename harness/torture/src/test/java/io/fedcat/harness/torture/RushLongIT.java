package io.fedcat.harness.torture;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class RushLongIT {
    @Test
    void thePromisesHoldWhileEveryNodeIsBusy(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        Report report = Runs.clean(
                dir,
                "--scenario=rush",
                "--faults=stutter-leader,depose-by-freezing,depose-by-cutting",
                "--seconds=10",
                "--seed=1");

        assertThat(report.checks())
                .containsKeys(Promise.CUTS_IN_ORDER.toString(), Promise.BACKUP_IS_ONE_VERSION.toString());
    }
}
