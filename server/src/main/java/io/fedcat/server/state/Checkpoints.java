package io.fedcat.server.state;

import java.util.Arrays;
import java.util.Optional;

/** The checkpoints of the entries that this node applied last, so that nodes can compare though one of them is ahead. */
public final class Checkpoints {
    private static final int CAPACITY = 4096;

    private final long[] indexes = new long[CAPACITY];
    private final long[] hashes = new long[CAPACITY];

    /** Empty if the entry is too old, has not been applied, or only changed the voters. */
    public synchronized Optional<Checkpoint> at(long index) {
        int slot = slotOf(index);
        return index > 0 && indexes[slot] == index
                ? Optional.of(new Checkpoint(index, hashes[slot]))
                : Optional.empty();
    }

    synchronized void add(long index, long hash) {
        indexes[slotOf(index)] = index;
        hashes[slotOf(index)] = hash;
    }

    synchronized void clear() {
        Arrays.fill(indexes, 0);
    }

    private static int slotOf(long index) {
        return Math.floorMod(index, CAPACITY);
    }
}
