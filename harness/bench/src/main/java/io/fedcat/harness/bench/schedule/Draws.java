package io.fedcat.harness.bench.schedule;

import java.util.SplittableRandom;

/** Gives each actor random numbers of its own, so that no draw depends on how threads or processes share the work. */
public record Draws(long seed) {
    public SplittableRandom of(String purpose, long index) {
        return new SplittableRandom(key(purpose, index));
    }

    long key(String purpose, long index) {
        return mix(mix(mix(seed) + purpose.hashCode()) + index);
    }

    /** Scatters the bits of a number, one to one. */
    public static long mix(long value) {
        return new SplittableRandom(value).nextLong();
    }
}
