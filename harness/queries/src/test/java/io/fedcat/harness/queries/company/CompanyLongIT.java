package io.fedcat.harness.queries.company;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.fedcat.harness.queries.Amount;
import io.fedcat.harness.queries.Figure;
import io.fedcat.harness.queries.Report;
import io.fedcat.harness.queries.command.BenchQueriesCommand;
import io.fedcat.model.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class CompanyLongIT {
    @Test
    void onlyThePlantedAnswersAreWrongAndEveryTargetIsMeasured(@TempDir Path dir) throws IOException {
        Path file = dir.resolve("report.json");

        int exitCode = new CommandLine(new BenchQueriesCommand())
                .execute(
                        "company",
                        "src/test/resources/company-tiny.json",
                        "--fedcat=../../bin/fedcat",
                        "--plant-wrong-answers",
                        "--dir=" + dir,
                        "--report=" + file);

        assertThat(exitCode).isEqualTo(1);
        Report report = Json.read(Files.readAllBytes(file), Report.class);
        assertThat(report.wrong()).isNotEmpty().allMatch(wrong -> wrong.contains("FROM team0.busy_0 "));
        assertThat(report.checked()).isGreaterThan(report.wrong().size() + 20);
        assertThat(new ObjectMapper().readTree(file.toFile()).get("headline").fieldNames())
                .toIterable()
                .contains(
                        "wrong_answers",
                        "failed",
                        "void",
                        "freshness_p99_ms",
                        "load_table_p99_ms",
                        "query_p99_ms",
                        "pool_cores",
                        "s3_dollars_a_month");
        assertThat(report.figures())
                .extracting(Figure::name)
                .contains(Probes.Kind.BUSY.title, Probes.Kind.KEYED.title, Probes.Kind.IDLE.title);
        assertThat(report.amounts())
                .extracting(Amount::name)
                .contains(
                        "Cores of pool",
                        "A table of 'idle' costs",
                        "Topics that fedcat added",
                        "Most sockets of one front")
                .anyMatch(name -> name.contains("after a pool was killed"));
    }
}
