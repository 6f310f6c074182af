package io.fedcat.harness.queries.tidewater;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.fedcat.harness.queries.Amount;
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

class HistoryLongIT {
    private static final String SMALL =
            "tidewater --fedcat ../../bin/fedcat --events 1000 --inserts 100 --corrections 5 --load-tables 2"
                    + " --probes 0.5 --queries 0.5 --leave 1 --retention 600 --warm-up 2 --seconds 20 --patience 180 --no-yardstick"
                    + " --history-files 20 --dead-rows 5 --attached --late-percent 5 --s3-tail";

    @Test
    void ownAndAttachedHistoryIsInEveryAnswer(@TempDir Path dir) throws IOException {
        Path file = dir.resolve("report.json");
        List<String> arguments = new ArrayList<>(List.of(SMALL.split(" ", -1)));
        arguments.addAll(List.of("--dir", dir.toString(), "--report", file.toString()));

        int exitCode = new CommandLine(new BenchQueriesCommand()).execute(arguments.toArray(String[]::new));

        assertThat(exitCode).isZero();
        Report report = Json.read(Files.readAllBytes(file), Report.class);
        assertThat(report.setup()).contains("with delays that have a tail", "20 files, of which 18 are attached");
        assertThat(report.amounts())
                .filteredOn(amount -> amount.unit().equals("s"))
                .extracting(Amount::name)
                .contains(
                        "A front's first right answer came after",
                        "A SQL server's first right answer came after",
                        "A cold count of all history took",
                        "A query of its file took");
        assertThat(new ObjectMapper().readTree(file.toFile()).get("headline").fieldNames())
                .toIterable()
                .contains("void", "load_table_p99_ms", "query_p99_ms", "s3_dollars_a_month", "untrimmed_seconds");
    }
}
