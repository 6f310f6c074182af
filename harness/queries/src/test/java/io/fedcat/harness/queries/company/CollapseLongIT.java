package io.fedcat.harness.queries.company;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.queries.Report;
import io.fedcat.harness.queries.command.BenchQueriesCommand;
import io.fedcat.model.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class CollapseLongIT {
    /** The run would take a day if it were not cut short. */
    private static final String WORKLOAD = """
            {"seconds": 86400, "patience_seconds": 1, "nodes": 1,
             "groups": [{"name": "live", "count": 4, "events_per_s": 4, "polled_every_s": 4, "polled_by": "front"}]}""";

    /** Its pools do nothing, and its front listens but never answers. */
    private static final String LAUNCHER = """
            #!/bin/sh
            [ "$1" != workers ] || exec sleep 600
            [ "$1" != iceberg-rest ] || exec '%s' "$(dirname "$0")/Mute.java" "$3"
            exec '%s' "$@"
            """;

    private static final String MUTE = """
            class Mute {
                public static void main(String[] port) throws Exception {
                    try (var socket = new java.net.ServerSocket(Integer.parseInt(port[0]), 1000, java.net.InetAddress.getLoopbackAddress())) {
                        Thread.sleep(600_000);
                    }
                }
            }""";

    @Test
    @Timeout(600)
    void poolsThatPublishNothingAndAFrontThatAnswersNothingAreReported(@TempDir Path dir) throws IOException {
        Path file = dir.resolve("report.json");
        Files.writeString(dir.resolve("Mute.java"), MUTE);
        Path launcher = Files.writeString(
                dir.resolve("fedcat"),
                LAUNCHER.formatted(
                        Path.of(System.getProperty("java.home"), "bin", "java"),
                        Path.of("../../bin/fedcat").toAbsolutePath()));
        assertThat(launcher.toFile().setExecutable(true)).isTrue();

        int exitCode = new CommandLine(new BenchQueriesCommand())
                .execute(
                        "company",
                        Files.writeString(dir.resolve("workload.json"), WORKLOAD)
                                .toString(),
                        "--fedcat=" + launcher,
                        "--dir=" + dir,
                        "--report=" + file);

        assertThat(exitCode).isZero();
        Report report = Json.read(Files.readAllBytes(file), Report.class);
        assertThat(report.failures().keySet())
                .anyMatch(why -> why.startsWith("after the first start"))
                .anyMatch(why -> why.startsWith("reading a whole table by front"));
        assertThat(report.amounts())
                .filteredOn(amount -> amount.name().equals("Most threads of one pool"))
                .singleElement()
                .matches(amount -> amount.target() != null && !amount.target().met());
    }
}
