package io.fedcat.harness.peers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fedcat.harness.bench.BenchCommand;
import io.fedcat.harness.bench.subject.Programs;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Each peer, on one node, gives the cuts that the generator's record expects. */
@Timeout(300)
class PeersIT {
    @TempDir
    Path dir = Path.of("");

    @ParameterizedTest
    @ValueSource(strings = {"ceiling", "zookeeper", "etcd"})
    void servesWhatWasWritten(String system) throws IOException {
        assumeTrue(!system.equals("etcd") || Programs.find("etcd").isPresent(), "etcd is not installed");
        Path workload = Files.writeString(dir.resolve("workload.json"), """
                {"warmup_s": 0, "duration_s": 3, "tables": [{"count": 2, "partitions": 8}],
                 "readers": {"clients": 4, "cuts_per_s": 100}, "movers": {"every_s": 1},
                 "schema_changes": {"per_s": 3, "ops": ["add", "drop"]}}""");
        Path reportFile = dir.resolve("report.json");
        StringWriter out = new StringWriter();
        PrintWriter writer = new PrintWriter(out, true);

        int exit = new CommandLine(new BenchCommand())
                .setOut(writer)
                .setErr(writer)
                .execute(
                        workload.toString(),
                        "--system=" + system,
                        "--nodes=1",
                        "--node-cores=0",
                        "--dir=" + dir.resolve("nodes"),
                        "--report=" + reportFile);

        assertThat(exit).as("%s", out).isZero();
        JsonNode report = new ObjectMapper().readTree(reportFile.toFile());
        assertThat(report.at("/version").asText()).doesNotContain("unknown");
        assertThat(report.at("/cuts/obtained").asInt()).isPositive();
        assertThat(report.at("/commits/saved").asInt()).isPositive();
    }
}
