package io.fedcat.server.state;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.model.cluster.Member;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** What a node knows as the leader of one term. */
public final class Leadership {
    private final long term;
    private final long clockAtStartMs;
    private final long startNanos = System.nanoTime();
    private final AtomicLong visibleIndex;
    private volatile boolean established;
    private volatile List<Member> voters;

    Leadership(long term, long clockAtStartMs, List<Member> voters, AtomicLong visibleIndex) {
        this.term = term;
        this.visibleIndex = visibleIndex;
        this.clockAtStartMs = clockAtStartMs;
        this.voters = voters;
    }

    public long term() {
        return term;
    }

    /** The catalog clock. Time between leaders is not counted, so it may run slow but never fast. */
    public long stampMs() {
        return clockAtStartMs + ageMs();
    }

    public long ageMs() {
        return NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    /** Whether an entry of its own has been applied. Until then {@link #visibleIndex} means nothing. */
    public boolean isEstablished() {
        return established;
    }

    /** A committed entry of this term, at or beyond all that any node has acknowledged or served up to this term. */
    public long visibleIndex() {
        return visibleIndex.get();
    }

    /** The last voters to be committed. A majority of them overlaps every majority that could elect a later leader. */
    public List<Member> voters() {
        return voters;
    }

    public void votersCommitted(List<Member> newVoters) {
        voters = newVoters;
    }

    void applying(long index) {
        visibleIndex.accumulateAndGet(index, Math::max);
        established = true;
    }
}
