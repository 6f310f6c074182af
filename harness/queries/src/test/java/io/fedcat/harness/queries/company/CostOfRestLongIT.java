package io.fedcat.harness.queries.company;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.queries.Amount;
import io.fedcat.harness.queries.Report;
import io.fedcat.harness.queries.command.BenchQueriesCommand;
import io.fedcat.model.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Bounds what a pool spends on idle and quiet tables on Kafka and S3. It goes by counts, which a slow machine does not raise. */
class CostOfRestLongIT {
    private static final String WORKLOAD = """
            {"warm_up_seconds": 10, "seconds": 20, "nodes": 1, "probes_per_s": 0, "sweep_seconds": 1, "seed": 1,
             "groups": [{"name": "quiet", "count": 20, "most_per_s": 1, "least_per_s": 0.1, "formats": ["json", "avro", "protobuf"], "set_aside_share": 0.5},
                        {"name": "idle", "count": 500, "set_aside_share": 0.5}]}""";

    @Test
    void tablesAtRestHaveNoRequestThreadOrSocketOfTheirOwn(@TempDir Path dir) throws IOException {
        Path file = dir.resolve("report.json");

        int exitCode = new CommandLine(new BenchQueriesCommand())
                .execute(
                        "company",
                        Files.writeString(dir.resolve("workload.json"), WORKLOAD)
                                .toString(),
                        "--fedcat=../../bin/fedcat",
                        "--dir=" + dir,
                        "--report=" + file);

        assertThat(exitCode).isZero();
        Report report = Json.read(Files.readAllBytes(file), Report.class);
        assertThat(report.failures()).isEmpty();
        assertThat(amount(report, "Tables that were healthy").value()).isEqualTo(520);
        // Polling cost 28 dollars. In so short a time, one table's hand-off or weekly collection weighs that of hours.
        assertThat(amount(report, "A table of 'idle' costs").value()).isLessThan(0.5);
        assertThat(amount(report, "A table of 'quiet' costs").value()).isLessThan(10);
        assertThat(amount(report, "Most threads of one pool").value()).isLessThan(250);
        assertThat(amount(report, "Most sockets of one pool").value()).isLessThan(100);
        assertThat(amount(report, "Most descriptors of one pool").value()).isLessThan(600);
        assertThat(amount(report, "Topics that fedcat added").value()).isLessThanOrEqualTo(2);
    }

    private static Amount amount(Report report, String name) {
        return report.amounts().stream()
                .filter(amount -> amount.name().equals(name))
                .findAny()
                .orElseThrow();
    }
}
