package io.fedcat.server.storage;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * How long this node's synced writes take, and whether the node has withdrawn from the Raft group because of that. No
 * method but {@link #timed} waits for the disk, so any thread may call the others while the disk hangs.
 */
public final class DiskHealth {
    /** An operation that returns once the disk has made it durable. */
    public interface SyncedWrite {
        void run() throws IOException;
    }

    /** When each write that is under way began, oldest first. */
    private final List<Long> underWayNanos = new ArrayList<>();

    private long lastTookNanos;
    private long lastEndedNanos = System.nanoTime();
    private volatile long electionDelayMs;
    private volatile long majorityLatencyMs;
    private volatile boolean stalled;

    public void timed(SyncedWrite write) throws IOException {
        long beganNanos = begin();
        try {
            write.run();
        } finally {
            end(beganNanos);
        }
    }

    /** What the last write took, or what the oldest unfinished write has taken so far if that is more. */
    public synchronized long latencyMs() {
        long waitedNanos = underWayNanos.isEmpty() ? 0 : System.nanoTime() - underWayNanos.get(0);
        return NANOSECONDS.toMillis(Math.max(lastTookNanos, waitedNanos));
    }

    /** For how long no write has been under way. */
    synchronized long idleMs() {
        return underWayNanos.isEmpty() ? NANOSECONDS.toMillis(System.nanoTime() - lastEndedNanos) : 0;
    }

    /** How much longer than the election timeout an election needs, because disks or links are slow. Usually it is 0. */
    public long electionDelayMs() {
        return electionDelayMs;
    }

    public void setElectionDelayMs(long delayMs) {
        electionDelayMs = delayMs;
    }

    /** What the slowest disk of the fastest majority takes to sync, which a commit waits for. */
    public long majorityLatencyMs() {
        return majorityLatencyMs;
    }

    public void setMajorityLatencyMs(long latencyMs) {
        majorityLatencyMs = latencyMs;
    }

    /** Whether this node has withdrawn. It then exchanges no Raft messages, and turns clients away. */
    public boolean isStalled() {
        return stalled;
    }

    public void setStalled(boolean nowStalled) {
        stalled = nowStalled;
    }

    /** What a node that has withdrawn answers to its clients and peers. */
    public static CatalogException stall() {
        return ErrorCode.UNAVAILABLE.exception("this node's disk has stalled; ask another node");
    }

    private synchronized long begin() {
        long now = System.nanoTime();
        underWayNanos.add(now);
        return now;
    }

    private synchronized void end(long beganNanos) {
        underWayNanos.remove(Long.valueOf(beganNanos));
        lastEndedNanos = System.nanoTime();
        lastTookNanos = lastEndedNanos - beganNanos;
    }
}
