package io.fedcat.server.election;

import io.fedcat.model.cluster.NodeStatus;

/** What the {@link Lookout} needs of this node's part in the Raft group. None of it may block. */
public interface Candidacy {
    NodeStatus.Role role();

    /** Whether it could lead now: it has caught up since it started, and is not installing a snapshot. */
    boolean isFit();

    /** Starts an election at once, if this node still follows in that term. */
    void stand(long term);
}
