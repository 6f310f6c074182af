package io.fedcat.server.audit;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Network;
import io.fedcat.server.state.Checkpoint;
import io.fedcat.server.state.Leadership;
import io.fedcat.server.state.ReplicatedCatalog;
import io.fedcat.server.storage.Position;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * Has a leader reveal an entry only once a majority of the voters have applied it, and have reached the leader's running
 * hash. No cut and no outcome shows an entry before it is revealed, so a leader that goes wrong tells nobody before the
 * {@link Auditor} stops it. It runs on the peer loop.
 *
 * <p>No question is repeated. The leader ticks four times a second, and a hash that matches covers all earlier entries.
 */
public final class Corroboration {
    private static final long TIMEOUT_MS = 1000;

    /** A frozen voter would otherwise owe thousands of answers, and giving them all up would stall the loop. */
    private static final int MAX_OWED = 128;

    private final Member self;
    private final Network peers;
    private final ReplicatedCatalog machine;
    private final BiConsumer<Member, Position> learnCommit;
    private final Map<Member, Integer> owed = new HashMap<>();

    /** The last entry at which each voter had this node's hash. */
    private final Map<Member, Long> matchedThrough = new HashMap<>();

    /** @param learnCommit has this node apply an entry ahead of the next heartbeat, if the one who names it is its leader */
    public Corroboration(
            Member self, Network peers, ReplicatedCatalog machine, BiConsumer<Member, Position> learnCommit) {
        this.self = self;
        this.peers = peers;
        this.machine = machine;
        this.learnCommit = learnCommit;
    }

    public void start() {
        machine.revealOnlyWhenTold((leadership, index) -> peers.loop().execute(() -> askAll(leadership, index)));
    }

    /** Answers once this node has applied the entry. */
    CompletableFuture<Checkpoint> answer(Member leader, Position committed) {
        if (machine.appliedIndex() < committed.index()) {
            learnCommit.accept(leader, committed);
        }
        return machine.checkpoints().onceApplied(committed.index());
    }

    /** The leader asks as it begins to apply the entry, so that all the voters apply it side by side. */
    private void askAll(Leadership leadership, long index) {
        CompletableFuture<Checkpoint> own = machine.checkpoints().onceApplied(index);
        byte[] question =
                new ByteWriter().number(index).number(leadership.term()).toArray();
        for (Member voter : leadership.voters()) {
            if (voter.equals(self)) {
                count(leadership, self, own, own);
            } else if (owed.getOrDefault(voter, 0) < MAX_OWED) {
                count(leadership, voter, ask(voter, question), own);
            }
        }
    }

    private CompletableFuture<Checkpoint> ask(Member voter, byte[] question) {
        owed.merge(voter, 1, Integer::sum);
        return peers.call(voter, MessageType.AUDIT, question, TIMEOUT_MS)
                .whenComplete((answer, failure) ->
                        owed.computeIfPresent(voter, (same, count) -> count > 1 ? count - 1 : null))
                .thenApply(answer -> Checkpoint.read(new ByteReader(answer)));
    }

    private void count(
            Leadership leadership,
            Member voter,
            CompletableFuture<Checkpoint> theirs,
            CompletableFuture<Checkpoint> own) {
        var unused = theirs.thenAcceptBothAsync(
                own,
                (their, our) -> {
                    if (their.equals(our)) {
                        matchedThrough.merge(voter, our.index(), Math::max);
                        leadership.reveal(matchedByMajority(leadership.voters()));
                    }
                },
                peers.loop());
    }

    private long matchedByMajority(List<Member> voters) {
        return voters.stream()
                .map(voter -> matchedThrough.getOrDefault(voter, 0L))
                .sorted(Comparator.reverseOrder())
                .toList()
                .get(voters.size() / 2);
    }
}
