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

/** One short run on Kafka and PostgreSQL, with only the faults that reach them. */
class RealStoresLongIT {
    @Test
    void crashesOfTheBrokerAndTheDatabaseBreakNoPromise(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
            throws IOException {
        Path file = dir.resolve("report.json");

        int exit = new CommandLine(new TortureCommand())
                .execute(
                        "--stores=real",
                        "--faults=restart-broker,restart-database,freeze-worker",
                        "--seconds=25",
                        "--seed=1",
                        "--dir=" + dir,
                        "--report=" + file);

        Report report = Json.read(Files.readAllBytes(file), Report.class);
        assertThat(report.brokenPromises()).as("the run in %s", dir).isEmpty();
        assertThat(exit).isZero();
        assertThat(file).content().contains("restart-broker", "restart-database");
        assertThat(report.work()).containsKeys("saved HandOff", "saved Correct");
        assertThat(report.work().get("rows scanned")).isPositive();
    }
}
