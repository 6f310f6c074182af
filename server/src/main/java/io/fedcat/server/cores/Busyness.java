package io.fedcat.server.cores;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The share of its cores that this process has been using. One thread may ask. */
public final class Busyness {
    /** The system counts a process's time in hundredths of a second. */
    private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(200);

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final int cores = Runtime.getRuntime().availableProcessors();

    private long sampledAtNanos = System.nanoTime();
    private long usedNanos = system.getProcessCpuTime();
    private double share;

    public double share() {
        long now = System.nanoTime();
        if (now - sampledAtNanos >= SAMPLE_NANOS) {
            long used = system.getProcessCpuTime();
            share = (double) (used - usedNanos) / cores / (now - sampledAtNanos);
            sampledAtNanos = now;
            usedNanos = used;
        }
        return share;
    }
}
