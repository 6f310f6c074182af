package io.fedcat.harness.torture;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.torture.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class CacheTortureLongIT {
    @Test
    void noPromiseBreaksWhileRenderersFrontsAndCachedFilesFail(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
            throws IOException {
        Report report = Runs.clean(dir, "--scenario=cache", "--seconds=40", "--seed=1");

        assertThat(report.work()).containsKeys("scans compared through the cache", "scans compared through the front");
    }
}
