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

class SecuredTortureLongIT {
    @Test
    void thePromisesHoldOverTlsAndWithAnAccessKey(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
            throws IOException {
        Path file = dir.resolve("report.json");

        new CommandLine(new TortureCommand())
                .execute(
                        "--secured",
                        "--seconds",
                        "40",
                        "--seed",
                        "2",
                        "--dir",
                        dir.toString(),
                        "--report",
                        file.toString());

        Report report = Json.read(Files.readAllBytes(file), Report.class);
        assertThat(report.brokenPromises()).as("the run in %s", dir).isEmpty();
        assertThat(report.faults()).isPositive();
        assertThat(report.work()).containsKeys("saved HandOff", "rows scanned");
    }
}
