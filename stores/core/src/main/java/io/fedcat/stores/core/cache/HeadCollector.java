package io.fedcat.stores.core.cache;

import io.fedcat.stores.cached.CacheDirectory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Deletes heads, and tells which files no head can lead to any more. It reads none of them, since there are several a second.
 *
 * <p>A head lists only segments that are younger than {@link SegmentWriter#LISTED_FOR}. So a listing that is taken so long after a file
 * appeared has every head that names the file. Once those are deleted, and readers have forgotten them, only an index can give it to a cut.
 */
final class HeadCollector {
    /** The heads of one listing are gone since {@code deletedAt}. Both are by {@link System#nanoTime}. */
    private record Cleared(long listedAt, long deletedAt) {}

    private CacheDirectory directory;
    private final long listedForNanos;
    private final long rememberedForNanos;
    private final Deque<Cleared> cleared = new ArrayDeque<>();
    private Set<String> waiting = Set.of();
    private long waitingSince;
    private boolean hasMetHeads;
    private @Nullable Long forgottenUpTo;

    /** @param grace as in {@link CacheCollector}. A quarter is more than heads list a segment, and half is more than readers keep it. */
    HeadCollector(CacheDirectory directory, Duration grace) {
        this.directory = directory;
        this.listedForNanos = grace.toNanos() / 4;
        this.rememberedForNanos = grace.toNanos() / 2;
    }

    void reopen(CacheDirectory same) {
        directory = same;
    }

    int waiting() {
        return waiting.size();
    }

    /** Deletes the heads that an earlier call found, and finds those for a later one. A renderer has indexed their segments by then. */
    void collect() {
        if (!waiting.isEmpty()) {
            if (System.nanoTime() - waitingSince < listedForNanos / 2) {
                return;
            }
            directory.deleteHeads(waiting);
            waiting = Set.of();
            cleared.add(new Cleared(waitingSince, System.nanoTime()));
        }
        waitingSince = System.nanoTime();
        waiting = directory.listHeads();
        hasMetHeads |= !waiting.isEmpty();
        if (waiting.isEmpty() && hasMetHeads) {
            cleared.add(new Cleared(waitingSince, waitingSince));
        }
        while (!cleared.isEmpty() && System.nanoTime() - cleared.peek().deletedAt >= rememberedForNanos) {
            forgottenUpTo = cleared.remove().listedAt;
        }
    }

    /** Whether no reader can get from a head to a file that was there at this time. */
    boolean hasLetGo(long seenAtNanos) {
        return !hasMetHeads || (forgottenUpTo != null && forgottenUpTo - seenAtNanos >= listedForNanos);
    }
}
