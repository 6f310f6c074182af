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
        // SplitMix64's step. A SplittableRandom gives the same, but would be garbage a dozen times for each cut.
        long bits = value + 0x9E3779B97F4A7C15L;
        bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
        return bits ^ (bits >>> 31);
    }
}
