package io.fedcat.harness.bench.schedule;

/**
 * A random permutation that is computed one element at a time, by a Feistel network. Shuffling an array of 200,000
 * ranks would make the cuts that follow a reshuffle late.
 */
final class Shuffle {
    private static final int ROUNDS = 6;

    private Shuffle() {}

    /** Where the permutation of {@code size} elements that {@code key} names puts {@code index}. */
    static int apply(long key, int size, int index) {
        int halfBits = (Integer.SIZE - Integer.numberOfLeadingZeros(size - 1) + 1) / 2;
        int mask = (1 << halfBits) - 1;
        int value = index;
        // The network permutes a power of four. Going round again until the value fits keeps it one to one.
        do {
            int left = value >>> halfBits;
            int right = value & mask;
            for (int round = 0; round < ROUNDS; round++) {
                int mixed = left ^ ((int) Draws.mix(key + (long) right * ROUNDS + round) & mask);
                left = right;
                right = mixed;
            }
            value = (left << halfBits) | right;
        } while (value >= size);
        return value;
    }
}
