package io.fedcat.harness.queries.analysts;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.fedcat.harness.queries.Amount;
import io.fedcat.harness.queries.Report;
import io.fedcat.harness.queries.command.BenchQueriesCommand;
import io.fedcat.model.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class AnalystsLongIT {
    @Test
    void onlyThePlantedAnswersAreWrongAndEveryTargetIsMeasured(@TempDir Path dir) throws IOException {
        Path file = dir.resolve("report.json");
        String line = "analysts --identities=10 --clients=2 --namespaces=2 --at-own-tables=1 --rows=1000 --events=50"
                + " --warm-up=10 --seconds=5 --storm=5 --fedcat=../../bin/fedcat --plant-wrong-answers";

        int exitCode = new CommandLine(new BenchQueriesCommand())
                .execute(Stream.concat(Stream.of(line.split(" ", -1)), Stream.of("--dir=" + dir, "--report=" + file))
                        .toArray(String[]::new));

        assertThat(exitCode).isEqualTo(1);
        Report report = Json.read(Files.readAllBytes(file), Report.class);
        assertThat(report.wrong()).isNotEmpty().allMatch(wrong -> wrong.contains(" area0.orders"));
        assertThat(report.checked()).isGreaterThan(report.wrong().size());
        assertThat(new ObjectMapper().readTree(file.toFile()).get("headline").fieldNames())
                .toIterable()
                .contains("wrong_answers", "failed", "void", "query_p99_ms");
        assertThat(report.figures())
                .filteredOn(figure -> figure.target() != null)
                .hasSize(3);
        assertThat(report.amounts()).extracting(Amount::name).contains("Most memory of a server, with its runners");
    }
}
