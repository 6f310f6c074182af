package io.fedcat.server.raft;

import io.fedcat.server.election.LeaderFailureDetector;
import io.fedcat.server.storage.DiskHealth;

/**
 * How long the library waits before it gives up on a leader, on its followers or on a vote. Its clocks run on while this
 * process is paused, and know nothing of distance. So it defers to the {@link LeaderFailureDetector}, and acts by itself
 * only after a far longer silence. No read rests on a lease, so any of these times is safe.
 */
final class ElectionTimeouts {
    /** Longer than the pauses of a crowded machine, and than the time after which a silent connection is replaced. */
    private static final long GRACE_MS = 2000;

    private final long configuredMs;
    private final DiskHealth disk;
    private volatile boolean trusted;
    private volatile long pausesMs;

    ElectionTimeouts(long configuredMs, DiskHealth disk) {
        this.configuredMs = configuredMs;
        this.disk = disk;
    }

    void advise(boolean trustsLeader, long allowForPausesMs) {
        trusted = trustsLeader;
        pausesMs = allowForPausesMs;
    }

    boolean trustsLeader() {
        return trusted;
    }

    /** Until a follower stands or helps another to, and until a leader gives up a hand-over. */
    long followerMs() {
        return electionMs() + (trusted ? GRACE_MS : 0);
    }

    /** Until a leader whose followers are silent steps down. One that has withdrawn must release the requests that it holds. */
    long leaderMs() {
        return disk.isStalled() ? configuredMs : electionMs() + GRACE_MS;
    }

    /** A timer's delay is scaled and not just lengthened, so that its random part still keeps candidates apart. */
    long stretch(long delayMs) {
        return delayMs * electionMs() / configuredMs;
    }

    private long electionMs() {
        return configuredMs + disk.electionDelayMs() + pausesMs;
    }
}
