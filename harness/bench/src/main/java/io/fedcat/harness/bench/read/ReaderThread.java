package io.fedcat.harness.bench.read;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.harness.bench.measure.Meter;
import io.fedcat.harness.bench.measure.Series;
import io.fedcat.harness.bench.schedule.Timeline;
import io.fedcat.harness.bench.subject.Session;
import io.fedcat.harness.bench.subject.Target;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;

/** An event loop, and what makes clients on it. */
public record ReaderThread(Target target, ScheduledExecutorService loop) {
    /** @param target has one thread */
    public static ReaderThread of(Target target) {
        Session idle = target.open();
        return new ReaderThread(
                target,
                CompletableFuture.supplyAsync(Session::currentLoop, idle.thread())
                        .join());
    }

    /** A thread that is always busy still sends on time, but its replies queue. Then the waits are partly its own. */
    public void recordCpu(Meter meter, Timeline timeline) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        AtomicLong before = new AtomicLong(-1);
        Runnable record = () -> {
            long used = threads.getCurrentThreadCpuTime();
            long last = before.getAndSet(used);
            if (last >= 0) {
                meter.record(Series.READERS_CPU, timeline.now() - Timeline.SECOND / 2, used - last);
            }
        };
        loop.scheduleAtFixedRate(record, Math.floorMod(-timeline.now(), Timeline.SECOND), Timeline.SECOND, NANOSECONDS);
    }
}
