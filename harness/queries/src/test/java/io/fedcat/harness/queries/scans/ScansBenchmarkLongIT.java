package io.fedcat.harness.queries.scans;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.queries.Report;
import io.fedcat.harness.queries.command.BenchQueriesCommand;
import io.fedcat.model.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ScansBenchmarkLongIT {
    @Test
    void everyAnswerIsRightWithAndWithoutTheCache(@TempDir Path dir) throws IOException {
        Path file = dir.resolve("report.json");
        String options =
                "scans --stores LOCAL --file-rows 3000 --recent-rows 1000 --partitions 4 --events-per-second 100"
                        + " --threads 2 --repeats 1 --repeats-without-cache 1";
        List<String> arguments = new ArrayList<>(List.of(options.split(" ")));
        arguments.addAll(List.of("--dir", dir.toString(), "--report", file.toString()));

        int exitCode = new CommandLine(new BenchQueriesCommand()).execute(arguments.toArray(String[]::new));

        Report report = Json.read(Files.readAllBytes(file), Report.class);
        assertThat(report.wrong()).isEmpty();
        assertThat(report.checked()).isEqualTo(56);
        assertThat(exitCode).isZero();
    }
}
