package io.fedcat.harness.bench.schedule;

import java.util.SplittableRandom;
import java.util.function.LongConsumer;

/** The times at which periodic work falls due. Work that starts late serves all that have come by then. */
public final class Dues {
    private final long period;
    private long oldest;
    private long taken;

    /** Work falls due at {@code phase} plus each multiple of {@code period}, from {@code start} on. */
    public Dues(long period, long phase, long start) {
        this.period = Math.max(1, period);
        this.oldest = start + Math.floorMod(phase - start, this.period);
    }

    public static Dues atRandomPhase(long period, SplittableRandom random, long start) {
        return new Dues(period, random.nextLong(Math.max(1, period)), start);
    }

    /** The first due time that no finished work has served. */
    public long oldest() {
        return oldest;
    }

    /** Starts work for every due time up to {@code now}, and says how many those are. */
    public long take(long now) {
        taken = now < oldest ? 0 : (now - oldest) / period + 1;
        return taken;
    }

    /** Ends the work that was started, and names the due times that it served. */
    public void finish(LongConsumer served) {
        for (; taken > 0; taken--) {
            served.accept(oldest);
            oldest += period;
        }
    }
}
