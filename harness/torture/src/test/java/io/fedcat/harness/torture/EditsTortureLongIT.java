package io.fedcat.harness.torture;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.torture.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class EditsTortureLongIT {
    @Test
    void anEditedAndAKeyedTableEqualTheirDictionariesWhileNodesAndWorkersFail(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        Report report = Runs.clean(dir, "--scenario=edits", "--seconds=20", "--seed=1");

        assertThat(report.work())
                .containsKeys(
                        "scans of edited compared through the cache",
                        "scans of edited compared through the front",
                        "scans of keyed compared through the cache",
                        "scans of keyed compared through the front",
                        "runs of changes compared in edited",
                        "runs of changes compared in keyed");
    }
}
