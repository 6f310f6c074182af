package io.fedcat.harness.bench.run;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.harness.bench.generator.Threads;
import io.fedcat.harness.bench.measure.Usage;
import io.fedcat.harness.bench.measure.UsageLog;
import io.fedcat.harness.bench.measure.Window;
import io.fedcat.harness.bench.report.Figures;
import io.fedcat.harness.bench.report.Summary;
import io.fedcat.harness.bench.schedule.Timeline;
import io.fedcat.harness.bench.subject.Cluster;
import java.io.File;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** Once a second, reads each node's usage, and now and then says how the run is going. */
final class Monitor implements AutoCloseable {
    private static final int PROGRESS_EVERY_S = 5;

    /** By then a second's cuts have been tallied, unless they are slow. */
    private static final int PROGRESS_LAG_S = 3;

    private final Timeline timeline;
    private final List<ScheduledExecutorService> threads = new ArrayList<>();

    Monitor(Timeline timeline) {
        this.timeline = timeline;
    }

    /** Each node has its own thread, so that a frozen one delays no other's reading. */
    UsageLog follow(Supplier<Optional<Usage>> node) {
        UsageLog log = new UsageLog();
        eachSecond(second -> node.get().ifPresent(usage -> log.add(second, usage)));
        return log;
    }

    void showProgress(Results results, Consumer<String> progress) {
        eachSecond(now -> {
            int second = now - PROGRESS_LAG_S;
            if (second % PROGRESS_EVERY_S == 0 && second * Timeline.SECOND >= timeline.start() && !timeline.isOver()) {
                progress.accept(Summary.progress(
                        Figures.of(results, Window.ofSecond(second)),
                        results.findings().tally().count()));
            }
        });
    }

    /** What the operating system says of a node on this machine, with its own counts. */
    static Optional<Usage> usageOf(Cluster cluster, int node, Optional<Usage> ownAccount) {
        OptionalLong pid = cluster.pid(node);
        return pid.isEmpty() || (ownAccount.isEmpty() && cluster.reportsUsage())
                ? Optional.empty()
                : Usage.of(pid.getAsLong(), sizeOf(cluster.dataDir(node).toFile()), ownAccount.orElse(Usage.NONE));
    }

    @Override
    public void close() {
        threads.forEach(ExecutorService::shutdownNow);
    }

    private void eachSecond(IntConsumer task) {
        ScheduledExecutorService thread = Threads.single("monitor");
        threads.add(thread);
        thread.scheduleAtFixedRate(
                () -> task.accept((int) Math.floorDiv(timeline.now() + Timeline.SECOND / 10, Timeline.SECOND)),
                Math.floorMod(-timeline.now(), Timeline.SECOND),
                Timeline.SECOND,
                NANOSECONDS);
    }

    /** Files come and go under the walk, and this old interface counts a missing one as empty. */
    private static long sizeOf(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Arrays.stream(children).mapToLong(Monitor::sizeOf).sum();
    }
}
