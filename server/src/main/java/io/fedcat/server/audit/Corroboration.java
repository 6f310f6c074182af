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
import java.util.OptionalLong;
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

    /** An entry of so many commands takes long enough that the followers should begin it when the leader does. */
    private static final int COMMANDS_WORTH_A_NOTICE = 16;

    /** It follows the entry and the term. A release before level 13 sends none, and takes each for {@link #HASH}. */
    private enum Question {
        /** The leader's own hash follows. */
        HASH,
        /** It only says that the entry is committed. */
        NOTICE,
        /** See {@link Succession#attestedBefore}. */
        ATTESTED
    }

    private static final List<Question> QUESTIONS = List.of(Question.values());

    private final Member self;
    private final Network peers;
    private final ReplicatedCatalog machine;
    private final Succession succession;
    private final BiConsumer<Member, Position> learnCommit;
    private final Map<Member, Integer> owed = new HashMap<>();

    /** The last entry at which each voter had this node's hash. */
    private final Map<Member, Long> matchedThrough = new HashMap<>();

    private long ledTerm;
    private OptionalLong attestedBeforeLeading = OptionalLong.empty();

    /** @param learnCommit has this node apply an entry ahead of the next heartbeat, if the one who names it is its leader */
    public Corroboration(
            Member self,
            Network peers,
            ReplicatedCatalog machine,
            Succession succession,
            BiConsumer<Member, Position> learnCommit) {
        this.self = self;
        this.peers = peers;
        this.machine = machine;
        this.succession = succession;
        this.learnCommit = learnCommit;
    }

    public void start() {
        machine.revealOnlyWhenTold((leadership, index, commands) -> {
            if (commands >= COMMANDS_WORTH_A_NOTICE) {
                byte[] notice = question(leadership, index, Question.NOTICE).toArray();
                peers.loop().execute(() -> askOthers(leadership, notice, (voter, nothing) -> {}));
            }
            var unused = machine.checkpoints()
                    .onceApplied(index)
                    .thenAcceptAsync(own -> compareWithAll(leadership, own), peers.loop());
        });
    }

    /** @param rest of the question, after the entry that it names */
    CompletableFuture<byte[]> answer(Member leader, Position committed, ByteReader rest) {
        Question question = rest.remaining() == 0 ? Question.HASH : rest.oneOf(QUESTIONS);
        if (machine.appliedIndex() < committed.index()) {
            learnCommit.accept(leader, committed);
        }
        if (question == Question.HASH) {
            succession.learnOfForerunners();
            Checkpoint leaders =
                    rest.remaining() == 0 ? Checkpoint.NONE : new Checkpoint(committed.index(), rest.signed());
            CompletableFuture<Checkpoint> own = machine.checkpoints().onceApplied(committed.index());
            return own.thenApplyAsync(
                    found -> attest(leader, committed.term(), leaders, found)
                            .write(new ByteWriter())
                            .toArray(),
                    own.isDone() ? Runnable::run : peers.loop());
        }
        ByteWriter answer = Checkpoint.NONE.write(new ByteWriter());
        if (question == Question.ATTESTED) {
            succession.attestedBefore(committed.term()).ifPresent(answer::number);
        }
        return CompletableFuture.completedFuture(answer.toArray());
    }

    private Checkpoint attest(Member leader, long term, Checkpoint leaders, Checkpoint own) {
        if (own.equals(Checkpoint.NONE) || !succession.attest(term, own.index())) {
            return Checkpoint.NONE;
        }
        if (own.equals(leaders)) {
            succession.matched(leader, own.index());
        }
        return own;
    }

    private void compareWithAll(Leadership leadership, Checkpoint own) {
        if (ledTerm != leadership.term()) {
            ledTerm = leadership.term();
            attestedBeforeLeading = succession.attestedBefore(ledTerm);
        }
        if (!succession.attest(leadership.term(), own.index())) {
            return;
        }
        count(leadership, self, own);
        askOthers(
                leadership,
                question(leadership, own.index(), Question.HASH)
                        .signed(own.hash())
                        .toArray(),
                (voter, answer) -> {
                    if (Checkpoint.read(answer).equals(own)) {
                        count(leadership, voter, own);
                    }
                });
        if (leadership.isEstablished()) {
            machine.lastMatch().forget();
            succession.learnOfForerunners();
        } else {
            attestedBeforeLeading.ifPresent(attested -> tryToInherit(leadership, attested));
        }
    }

    private void tryToInherit(Leadership leadership, long attestedHere) {
        askOthers(leadership, question(leadership, 0, Question.ATTESTED).toArray(), (voter, answer) -> {
            var unused = Checkpoint.read(answer);
            if (answer.remaining() > 0) {
                succession.inherit(leadership, Math.max(attestedHere, answer.number()));
            }
        });
    }

    private static ByteWriter question(Leadership leadership, long index, Question kind) {
        return new ByteWriter().number(index).number(leadership.term()).number(QUESTIONS.indexOf(kind));
    }

    private void askOthers(Leadership leadership, byte[] question, BiConsumer<Member, ByteReader> onAnswer) {
        for (Member voter : leadership.voters()) {
            if (!voter.equals(self) && owed.getOrDefault(voter, 0) < MAX_OWED) {
                owed.merge(voter, 1, Integer::sum);
                var unused = peers.call(voter, MessageType.AUDIT, question, TIMEOUT_MS)
                        .whenComplete((answer, failure) -> {
                            owed.computeIfPresent(voter, (same, count) -> count > 1 ? count - 1 : null);
                            if (failure == null) {
                                onAnswer.accept(voter, new ByteReader(answer));
                            }
                        });
            }
        }
    }

    private void count(Leadership leadership, Member voter, Checkpoint matched) {
        matchedThrough.merge(voter, matched.index(), Math::max);
        leadership.reveal(matchedByMajority(leadership.voters()));
    }

    private long matchedByMajority(List<Member> voters) {
        return voters.stream()
                .map(voter -> matchedThrough.getOrDefault(voter, 0L))
                .sorted(Comparator.reverseOrder())
                .toList()
                .get(voters.size() / 2);
    }
}
