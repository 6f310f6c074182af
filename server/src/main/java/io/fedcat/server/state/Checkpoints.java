package io.fedcat.server.state;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The checkpoints of the entries that this node applied last, so that nodes can compare though one of them is ahead. */
public final class Checkpoints {
    private static final int CAPACITY = 4096;
    private static final int MAX_AWAITED = 1024;

    private final long[] indexes = new long[CAPACITY];
    private final long[] hashes = new long[CAPACITY];
    private final NavigableMap<Long, CompletableFuture<Checkpoint>> awaited = new TreeMap<>();
    private long newestIndex;

    /** Empty if the entry is too old, has not been applied, or only changed the voters. */
    public synchronized Optional<Checkpoint> at(long index) {
        int slot = slotOf(index);
        return index > 0 && indexes[slot] == index
                ? Optional.of(new Checkpoint(index, hashes[slot]))
                : Optional.empty();
    }

    /**
     * Completes once this node has applied that entry, on the apply thread if it had not yet. The result is {@link
     * Checkpoint#NONE} if the checkpoint is not to be had, as when a snapshot skipped it, or the entry is too far ahead.
     */
    public synchronized CompletableFuture<Checkpoint> onceApplied(long index) {
        if (index <= newestIndex) {
            return CompletableFuture.completedFuture(at(index).orElse(Checkpoint.NONE));
        }
        CompletableFuture<Checkpoint> checkpoint = awaited.computeIfAbsent(index, unused -> new CompletableFuture<>());
        if (awaited.size() > MAX_AWAITED) {
            awaited.pollLastEntry().getValue().complete(Checkpoint.NONE);
        }
        return checkpoint;
    }

    synchronized void add(long index, long hash) {
        indexes[slotOf(index)] = index;
        hashes[slotOf(index)] = hash;
        newestIndex = index;
        while (!awaited.isEmpty() && awaited.firstKey() <= index) {
            Map.Entry<Long, CompletableFuture<Checkpoint>> reached = awaited.pollFirstEntry();
            reached.getValue().complete(at(reached.getKey()).orElse(Checkpoint.NONE));
        }
    }

    synchronized void clear() {
        Arrays.fill(indexes, 0);
    }

    private static int slotOf(long index) {
        return Math.floorMod(index, CAPACITY);
    }
}
