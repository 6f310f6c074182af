package io.fedcat.server.state;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.catalog.Catalog;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.admission.RecentRate;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What a node knows as the leader of one term. */
public final class Leadership {
    private record Unrevealed(Applied entry, CompletableFuture<Void> revealed) {}

    private final long term;
    private final long clockAtStartMs;
    private final long startNanos = System.nanoTime();
    private final RecentRate readRate = new RecentRate(System.nanoTime());
    private volatile Applied revealed;
    private volatile long committedIndex;
    private volatile boolean established;
    private volatile List<Member> voters;

    /** The time that the clock has waited for the log. It is never made up. Guarded by this. */
    private long lostMs;

    /** The entries that have been applied since {@link #revealed}, the oldest first. Guarded by this. */
    private final Deque<Unrevealed> unrevealed = new ArrayDeque<>();

    Leadership(long term, Applied atStart, List<Member> voters) {
        this.term = term;
        this.clockAtStartMs = atStart.catalog().clock().clockMs();
        this.revealed = atStart;
        this.voters = voters;
    }

    /** For work that only a leader can do, on a node that no longer is one. */
    public static CatalogException lost() {
        return ErrorCode.UNAVAILABLE.exception("the leader has changed");
    }

    public long term() {
        return term;
    }

    /**
     * The catalog clock. It may run slow but never fast. Time between leaders is not counted, and nor is time for which the
     * log lags too far behind it: a cut through a pin reckons what the pin has left from the stamp that was revealed.
     */
    public synchronized long stampMs() {
        long unhinderedMs = clockAtStartMs + ageMs();
        lostMs = Math.max(lostMs, unhinderedMs - (revealed.catalog().clock().clockMs() + Catalog.CLOCK_LAG_MS));
        return unhinderedMs - lostMs;
    }

    public long ageMs() {
        return NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    /** Whether it has revealed an entry of its own, or inherited one. From then on, no node has acknowledged or served a later one. */
    public boolean isEstablished() {
        return established;
    }

    /** The reads that all the voters' quorum rounds are for. A read replica's pull counts as one read. */
    public RecentRate readRate() {
        return readRate;
    }

    /**
     * The last entry that this leader has applied and a majority has matched, which is the newest that any node may serve. A
     * node applies an entry sooner, but must not serve it before then, or the next read through the leader would go back.
     */
    public Applied revealed() {
        return revealed;
    }

    /** The entry that it began to apply last, which followers should be applying too. */
    public long committedIndex() {
        return committedIndex;
    }

    /** The last voters to be committed. A majority of them overlaps every majority that could elect a later leader. */
    public List<Member> voters() {
        return voters;
    }

    public void votersCommitted(List<Member> newVoters) {
        voters = newVoters;
    }

    void applying(long index) {
        committedIndex = index;
    }

    /** Completes once the last entry that this leader has applied is revealed, and fails if it stops leading first. */
    public synchronized CompletableFuture<Void> onceAllIsRevealed() {
        return unrevealed.isEmpty() ? CompletableFuture.completedFuture(null) : unrevealed.getLast().revealed;
    }

    /** Reveals what this leader has applied, up to that entry. */
    public synchronized void reveal(long index) {
        while (!unrevealed.isEmpty() && unrevealed.getFirst().entry.index() <= index) {
            Unrevealed next = unrevealed.removeFirst();
            // Under the old stamp, or the time that a stall has taken would count after all.
            stampMs();
            revealed = next.entry;
            established = true;
            next.revealed.complete(null);
        }
    }

    /** Reveals an entry of an earlier term, which a majority has matched and beyond which no node can have shown any. */
    public synchronized boolean inherit(Applied entry) {
        if (established || stampMs() > entry.catalog().clockMs() + Catalog.CLOCK_LAG_MS) {
            return false;
        }
        revealed = entry;
        established = true;
        return true;
    }

    synchronized void applied(Applied entry) {
        unrevealed.add(new Unrevealed(entry, new CompletableFuture<>()));
    }

    /** The entries that are left are committed, so a retry learns their outcomes from the next leader. */
    synchronized void end() {
        unrevealed.forEach(left -> left.revealed.completeExceptionally(lost()));
        unrevealed.clear();
    }
}
