package io.fedcat.server.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.Message;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.disk.DiskState;
import io.fedcat.server.disk.Position;
import io.fedcat.server.gate.Gate;
import io.fedcat.server.peer.Peers;
import io.fedcat.server.peer.Verb;
import io.fedcat.server.state.Leadership;
import io.fedcat.server.state.Machine;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Sends the library's requests that the gate lets through, and notes what they give away. */
final class RaftOutbox {
    private final Peers peers;
    private final Gate gate;
    private final DiskState disk;
    private final Machine machine;
    private final Runnable resign;
    private final StalledFollowers stalls = new StalledFollowers();
    private final AtomicInteger snapshotsUnderWay = new AtomicInteger();

    RaftOutbox(Peers peers, Gate gate, DiskState disk, Machine machine, Runnable resign) {
        this.resign = resign;
        this.peers = peers;
        this.gate = gate;
        this.disk = disk;
        this.machine = machine;
    }

    CompletableFuture<Message> send(Endpoint to, Message request, long timeoutMs) {
        if (!Checkpoint.passes(gate, request)) {
            return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.exception("this node is still recovering"));
        }
        if (request instanceof AppendEntriesRequest append) {
            note(append);
        }
        if (stalls.isShownBy(to.getIp(), request, System.nanoTime())) {
            // Only a new term makes the library start afresh. Not on this thread, which holds its locks.
            CompletableFuture.runAsync(resign);
        }
        CompletableFuture<Message> reply = peers.call(
                        PeerIds.name(to),
                        PeerIds.host(to),
                        to.getPort(),
                        Verb.RAFT,
                        RaftCodec.encode(request),
                        timeoutMs)
                .thenApply(RaftCodec::decode);
        if (request instanceof InstallSnapshotRequest install) {
            snapshotsUnderWay.incrementAndGet();
            return reply.whenComplete((unused, failure) -> {
                stalls.snapshotEnded(to.getIp(), install.getTerm(), System.nanoTime());
                snapshotsUnderWay.decrementAndGet();
            });
        }
        return reply;
    }

    /** Whether a follower is copying or loading this node's snapshot. */
    boolean isSendingSnapshot() {
        return snapshotsUnderWay.get() > 0;
    }

    private void note(AppendEntriesRequest append) {
        // A follower may apply and serve what it is told is committed before the leader has applied it.
        Leadership leadership = machine.leadership();
        if (leadership != null && leadership.term() == append.getTerm()) {
            leadership.announcing(append.getCommittedIndex());
        }
        int count = append.getEntriesCount();
        if (count > 0) {
            disk.sending(new Position(append.getEntries(count - 1).getTerm(), append.getPrevLogIndex() + count));
        }
    }
}
