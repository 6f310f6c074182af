package io.fedcat.harness.torture;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.torture.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class SecuredTortureLongIT {
    @Test
    void thePromisesHoldOverTlsAndWithAnAccessKey(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
            throws IOException {
        Report report = Runs.clean(dir, "--secured", "--seconds", "40", "--seed", "2");

        assertThat(report.faults()).isPositive();
        assertThat(report.work()).containsKeys("saved HandOff", "rows scanned");
    }
}
