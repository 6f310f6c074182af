package io.fedcat.server;

import io.fedcat.model.cluster.NodeStatus;
import java.util.concurrent.CompletableFuture;

/** What an operator can ask of this node alone. */
public interface Operator {
    NodeStatus status();

    /** Whether it has caught up since it started. */
    boolean isCleared();

    /** Turns a client's request away, unless this node has caught up and belongs to the cluster. */
    void requireServing();

    CompletableFuture<NodeStatus> vouch();

    CompletableFuture<NodeStatus> snapshot();
}
