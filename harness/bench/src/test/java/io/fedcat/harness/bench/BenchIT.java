package io.fedcat.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Whole runs on real processes. They are far too short and crowded to say anything about speed. */
@Timeout(300)
class BenchIT {
    private final StringWriter out = new StringWriter();

    @TempDir
    Path dir = Path.of("");

    @Test
    void aWorkloadWithEveryKeyRunsFromTwoGeneratorsWithNoWrongAnswer() throws IOException {
        int exit = bench(Path.of("src/test/resources/every-key.json"), "--generators", "2");

        assertThat(exit).as("%s", out).isZero();
        JsonNode report = report();
        // 8 s at 200 a second, and four bursts that add 40 each.
        assertThat(report.at("/cuts/offered").asInt()).isBetween(1600, 1920);
        assertThat(report.at("/cuts_checked").asInt())
                .isGreaterThan(report.at("/cuts/obtained").asInt());
        assertThat(report.at("/faults").findValues("cut_gap_ms")).hasSize(3);
        assertThat(report.at("/events/slow_cuts_obtained").asInt()).isPositive();
        assertThat(report.at("/seconds")).hasSize(8);
        assertThat(List.of(
                        "/wrong_answers",
                        "/cuts/per_s",
                        "/cuts/failed",
                        "/cuts/p99_ms",
                        "/cuts/p999_ms",
                        "/commits/per_s",
                        "/commits/p99_ms",
                        "/publish_lag_p99_ms",
                        "/handoff_lag_p99_ms",
                        "/generator_late_p99_ms",
                        "/faults/0/commit_gap_ms",
                        "/faults/0/longest_cut_wait_ms"))
                .allMatch(key -> report.at(key).isNumber());
        assertThat(report.at("/elections").asInt()).isPositive();
        assertThat(report.at("/traffic/cut_requests_per_s").asDouble()).isPositive();
        assertThat(report.at("/traffic/write_requests_per_s").asDouble()).isPositive();
        assertThat(dir.resolve("report.html")).content().contains("kill leader");
        assertThat(out.toString().strip()).endsWith("0 wrong answers");
    }

    @Test
    void thinReadersOfBusyAndIdleTablesGetEveryCutThroughAKill() throws IOException {
        Path workload = Files.writeString(dir.resolve("workload.json"), """
                {"warmup_s": 0, "duration_s": 5, "readers": {"clients": 40, "cuts_per_s": 400, "hold": {"fraction": 0.02, "for_s": 1}},
                 "tables": [{"count": 2, "partitions": 8},
                            {"count": 200, "partitions": 2, "publishers": {"every_ms": 0}, "movers": {"per_table": 0}}],
                 "schema_changes": {"per_s": 5}, "faults": [{"at_s": 2, "do": "kill", "target": "follower", "for_s": 1}]}""");

        int exit = bench(workload, "--thin-readers", "--generators", "2");

        assertThat(exit).as("%s", out).isZero();
        JsonNode report = report();
        assertThat(report.at("/cuts/failed").asInt()).isZero();
        assertThat(report.at("/cuts_by_kind/thin/obtained").asInt())
                .isGreaterThan(report.at("/cuts/offered").asInt() / 2);
        assertThat(report.at("/cuts_checked").asInt())
                .isGreaterThan(report.at("/cuts/obtained").asInt());
    }

    @Test
    void aWrongCutOfAnIdleTableIsCaught() throws IOException {
        Path workload = Files.writeString(dir.resolve("workload.json"), """
                {"warmup_s": 0, "duration_s": 2, "readers": {"clients": 2, "cuts_per_s": 100},
                 "tables": [{"count": 2}], "publishers": {"every_ms": 0}, "movers": {"per_table": 0},
                 "correctors": {"per_s": 0}, "schema_changes": {"per_s": 0}}""");

        int exit = bench(workload, "--system", "liar", "--nodes", "1");

        assertThat(exit).as("%s", out).isOne();
        assertThat(report().get("wrong_answer_examples").toString()).contains("is not the idle table");
    }

    /** The second generator writes no table, so its lies can be caught only by way of the first. */
    @Test
    void aStaleCutAndAWrongBoundAreCaughtInEachGenerator() throws IOException {
        Path workload = Files.writeString(dir.resolve("workload.json"), """
                {"warmup_s": 0, "duration_s": 6, "readers": {"clients": 2, "cuts_per_s": 100}}""");

        int exit = bench(workload, "--system", "liar", "--nodes", "1", "--generators", "2");

        assertThat(exit).as("%s", out).isOne();
        List<String> found = report().get("wrong_answer_examples")
                .valueStream()
                .map(JsonNode::asText)
                .toList();
        assertThat(found).filteredOn(example -> example.contains("is stale")).hasSize(2);
        assertThat(found)
                .filteredOn(example -> example.contains("is not what the commits"))
                .hasSize(2);
    }

    /** A commit of corrections takes 1.5 s. Those that fall due meanwhile wait for it, and then for their own batch. */
    @Test
    void aQueueOfCorrectionsIsTimedAndAStarvedWriteIsReported() throws IOException {
        Path workload = Files.writeString(dir.resolve("workload.json"), """
                {"warmup_s": 0, "duration_s": 4, "readers": {"clients": 1, "cuts_per_s": 10},
                 "movers": {"per_table": 0}, "schema_changes": {"per_s": 5}}""");

        int exit = bench(workload, "--system", "starver", "--nodes", "1");

        assertThat(exit).as("%s", out).isOne();
        JsonNode report = report();
        assertThat(report.at("/commits/by_kind/0/kind").asText()).isEqualTo("correct");
        assertThat(report.at("/commits/by_kind/0/p99_ms").asDouble()).isGreaterThan(2000);
        assertThat(report.at("/background/by_kind").valueStream())
                .filteredOn(kind -> kind.get("kind").asText().equals("correct_in_batch"))
                .singleElement()
                .satisfies(kind -> assertThat(kind.get("max_ms").asDouble()).isGreaterThan(2000));
        assertThat(report.at("/sustained/longest_wait_ms").asDouble()).isInfinite();
        assertThat(report.at("/troubles").toString()).contains("never got an outcome");
        assertThat(out.toString().strip()).endsWith("commits stalled, 0 wrong answers");
    }

    private int bench(Path workload, String... options) {
        List<String> arguments = new ArrayList<>(List.of(
                workload.toString(),
                "--node-cores=0",
                "--dir=" + dir.resolve("nodes"),
                "--report=" + dir.resolve("report.json")));
        arguments.addAll(List.of(options));
        PrintWriter writer = new PrintWriter(out, true);
        return new CommandLine(new BenchCommand())
                .setOut(writer)
                .setErr(writer)
                .execute(arguments.toArray(String[]::new));
    }

    private JsonNode report() throws IOException {
        return new ObjectMapper().readTree(dir.resolve("report.json").toFile());
    }
}
