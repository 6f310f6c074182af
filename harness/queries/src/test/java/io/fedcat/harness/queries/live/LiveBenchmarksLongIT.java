package io.fedcat.harness.queries.live;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.queries.Report;
import io.fedcat.harness.queries.command.BenchQueriesCommand;
import io.fedcat.model.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class LiveBenchmarksLongIT {
    /** The second run lasts until the front has merged files and rows have been handed off. */
    @ParameterizedTest
    @CsvSource({
        "planning --files 3000 --rate 10 --events 500 --warm-up 1 --seconds 6, 71",
        "load-table --rate 10 --events 500 --leave 0 --warm-up 1 --seconds 44, 450"
    })
    void everyAnswerIsRight(String options, int answers, @TempDir Path dir) throws IOException {
        Path file = dir.resolve("report.json");
        List<String> arguments = new ArrayList<>(List.of(options.split(" ")));
        arguments.addAll(List.of("--dir", dir.toString(), "--report", file.toString()));

        int exitCode = new CommandLine(new BenchQueriesCommand()).execute(arguments.toArray(String[]::new));

        Report report = Json.read(Files.readAllBytes(file), Report.class);
        assertThat(report.wrong()).isEmpty();
        assertThat(report.checked()).isEqualTo(answers);
        assertThat(exitCode).isZero();
    }
}
