package io.fedcat.server.state;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Decides when the leader reveals an entry that it has applied. Until then no round reports it and none of its commits
 * is acknowledged, so no cut needs to include it. It is held until the followers that are busy with reads have applied it
 * too. That moves the wait for a slow or large commit from every reader to that commit's writer.
 *
 * <p>The clock decides only who waits. Any moment between applying and acknowledging would be a safe one.
 */
public final class RevealPolicy {
    /** A follower that has begun no round for this long has no readers, or has stopped. */
    private static final long QUIET_NANOS = MILLISECONDS.toNanos(5);

    /** One whose reads are usually further apart has too few of them to be worth the writers' wait. */
    private static final long BUSY_GAP_NANOS = MICROSECONDS.toNanos(500);

    private static final long LONGEST_NANOS = MILLISECONDS.toNanos(20);

    /** A follower that needed longer is not waited for during this time, so that it cannot slow many commits. */
    private static final long IGNORED_NANOS = MILLISECONDS.toNanos(1000);

    private record Held(Applied entry, long sinceNanos) {}

    private static final class Follower {
        long appliedIndex;
        long askedAtNanos;
        long usualGapNanos;
        long ignoredUntilNanos;

        Follower(long nowNanos) {
            askedAtNanos = nowNanos;
            ignoredUntilNanos = nowNanos;
        }

        void asked(long index, long reads, long nowNanos) {
            // Capped, so that one pause does not make a busy follower look idle.
            long gapNanos = Math.min(nowNanos - askedAtNanos, LONGEST_NANOS) / Math.max(1, reads);
            usualGapNanos += (gapNanos - usualGapNanos) / 16;
            askedAtNanos = nowNanos;
            appliedIndex = index;
        }

        boolean needsTimeFor(Held held, long nowNanos) {
            return appliedIndex < held.entry.index()
                    && usualGapNanos < BUSY_GAP_NANOS
                    && nowNanos - askedAtNanos < QUIET_NANOS
                    && nowNanos - ignoredUntilNanos >= 0;
        }
    }

    private final LongSupplier nanos;
    private final Deque<Held> held = new ArrayDeque<>();
    private final Map<String, Follower> followers = new HashMap<>();
    private Applied revealed;

    RevealPolicy(Applied revealed, LongSupplier nanos) {
        this.revealed = revealed;
        this.nanos = nanos;
    }

    /** The newest entry that may be served. It never goes back. */
    public synchronized Applied revealed() {
        revealWhatIsDue();
        return revealed;
    }

    /** Returns once the commits up to this applied entry may be acknowledged. */
    synchronized void await(long index) throws InterruptedException {
        for (revealWhatIsDue(); !held.isEmpty() && held.getFirst().entry.index() <= index; revealWhatIsDue()) {
            wait(1);
        }
    }

    /** A follower has begun a round for so many reads, having applied this much. */
    public synchronized void asked(String name, long appliedIndex, long reads) {
        long now = nanos.getAsLong();
        followers.computeIfAbsent(name, unused -> new Follower(now)).asked(appliedIndex, reads, now);
    }

    synchronized void add(Applied entry) {
        held.add(new Held(entry, nanos.getAsLong()));
        revealWhatIsDue();
    }

    /** Waits for none of the followers that have asked so far. */
    synchronized void revealAll() {
        followers.clear();
        revealWhatIsDue();
    }

    private void revealWhatIsDue() {
        while (!held.isEmpty() && isDue(held.getFirst())) {
            revealed = held.removeFirst().entry;
            notifyAll();
        }
    }

    private boolean isDue(Held oldest) {
        long now = nanos.getAsLong();
        for (Follower follower : followers.values()) {
            if (follower.needsTimeFor(oldest, now)) {
                if (now - oldest.sinceNanos < LONGEST_NANOS) {
                    return false;
                }
                follower.ignoredUntilNanos = now + IGNORED_NANOS;
            }
        }
        return true;
    }
}
