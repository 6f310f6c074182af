package io.fedcat.harness.torture;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.torture.report.Report;
import io.fedcat.model.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import picocli.CommandLine;

/** Runs of the command, for tests. */
final class Runs {
    private Runs() {}

    /** Fails unless the run breaks no promise. */
    static Report clean(Path dir, String... options) throws IOException {
        Path file = dir.resolve("report.json");
        new CommandLine(new TortureCommand())
                .execute(Stream.concat(Stream.of(options), Stream.of("--dir=" + dir, "--report=" + file))
                        .toArray(String[]::new));
        Report report = Json.read(Files.readAllBytes(file), Report.class);
        assertThat(report.brokenPromises()).as("the run in %s", dir).isEmpty();
        return report;
    }
}
