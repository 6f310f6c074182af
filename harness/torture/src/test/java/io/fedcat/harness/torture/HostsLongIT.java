package io.fedcat.harness.torture;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class HostsLongIT {
    @Test
    void noPromiseBreaksWhileVotersChangeHosts(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        Report report = Runs.clean(dir, "--faults=change-host,former-host-decides", "--seconds=25", "--seed=1");

        assertThat(report.checks()).containsKey(Promise.MAJORITY_SERVES.toString());
    }
}
