package io.fedcat.harness.queries;

import io.fedcat.harness.queries.scans.S3Benchmark;
import io.fedcat.harness.queries.scans.ScansBenchmark;
import picocli.CommandLine.Command;

/** {@code fedcat bench-queries}. Each subcommand is a {@link Benchmark}. */
@Command(
        name = "bench-queries",
        description = "Time queries of a table whose writers keep running, and check every answer.",
        synopsisSubcommandLabel = "BENCHMARK",
        subcommands = {ScansBenchmark.class, S3Benchmark.class})
public final class BenchQueriesCommand {}
