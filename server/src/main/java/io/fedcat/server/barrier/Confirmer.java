package io.fedcat.server.barrier;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.disk.DiskState;
import io.fedcat.server.gate.Gate;
import io.fedcat.server.peer.Peers;
import io.fedcat.server.peer.Verb;
import io.fedcat.server.state.Leadership;
import io.fedcat.server.state.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs and answers majority rounds, on the peer loop. The node that wants to read asks the voters itself, and counts its
 * own term among theirs. So a follower needs one round trip, where asking the leader to run the round would take two.
 */
public final class Confirmer {
    private static final long TIMEOUT_MS = 1000;
    private static final byte[] QUESTION = {};

    private final Member self;
    private final Peers peers;
    private final Gate gate;
    private final DiskState disk;
    private final Machine machine;

    public Confirmer(Member self, Peers peers, Gate gate, DiskState disk, Machine machine) {
        this.self = self;
        this.peers = peers;
        this.gate = gate;
        this.disk = disk;
        this.machine = machine;
    }

    public CompletableFuture<byte[]> answer(Member unusedAsker, byte[] unusedQuestion) {
        return gate.isOpen()
                ? CompletableFuture.completedFuture(standing().encode())
                : CompletableFuture.failedFuture(
                        ErrorCode.UNAVAILABLE.exception("%s is still recovering", self.name()));
    }

    /** A round among the voters. After one that went well, it asks no more of them than it needs. */
    CompletableFuture<Confirmation> confirmAfter(@Nullable Confirmation last) {
        boolean leaderSuffices = last != null
                && last.voters().size() <= 3
                && !last.leader().equals(self)
                && last.voters().contains(self.name());
        return confirm(last != null && leaderSuffices ? List.of(last.leader()) : disk.voters());
    }

    /** A round among these nodes and this one. It fails once all have answered or failed without making a majority. */
    public CompletableFuture<Confirmation> confirm(List<Member> nodes) {
        CompletableFuture<Confirmation> result = new CompletableFuture<>();
        Tally tally = new Tally();
        if (gate.isOpen()) {
            tally.add(self, standing()).ifPresent(result::complete);
        }
        List<CompletableFuture<?>> questions = new ArrayList<>(nodes.size());
        for (Member node : nodes) {
            if (!node.equals(self)) {
                questions.add(peers.call(node, Verb.CONFIRM, QUESTION, TIMEOUT_MS)
                        .thenAccept(answer ->
                                tally.add(node, Standing.decode(answer)).ifPresent(result::complete)));
            }
        }
        CompletableFuture.allOf(questions.toArray(CompletableFuture<?>[]::new)).whenComplete((unused, someFailure) -> {
            if (!result.isDone()) {
                result.completeExceptionally(ErrorCode.UNAVAILABLE.exception("no majority confirmed a leader"));
            }
        });
        return result;
    }

    /** The least term counts, since this node may have voted in it before its disk went back. */
    private Standing standing() {
        Leadership leadership = machine.leadership();
        long term = Math.max(disk.term(), gate.leastTerm());
        if (leadership == null || !leadership.isEstablished() || leadership.term() != term) {
            return new Standing(term, 0, List.of());
        }
        return new Standing(
                term,
                leadership.visibleIndex(),
                leadership.voters().stream().map(Member::name).toList());
    }
}
