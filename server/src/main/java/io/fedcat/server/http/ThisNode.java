package io.fedcat.server.http;

import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.model.table.TableName;
import io.fedcat.server.storage.DiskHealth;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What this node can say and do by itself, without a majority. */
public interface ThisNode {
    NodeStatus status();

    /** Whether it has caught up since it started. */
    boolean isCleared();

    /** Turns a client's request away, unless this node has caught up and belongs to the cluster. */
    void requireServing();

    /** Has the next round bring these tables, which this node lacks because it keeps only some. */
    default void prefetch(String principal, List<TableName> tables) {}

    /** Empty on a read replica, which has no disk. */
    Optional<DiskHealth> diskHealth();

    CompletableFuture<NodeStatus> vouch();

    CompletableFuture<NodeStatus> snapshot();
}
