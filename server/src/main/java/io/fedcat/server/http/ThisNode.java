package io.fedcat.server.http;

import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.model.table.TableName;
import io.fedcat.server.storage.DiskHealth;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What this node can say and do by itself, without a majority. */
public interface ThisNode {
    NodeStatus status();

    /** Whether it has caught up since it started. */
    boolean isCleared();

    /** Turns a client's request away, unless this node has caught up and belongs to the cluster. */
    void requireServing();

    /** Has the next round bring this table, if this node keeps only some tables and lacks it. */
    default void prefetch(TableName table) {}

    /** Empty on a read replica, which has no disk. */
    Optional<DiskHealth> diskHealth();

    CompletableFuture<NodeStatus> vouch();

    CompletableFuture<NodeStatus> snapshot();
}
