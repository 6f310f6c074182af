package io.fedcat.server.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.google.protobuf.Message;
import io.fedcat.model.error.ErrorCode;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Follows each snapshot that this leader sends, until the library has moved on from it.
 *
 * <p>If the late refusal of an append crosses a snapshot, the library discards the snapshot's reply but goes on waiting
 * for it, and would send that follower only heartbeats for the rest of the term. A failed heartbeat ends that wait, and a
 * refused one makes it probe the follower's log. So that is what it gets, if only heartbeats follow a snapshot. Where
 * nothing was wrong, it costs one probe.
 */
final class SnapshotSends {
    private enum Stage {
        UNDER_WAY,
        ENDED,
        WAIT_ENDED
    }

    private record Send(InstallSnapshotRequest request, Stage stage) {
        Send at(Stage next) {
            return new Send(request, next);
        }
    }

    /** The last one to each follower. */
    private final Map<String, Send> sends = new ConcurrentHashMap<>();

    /** Whether a follower is copying or loading this node's snapshot. */
    boolean areUnderWay() {
        return sends.values().stream().anyMatch(send -> send.stage == Stage.UNDER_WAY);
    }

    /** Notes a request, and returns the reply that the library is to see. */
    CompletableFuture<Message> follow(Message request, CompletableFuture<Message> reply) {
        if (request instanceof InstallSnapshotRequest install) {
            Send send = new Send(install, Stage.UNDER_WAY);
            sends.put(install.getPeerId(), send);
            return reply.whenComplete(
                    (unused, failure) -> sends.replace(install.getPeerId(), send, send.at(Stage.ENDED)));
        }
        if (!sends.isEmpty() && request instanceof AppendEntriesRequest append) {
            Send send = sends.get(append.getPeerId());
            if (send != null && send.stage != Stage.UNDER_WAY) {
                return afterSnapshot(send, append, reply);
            }
        }
        return reply;
    }

    private CompletableFuture<Message> afterSnapshot(
            Send send, AppendEntriesRequest append, CompletableFuture<Message> reply) {
        boolean heartbeat = append.getEntriesCount() == 0 && !append.hasData();
        if (!heartbeat || append.getTerm() != send.request.getTerm()) {
            sends.remove(append.getPeerId(), send);
            return reply;
        }
        return reply.thenApply(answer -> {
            if (!(answer instanceof AppendEntriesResponse response) || !response.getSuccess()) {
                return answer;
            }
            if (send.stage == Stage.ENDED && sends.replace(append.getPeerId(), send, send.at(Stage.WAIT_ENDED))) {
                throw ErrorCode.UNAVAILABLE.exception("nothing but a heartbeat has followed a snapshot");
            }
            boolean probe = send.stage == Stage.WAIT_ENDED && sends.remove(append.getPeerId(), send);
            return probe
                    ? response.toBuilder().setSuccess(false).setLastLogIndex(0).build()
                    : answer;
        });
    }
}
