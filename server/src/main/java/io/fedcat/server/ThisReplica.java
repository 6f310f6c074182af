package io.fedcat.server;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.TableName;
import io.fedcat.server.directory.NodeDirectory;
import io.fedcat.server.http.ThisNode;
import io.fedcat.server.replica.Subscription;
import io.fedcat.server.state.ReplicatedCatalog;
import io.fedcat.server.storage.DiskHealth;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What a read replica can say and do by itself. */
record ThisReplica(NodeConfig config, ReplicatedCatalog machine, Subscription subscription, NodeDirectory nodeDirectory)
        implements ThisNode {
    @Override
    public NodeStatus status() {
        return new NodeStatus(
                config.cluster(),
                config.member(),
                isCleared() ? NodeStatus.Role.REPLICA : NodeStatus.Role.CATCHING_UP,
                0,
                machine.leader(),
                nodeDirectory.voters(),
                nodeDirectory.replicas(),
                subscription.waitingFor(),
                machine.view().version(),
                0,
                machine.appliedIndex(),
                machine.view().level(),
                FormatLevel.NEWEST);
    }

    @Override
    public boolean isCleared() {
        return subscription.hasCaughtUp();
    }

    @Override
    public void requireServing() {
        if (!isCleared()) {
            throw ErrorCode.UNAVAILABLE.exception(
                    "this read replica is catching up; GET /v1/node says what it waits for");
        }
    }

    @Override
    public void prefetch(String principal, List<TableName> tables) {
        subscription.load(principal, tables);
    }

    @Override
    public CompletableFuture<NodeStatus> vouch() {
        throw hasNoDisk();
    }

    @Override
    public CompletableFuture<NodeStatus> snapshot() {
        throw hasNoDisk();
    }

    @Override
    public Optional<DiskHealth> diskHealth() {
        return Optional.empty();
    }

    private static CatalogException hasNoDisk() {
        return ErrorCode.BAD_MEMBERSHIP.exception("expected a voter; found a read replica, which has no disk");
    }
}
