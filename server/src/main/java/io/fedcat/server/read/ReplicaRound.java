package io.fedcat.server.read;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.storage.Position;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A round whose quorum a read replica counts itself, on the peer loop. The replica asks the leader for its changes and some
 * other voters for their terms, all at once, so the round takes one round trip. The replica has no vote, and adds no answer
 * of its own. {@code journal/decisions/thin-replicas.md} has the safety argument.
 */
public final class ReplicaRound {
    private final ReadQuorum quorum = new ReadQuorum(Position.NONE, 0, List.of());
    private final CompletableFuture<Void> confirmed = new CompletableFuture<>();
    private final String leader;
    private int unanswered;
    private boolean someFailed;

    /** @param asked how many voters are asked, the leader included. Each must be asked after the round has begun. */
    public ReplicaRound(Member leader, int asked) {
        this.leader = leader.toString();
        this.unanswered = asked;
    }

    /** What a replica asks a voter that does not lead. The question counts no reads. */
    public static byte[] question() {
        return new byte[1];
    }

    /** Completes once the entry that came with the leader's reply may be served, or fails once that cannot happen. */
    public CompletableFuture<Void> confirmed() {
        return confirmed;
    }

    public void answered(Member voter, byte[] reply) {
        // A quorum for a later leader says nothing of the entry that this leader sent.
        quorum.add(voter.toString(), ReadIndexReply.decode(reply))
                .filter(confirmation -> leader.equals(confirmation.leader()))
                .ifPresent(confirmation -> confirmed.complete(null));
        countOff();
    }

    /** One of the voters will not answer. */
    public void failed() {
        someFailed = true;
        countOff();
    }

    /** Whether every voter that was asked has answered, and they made no quorum. The leader has probably been deposed. */
    public boolean isRejected() {
        return confirmed.isCompletedExceptionally() && !someFailed;
    }

    private void countOff() {
        if (--unanswered == 0 && !confirmed.isDone()) {
            confirmed.completeExceptionally(ErrorCode.UNAVAILABLE.exception("no majority agreed"));
        }
    }
}
