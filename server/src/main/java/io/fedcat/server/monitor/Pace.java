package io.fedcat.server.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Spreads a look at many tables out. It would otherwise take a whole core from the cuts, or from catching up, for seconds. */
final class Pace {
    private static final long FREE_NANOS = MILLISECONDS.toNanos(50);
    private static final long STRETCH_NANOS = MILLISECONDS.toNanos(1);
    private static final long REST_NANOS = MILLISECONDS.toNanos(4);
    private static final long REST_WHILE_BEHIND_NANOS = MILLISECONDS.toNanos(100);

    private final BooleanSupplier behind;
    private long stretchBeganNanos = System.nanoTime();
    private long earlierNanos;

    Pace(BooleanSupplier behind) {
        this.behind = behind;
    }

    /** Called for each table. */
    void step() {
        long worked = workedNanos();
        if (worked >= FREE_NANOS && worked - earlierNanos >= STRETCH_NANOS) {
            LockSupport.parkNanos(behind.getAsBoolean() ? REST_WHILE_BEHIND_NANOS : REST_NANOS);
            earlierNanos = worked;
            stretchBeganNanos = System.nanoTime();
        }
    }

    long workedNanos() {
        return earlierNanos + System.nanoTime() - stretchBeganNanos;
    }
}
