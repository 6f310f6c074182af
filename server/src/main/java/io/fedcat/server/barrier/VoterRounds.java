package io.fedcat.server.barrier;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.raft.RaftInbox;
import io.fedcat.server.raft.RaftNode;
import io.fedcat.server.state.Machine;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A voter's rounds, which it runs among the voters itself. */
public final class VoterRounds implements Rounds {
    private final Member self;
    private final Confirmer confirmer;
    private final Machine machine;
    private final RaftInbox inbox;

    private volatile boolean leftOut;
    private @Nullable Confirmation last;

    public VoterRounds(Member self, Confirmer confirmer, RaftNode raft) {
        this.self = self;
        this.confirmer = confirmer;
        this.machine = raft.machine();
        this.inbox = raft.inbox();
    }

    @Override
    public CompletableFuture<Long> begin(boolean troubled) {
        return confirmer.confirmAfter(troubled ? null : last).thenApply(this::confirmed);
    }

    /** Whether the last round showed that this node is not a voter, which its own log may never tell it. */
    public boolean isLeftOut() {
        return leftOut;
    }

    private long confirmed(Confirmation confirmation) {
        last = confirmation;
        leftOut = !confirmation.voters().contains(self.name());
        if (leftOut) {
            // No leader sends it entries any more, so it would never catch up.
            throw ErrorCode.UNAVAILABLE.exception("%s is not a voter", self.name());
        }
        if (machine.appliedIndex() < confirmation.committed().index() && machine.leadership() == null) {
            inbox.learnCommit(confirmation.committed());
        }
        return confirmation.revealed().index();
    }
}
