package io.fedcat.harness.queries.command;

import io.fedcat.harness.queries.analysts.AnalystsBenchmark;
import io.fedcat.harness.queries.company.CompanyBenchmark;
import io.fedcat.harness.queries.live.FreshnessBenchmark;
import io.fedcat.harness.queries.live.LoadTableBenchmark;
import io.fedcat.harness.queries.live.PlanningBenchmark;
import io.fedcat.harness.queries.scans.S3Benchmark;
import io.fedcat.harness.queries.scans.ScansBenchmark;
import io.fedcat.harness.queries.tidewater.LogToFilesBenchmark;
import io.fedcat.harness.queries.tidewater.TidewaterBenchmark;
import io.fedcat.harness.queries.tidewater.UpsertsBenchmark;
import picocli.CommandLine.Command;

/** {@code fedcat bench-queries}. Each subcommand is a {@link io.fedcat.harness.queries.Benchmark}. */
@Command(
        name = "bench-queries",
        description = "Time queries of a table whose writers keep running, and check every answer.",
        synopsisSubcommandLabel = "BENCHMARK",
        subcommands = {
            TidewaterBenchmark.class,
            CompanyBenchmark.class,
            AnalystsBenchmark.class,
            UpsertsBenchmark.class,
            LogToFilesBenchmark.class,
            ScansBenchmark.class,
            S3Benchmark.class,
            PlanningBenchmark.class,
            LoadTableBenchmark.class,
            FreshnessBenchmark.class
        })
public final class BenchQueriesCommand {}
