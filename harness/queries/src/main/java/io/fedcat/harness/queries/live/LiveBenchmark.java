package io.fedcat.harness.queries.live;

import io.fedcat.harness.queries.Benchmark;
import io.fedcat.harness.queries.Figure;
import io.fedcat.harness.queries.Report;
import io.fedcat.harness.queries.Testbed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import picocli.CommandLine.Option;

/** What the benchmarks of a {@link LiveTable} share. */
abstract class LiveBenchmark extends Benchmark {
    private static final int MAX_FAULTS_SHOWN = 20;

    @Option(names = "--seconds", paramLabel = "N", description = "How long to measure. Default: 180.")
    int seconds = 180;

    @Option(
            names = "--retention",
            paramLabel = "SECONDS",
            description = "The catalog's retention. A shorter one needs less disk. Default: 600.")
    int retentionSeconds = 600;

    @Option(
            names = "--jvm-flag",
            paramLabel = "FLAG",
            description = "An option for the JVMs of the writers and the front, such as a profiler's.")
    List<String> jvmFlags = new ArrayList<>();

    /** The wrong answers and the failed requests. */
    final Queue<Object> faults = new ConcurrentLinkedQueue<>();

    final LiveTable createTable(Testbed testbed, String log, String files) {
        return new LiveTable(testbed, log, files, Duration.ofSeconds(retentionSeconds), jvmFlags);
    }

    final Report report(String setup, List<Figure> figures, long checked) {
        List<String> wrong = new ArrayList<>(
                faults.stream().limit(MAX_FAULTS_SHOWN).map(Object::toString).toList());
        if (faults.size() > wrong.size()) {
            wrong.add("and %s more".formatted(faults.size() - wrong.size()));
        }
        return new Report(setup, figures, checked, wrong);
    }

    static Figure withP99Target(Figure figure, int targetMs) {
        return figure.withTarget("a p99 of %s ms".formatted(targetMs), figure.p99Ms() <= targetMs);
    }
}
