package io.fedcat.server.read;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.state.Checkpoint;
import io.fedcat.server.state.ReplicatedCatalog;
import io.fedcat.server.storage.Position;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A voter's rounds, which it runs among the voters itself. */
public final class VoterRounds implements Rounds {
    private final Member self;
    private final ReadIndexProtocol readIndex;
    private final ReplicatedCatalog machine;
    private final Consumer<Position> learnCommit;

    private volatile boolean leftOut;
    private @Nullable Confirmation last;

    /** @param learnCommit has this node apply an entry that a round found committed, ahead of the next heartbeat */
    public VoterRounds(
            Member self, ReadIndexProtocol readIndex, ReplicatedCatalog machine, Consumer<Position> learnCommit) {
        this.self = self;
        this.readIndex = readIndex;
        this.machine = machine;
        this.learnCommit = learnCommit;
    }

    @Override
    public CompletableFuture<Checkpoint> begin(boolean troubled, long reads) {
        return readIndex.confirmAfter(troubled ? null : last, reads).thenApply(this::confirmed);
    }

    /** Whether the last round showed that this node is not a voter, which its own log may never tell it. */
    public boolean isLeftOut() {
        return leftOut;
    }

    private Checkpoint confirmed(Confirmation confirmation) {
        last = confirmation;
        leftOut = !confirmation.voters().contains(self.toString());
        if (leftOut) {
            // No leader sends it entries any more, so it would never catch up.
            throw ErrorCode.UNAVAILABLE.exception("%s is not a voter", self.name());
        }
        if (machine.appliedIndex() < confirmation.committed().index() && machine.leadership() == null) {
            learnCommit.accept(confirmation.committed());
        }
        return new Checkpoint(confirmation.revealed().index(), confirmation.hash());
    }
}
