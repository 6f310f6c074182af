package io.fedcat.server.barrier;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * The least time between the starts of two rounds. A round costs the same whether it releases one request or a
 * hundred. While cores are idle, frequent rounds shorten the wait; once they are not, they take time from the cuts.
 */
final class Spacing {
    private static final long IDLE_NANOS = 250_000;
    private static final long BUSY_NANOS = 1_000_000;
    private static final double IDLE_SHARE = 0.5;
    private static final double BUSY_SHARE = 0.8;

    /** The system counts a process's time in hundredths of a second. */
    private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(200);

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final int cores = Runtime.getRuntime().availableProcessors();

    private long sampledAtNanos = System.nanoTime();
    private long usedNanos = system.getProcessCpuTime();
    private long nanos = IDLE_NANOS;

    long nanos() {
        long now = System.nanoTime();
        if (now - sampledAtNanos >= SAMPLE_NANOS) {
            long used = system.getProcessCpuTime();
            double share = (double) (used - usedNanos) / cores / (now - sampledAtNanos);
            double busyness = Math.min(1, Math.max(0, (share - IDLE_SHARE) / (BUSY_SHARE - IDLE_SHARE)));
            nanos = IDLE_NANOS + Math.round(busyness * (BUSY_NANOS - IDLE_NANOS));
            sampledAtNanos = now;
            usedNanos = used;
        }
        return nanos;
    }
}
