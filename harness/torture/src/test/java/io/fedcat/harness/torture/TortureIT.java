package io.fedcat.harness.torture;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.torture.report.Report;
import io.fedcat.model.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** One short run. The README has the longer scenarios. */
class TortureIT {
    @Test
    void aShortRunBreaksNoPromiseAndItsHistoryCanBeCheckedAgain(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
            throws IOException {
        Path first = dir.resolve("first.json");
        Path second = dir.resolve("second.json");

        int exit = torture("--seconds", "30", "--seed", "1", "--dir", dir.toString(), "--report", first.toString());

        Report report = Json.read(Files.readAllBytes(first), Report.class);
        assertThat(report.brokenPromises()).as("the run in %s", dir).isEmpty();
        assertThat(exit).isZero();
        assertThat(report.faults()).isPositive();
        assertThat(report.work()).containsKeys("saved HandOff", "saved Correct", "saved Alter", "refused claim_ended");
        assertThat(report.work().get("rows scanned")).isPositive();

        assertThat(torture("--recheck", report.history(), "--report", second.toString()))
                .isZero();
        assertThat(second).hasSameTextualContentAs(first);
    }

    private static int torture(String... arguments) {
        return new CommandLine(new TortureCommand()).execute(arguments);
    }
}
