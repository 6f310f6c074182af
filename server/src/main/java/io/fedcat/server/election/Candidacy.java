package io.fedcat.server.election;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeStatus;

/** What the {@link LeaderFailureDetector} needs of this node's part in the Raft group. None of it may block. */
public interface Candidacy {
    /** This many entries take a JVM that has just started longer to apply than an election takes. */
    int LONG_REPLAY = 1000;

    NodeStatus.Role role();

    /** Whether that voter has sent it entries or a heartbeat, as the leader of that term. */
    boolean isLedBy(Member voter, long term);

    /** How many appends and heartbeats have arrived that were not from a bygone term. */
    long messagesFromLeaders();

    /**
     * Tells the library's timers what the detector has seen.
     *
     * @param trustsLeader if so, this node neither stands nor helps another to, unless the leader is silent for seconds
     * @param allowForPausesMs how much longer an election may take, because voters have been pausing
     */
    void advise(boolean trustsLeader, long allowForPausesMs);

    /** Whether it would have to apply more than {@link #LONG_REPLAY} entries before it could serve as the leader. */
    boolean isReplaying(long lastIndex);

    /** Whether it could lead now: it has caught up since it started, and is not installing a snapshot. */
    boolean isFit();

    /** Starts an election at once, if this node still follows in that term. */
    void stand(long term);
}
