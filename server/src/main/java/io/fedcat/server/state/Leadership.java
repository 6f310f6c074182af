package io.fedcat.server.state;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.catalog.Catalog;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.admission.RecentRate;
import java.util.List;

/** What a node knows as the leader of one term. */
public final class Leadership {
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

    /** Whether it has revealed an entry of its own. From then on, no node has acknowledged or served a later one. */
    public boolean isEstablished() {
        return established;
    }

    /** The reads that all the voters' quorum rounds are for. A read replica's pull counts as one read. */
    public RecentRate readRate() {
        return readRate;
    }

    /**
     * The last entry that this leader has applied, which is the newest that any node may serve. A follower can apply an entry
     * sooner, but must not serve it before then, or the next read through the leader would go back.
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

    synchronized void applied(Applied entry) {
        // Under the old stamp, or the time that a stall has taken would count after all.
        stampMs();
        revealed = entry;
        established = true;
    }
}
