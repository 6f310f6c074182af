package io.fedcat.harness.bench.schedule;

import java.util.concurrent.locks.LockSupport;

/** A run's time, in nanoseconds from the start of its timed window. Warm-up is negative time. */
public final class Timeline {
    /** About 36 years: later than any run ends, and safe to add to. */
    public static final long NEVER = 1L << 60;

    public static final long SECOND = 1_000_000_000;

    private final long start;
    private final long zeroAtNanos;
    private volatile long end;

    /** A timeline whose {@code start} comes after {@code lead}. */
    public Timeline(long lead, long start, long end) {
        this.start = start;
        this.zeroAtNanos = System.nanoTime() + lead - start;
        this.end = end;
    }

    public static long seconds(double seconds) {
        return Math.min(NEVER, Math.round(seconds * SECOND));
    }

    public static long millis(double millis) {
        return seconds(millis / 1000);
    }

    public long now() {
        return System.nanoTime() - zeroAtNanos;
    }

    public long start() {
        return start;
    }

    public long end() {
        return end;
    }

    public boolean isOver() {
        return now() >= end;
    }

    public void endNow() {
        end = Math.min(end, now());
    }

    public void sleepUntil(long time) {
        for (long left = time - now(); left > 0; left = time - now()) {
            LockSupport.parkNanos(left);
        }
    }
}
