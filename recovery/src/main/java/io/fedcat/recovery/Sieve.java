package io.fedcat.recovery;

import java.util.BitSet;

/** A set of groups of a fixed size, which takes some others for its own. It spares a comparison most of a large table's rows. */
final class Sieve {
    private static final int BITS = 26;

    private final BitSet hashes = new BitSet();

    void add(String group) {
        hashes.set(hashOf(group));
    }

    boolean mayHave(String group) {
        return hashes.get(hashOf(group));
    }

    private static int hashOf(String group) {
        return (group.hashCode() * 0x9E3779B9) >>> (Integer.SIZE - BITS);
    }
}
