package io.fedcat.server.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.server.runtime.CpuLoad;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Spreads a look at many tables out. It would otherwise take a whole core from the cuts, or from catching up, for seconds. */
final class Pace {
    private static final long FREE_NANOS = MILLISECONDS.toNanos(50);
    private static final long STRETCH_NANOS = MILLISECONDS.toNanos(1);
    private static final long REST_NANOS = MILLISECONDS.toNanos(4);
    private static final long REST_WHILE_BEHIND_NANOS = MILLISECONDS.toNanos(100);

    /** A node whose cores are busier than this takes the rest that a look earns as it goes, and not afterwards. */
    private static final double BUSY_SHARE = 0.6;

    /** So a million tables are looked at every few minutes. */
    static final int LEAST_REST_PER_WORK = 20;

    private final BooleanSupplier behind;
    private final long beganNanos = System.nanoTime();
    private long stretchBeganNanos = System.nanoTime();
    private long earlierNanos;

    Pace(BooleanSupplier behind) {
        this.behind = behind;
    }

    /** Called for each table. */
    void step() {
        long worked = workedNanos();
        if (worked >= FREE_NANOS && worked - earlierNanos >= STRETCH_NANOS) {
            boolean busy = CpuLoad.OF_THIS_PROCESS.utilization() > BUSY_SHARE;
            long restNanos = busy ? LEAST_REST_PER_WORK * STRETCH_NANOS : REST_NANOS;
            LockSupport.parkNanos(behind.getAsBoolean() ? REST_WHILE_BEHIND_NANOS : restNanos);
            earlierNanos = worked;
            stretchBeganNanos = System.nanoTime();
        }
    }

    long restedNanos() {
        return System.nanoTime() - beganNanos - workedNanos();
    }

    long workedNanos() {
        return earlierNanos + System.nanoTime() - stretchBeganNanos;
    }
}
