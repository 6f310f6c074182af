package io.fedcat.harness.queries.rig;

/** Makes values that look random and can be made again. */
public final class Mix {
    private Mix() {}

    /** The finaliser of SplitMix64, which is a bijection. */
    public static long of(long value) {
        long z = value + 0x9e3779b97f4a7c15L;
        z = (z ^ (z >>> 30)) * 0xbf58476d1ce4e5b9L;
        z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
        return z ^ (z >>> 31);
    }

    /** From 0 up to 1. */
    public static double fraction(long value) {
        return (of(value) >>> 11) * 0x1p-53;
    }
}
