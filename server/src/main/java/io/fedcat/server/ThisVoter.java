package io.fedcat.server;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.directory.NodeDirectory;
import io.fedcat.server.http.ThisNode;
import io.fedcat.server.raft.RaftNode;
import io.fedcat.server.read.VoterRounds;
import io.fedcat.server.recovery.Recovery;
import io.fedcat.server.rejoin.RejoinGate;
import io.fedcat.server.storage.DiskHealth;
import io.fedcat.server.storage.DiskState;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a voter can say and do by itself. */
record ThisVoter(
        NodeConfig config,
        RejoinGate gate,
        DiskState disk,
        Recovery recovery,
        RaftNode raft,
        VoterRounds rounds,
        NodeDirectory nodeDirectory)
        implements ThisNode {
    @Override
    public NodeStatus status() {
        return new NodeStatus(
                config.cluster(),
                config.member(),
                role(),
                disk.term(),
                raft.machine().leader(),
                disk.voters(),
                nodeDirectory.replicas(),
                waitingFor(),
                raft.machine().catalog().version(),
                disk.firstIndex(),
                disk.position().index(),
                raft.machine().catalog().level(),
                FormatLevel.NEWEST);
    }

    @Override
    public void requireServing() {
        if (disk.health().isStalled()) {
            throw DiskHealth.stall();
        }
        if (!gate.isCleared() || isOutsider()) {
            throw ErrorCode.UNAVAILABLE.exception(
                    "this node is recovering, or is not a voter; GET /v1/node says what it waits for");
        }
    }

    @Override
    public boolean isCleared() {
        return gate.isCleared();
    }

    @Override
    public CompletableFuture<NodeStatus> vouch() {
        return recovery.vouch().thenApplyAsync(voters -> {
            raft.assumeVoters(voters);
            return status();
        });
    }

    @Override
    public CompletableFuture<NodeStatus> snapshot() {
        return raft.snapshot().thenApply(unused -> status());
    }

    @Override
    public Optional<DiskHealth> diskHealth() {
        return Optional.of(disk.health());
    }

    private @Nullable String waitingFor() {
        if (disk.health().isStalled()) {
            return "its disk, which takes %d ms or more to sync. The other voters serve without it meanwhile"
                    .formatted(disk.health().latencyMs());
        }
        return isOutsider() ? "to be made a voter: fedcat voter add " + config.member() : recovery.waitingFor();
    }

    private boolean isOutsider() {
        return recovery.isOutsider() || (rounds.isLeftOut() && raft.machine().leader() == null);
    }

    private NodeStatus.Role role() {
        if (!gate.isOpen()) {
            return NodeStatus.Role.CLOSED;
        }
        if (isOutsider()) {
            return NodeStatus.Role.OUTSIDER;
        }
        return gate.isCleared() ? raft.role() : NodeStatus.Role.CATCHING_UP;
    }
}
