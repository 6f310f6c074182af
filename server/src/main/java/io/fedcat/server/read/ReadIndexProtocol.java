package io.fedcat.server.read;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Network;
import io.fedcat.server.rejoin.RejoinGate;
import io.fedcat.server.state.Applied;
import io.fedcat.server.state.Leadership;
import io.fedcat.server.state.ReplicatedCatalog;
import io.fedcat.server.storage.DiskState;
import io.fedcat.server.storage.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs and answers majority rounds, on the peer loop. The node that wants to read asks the voters itself, and counts its
 * own answer among theirs. So a follower needs one round trip, where asking the leader to run the round would take two.
 */
public final class ReadIndexProtocol {
    private static final long TIMEOUT_MS = 1000;

    /** A frozen voter would otherwise owe thousands of answers, and giving them all up would stall the loop. */
    private static final int MAX_OWED = 128;

    private final Member self;
    private final Network peers;
    private final RejoinGate gate;
    private final DiskState disk;
    private final ReplicatedCatalog machine;

    private final Map<Member, Integer> owed = new HashMap<>();
    private Position newestRevealed = Position.NONE;
    private long newestRevealedHash;

    public ReadIndexProtocol(Member self, Network peers, RejoinGate gate, DiskState disk, ReplicatedCatalog machine) {
        this.self = self;
        this.peers = peers;
        this.gate = gate;
        this.disk = disk;
        this.machine = machine;
    }

    /** @param question how many reads the asker's round is for */
    public CompletableFuture<byte[]> answer(Member asker, byte[] question) {
        if (!gate.isOpen()) {
            return CompletableFuture.failedFuture(
                    ErrorCode.UNAVAILABLE.exception("%s is still recovering", self.name()));
        }
        Leadership leadership = machine.leadership();
        if (leadership != null && leadership.voters().contains(asker)) {
            leadership.readRate().add(new ByteReader(question).number(), System.nanoTime());
        }
        boolean cleared = gate.isCleared();
        return CompletableFuture.completedFuture(standing(cleared, disk.view()).encode());
    }

    /** The leader's reply in a {@link ReplicaRound}, with a catalog that is at least as new as the entry that the reply names. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    public record LeaderReply(byte[] encoded, Applied revealed) {}

    /** Null unless this node would answer a round as the established leader. */
    public @Nullable LeaderReply replyAsLeader() {
        Leadership leadership = machine.leadership();
        if (leadership == null || !gate.isOpen()) {
            return null;
        }
        ReadIndexReply reply = standing(gate.isCleared(), disk.view());
        return reply.leads() && reply.term() == leadership.term()
                ? new LeaderReply(reply.encode(), leadership.revealed())
                : null;
    }

    /** A round among those who made the majority last time, if there was one with a leader, and otherwise among all. */
    CompletableFuture<Confirmation> confirmAfter(@Nullable Confirmation last, long reads) {
        List<Member> voters = disk.voters();
        return confirm(
                last == null || last.leader() == null
                        ? voters
                        : voters.stream()
                                .filter(voter -> last.answered().contains(voter.toString()))
                                .toList(),
                reads);
    }

    /** A round among these nodes and this one. It fails once all have answered or failed without making a majority. */
    public CompletableFuture<Confirmation> confirm(List<Member> nodes) {
        return confirm(nodes, 0);
    }

    private CompletableFuture<Confirmation> confirm(List<Member> nodes, long reads) {
        Leadership leadership = machine.leadership();
        if (leadership != null) {
            leadership.readRate().add(reads, System.nanoTime());
        }
        CompletableFuture<Confirmation> result = new CompletableFuture<>();
        ReadQuorum tally = begin(result);
        byte[] question = new ByteWriter().number(reads).toArray();
        List<CompletableFuture<?>> questions = new ArrayList<>(nodes.size());
        for (Member node : nodes) {
            if (!node.equals(self) && owed.getOrDefault(node, 0) < MAX_OWED) {
                questions.add(ask(node, question)
                        .thenAccept(answer -> tally.add(node.toString(), ReadIndexReply.decode(answer))
                                .ifPresent(result::complete)));
            }
        }
        CompletableFuture.allOf(questions.toArray(CompletableFuture<?>[]::new)).whenComplete((unused, someFailure) -> {
            if (!result.isDone()) {
                result.completeExceptionally(ErrorCode.UNAVAILABLE.exception("no majority agreed"));
            }
        });
        return result.thenApply(this::remember);
    }

    private CompletableFuture<byte[]> ask(Member node, byte[] question) {
        owed.merge(node, 1, Integer::sum);
        return peers.call(node, MessageType.CONFIRM, question, TIMEOUT_MS)
                .whenComplete((answer, failure) ->
                        owed.computeIfPresent(node, (same, count) -> count > 1 ? count - 1 : null));
    }

    private Confirmation remember(Confirmation confirmation) {
        if (newestRevealed.isBehind(confirmation.revealed())) {
            newestRevealed = confirmation.revealed();
            newestRevealedHash = confirmation.hash();
        }
        return confirmation;
    }

    /** A tally that holds this node's own answer. */
    private ReadQuorum begin(CompletableFuture<Confirmation> result) {
        boolean open = gate.isOpen();
        boolean cleared = gate.isCleared();
        DiskState.View view = disk.view();
        ReadIndexReply own = standing(cleared, view);
        boolean settled = own.logEnd().equals(newestRevealed);
        ReadQuorum tally =
                new ReadQuorum(settled ? own.logEnd() : Position.NONE, newestRevealedHash, spelt(view.voters()));
        if (open) {
            tally.add(self.toString(), own).ifPresent(result::complete);
        }
        return tally;
    }

    /** @param cleared read before {@code view}, which could otherwise be from before the node had caught up */
    private ReadIndexReply standing(boolean cleared, DiskState.View view) {
        // The least term counts, since this node may have voted in it before its disk went back.
        long term = Math.max(view.term(), gate.leastTerm());
        Position logEnd = cleared ? view.position() : Position.NONE;
        Leadership leadership = machine.leadership();
        if (leadership == null
                || !leadership.isEstablished()
                || leadership.term() != term
                || !machine.isCorroborated()) {
            return new ReadIndexReply(term, logEnd, 0, 0, 0, List.of());
        }
        Applied revealed = leadership.revealed();
        return new ReadIndexReply(
                term,
                logEnd,
                revealed.index(),
                revealed.hash(),
                leadership.committedIndex(),
                spelt(leadership.voters()));
    }

    /** With their addresses, since a removed voter may still run after another has taken its name. */
    private static List<String> spelt(List<Member> members) {
        return members.stream().map(Member::toString).toList();
    }
}
