package io.fedcat.harness.queries.tidewater;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.queries.Amount;
import io.fedcat.harness.queries.Figure;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class TidewaterLongIT {
    private static final String SMALL =
            "tidewater --fedcat ../../bin/fedcat --events 1000 --inserts 100 --corrections 5"
                    + " --load-tables 2 --probes 0.5 --leave 1 --retention 600 --warm-up 5 --seconds 45 ";

    @Test
    void aKeyedTableAnswersRightlyBeforeAndAfterItsPoolIsKilled(@TempDir Path dir) {
        String small =
                "upserts --fedcat ../../bin/fedcat --keys 16000 --upserts 2000 --warm-up 1 --seconds 3 --dir " + dir;
        assertThat(new CommandLine(new BenchQueriesCommand()).execute(small.split(" ", -1)))
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "--s3-delays --bursts --fault kill-pool",
                "--no-s3-delays --route rows --format avro --extra-columns 3 --clients 1"
            })
    void everyAnswerIsRightAndEveryKindOfWorkIsMeasured(String options, @TempDir Path dir) throws IOException {
        Path file = dir.resolve("report.json");
        List<String> arguments = new ArrayList<>(List.of((SMALL + options).split(" ", -1)));
        arguments.addAll(List.of("--dir", dir.toString(), "--report", file.toString()));

        int exitCode = new CommandLine(new BenchQueriesCommand()).execute(arguments.toArray(String[]::new));

        assertThat(exitCode).isZero();
        Report report = Json.read(Files.readAllBytes(file), Report.class);
        assertThat(report.wrong()).isEmpty();
        assertThat(report.figures())
                .extracting(Figure::name)
                .contains(
                        FrontLoad.LOAD_TABLE,
                        Analysts.FRESHNESS,
                        StockEngine.PLAN,
                        Trims.UNTRIMMED,
                        Question.Kind.GROUPS.title,
                        Question.Kind.KEY.title + PlainDuckDb.SUFFIX);
        assertThat(report.amounts())
                .extracting(Amount::name)
                .contains("Processor time of pool", "Processor time of Kafka");
    }
}
