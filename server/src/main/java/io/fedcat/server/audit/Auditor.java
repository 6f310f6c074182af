package io.fedcat.server.audit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Network;
import io.fedcat.server.peer.Peers;
import io.fedcat.server.runtime.Halt;
import io.fedcat.server.state.Checkpoint;
import io.fedcat.server.state.ReplicatedCatalog;
import io.fedcat.server.storage.Position;
import io.fedcat.server.trust.VotersOnly;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares this node's running hash with each voter's, on the peer loop. The node halts if a majority of the voters differ
 * from it. The leader has no special say, so a leader that differs stops itself and no other node.
 *
 * <p>The other nodes check each read against the leader's hash. So a leader may serve only while it is corroborated: a
 * majority has matched all that it loaded from its disk, and any voter that differs now is outvoted.
 */
public final class Auditor {
    private static final Logger LOG = LoggerFactory.getLogger(Auditor.class);
    private static final long PERIOD_MS = 100;
    private static final long PERIOD_AT_START_MS = 20;
    private static final long TIMEOUT_MS = 1000;
    private static final long NO_TERM = 0;

    /** The result of comparing with one voter, at the last entry that both nodes had applied. */
    private record Comparison(long index, boolean equal) {}

    private final Member self;
    private final Network peers;
    private final ReplicatedCatalog machine;
    private final Corroboration corroboration;
    private final Backlogs backlogs;
    private final Supplier<List<Member>> voters;
    private final Map<Member, Comparison> latest = new HashMap<>();
    private final Set<Member> asking = new HashSet<>();

    /** A majority must match this node at or after this entry, once. It is 0 from then on. */
    private long unmatchedIndex;

    private boolean disputed;

    /** @param loadedIndex the last entry on this node's disk when it started; 0 if it has none */
    public Auditor(
            Member self,
            Network peers,
            ReplicatedCatalog machine,
            Corroboration corroboration,
            Backlogs backlogs,
            Supplier<List<Member>> voters,
            long loadedIndex) {
        this.corroboration = corroboration;
        this.backlogs = backlogs;
        this.self = self;
        this.peers = peers;
        this.machine = machine;
        this.voters = voters;
        this.unmatchedIndex = loadedIndex;
        machine.setCorroborated(loadedIndex == 0);
    }

    public void start() {
        peers.loop().execute(this::askAll);
    }

    /**
     * Gives the checkpoint at the asker's last applied entry, or at this node's own if that is earlier, and its backlog. A question that names
     * a term is a leader's {@link Corroboration}, which shares this connection because a new leader finds it open.
     */
    public CompletableFuture<byte[]> answer(Member asker, byte[] question) {
        ByteReader in = new ByteReader(question);
        long index = in.number();
        long term = in.number();
        if (term != NO_TERM) {
            return corroboration.answer(asker, new Position(term, index), in);
        }
        Checkpoint found = machine.checkpoints()
                .at(Math.min(index, machine.appliedIndex()))
                .orElse(Checkpoint.NONE);
        return CompletableFuture.completedFuture(
                found.write(new ByteWriter()).number(backlogs.own()).toArray());
    }

    /**
     * Anybody may ask what this node has applied. Only a voter may name a term, since that question is kept until its entry
     * has been applied, which may be never.
     */
    public Peers.Handler handler(VotersOnly votersOnly) {
        Peers.Handler guarded = votersOnly.guard(this::answer);
        return (asker, question) -> namesATerm(question) ? guarded.handle(asker, question) : answer(asker, question);
    }

    private static boolean namesATerm(byte[] question) {
        ByteReader in = new ByteReader(question);
        long unusedIndex = in.number();
        return in.number() != NO_TERM;
    }

    private void askAll() {
        peers.loop().schedule(this::askAll, unmatchedIndex == 0 ? PERIOD_MS : PERIOD_AT_START_MS, MILLISECONDS);
        if (machine.leadership() != null) {
            // A leader has applied all that it loaded, though its log may have been truncated or end in a change of
            // voters.
            unmatchedIndex = Math.min(unmatchedIndex, machine.appliedIndex());
        }
        byte[] question =
                new ByteWriter().number(machine.appliedIndex()).number(NO_TERM).toArray();
        for (Member voter : voters.get()) {
            if (!voter.equals(self) && asking.add(voter)) {
                peers.call(voter, MessageType.AUDIT, question, TIMEOUT_MS).whenComplete((answer, failure) -> {
                    asking.remove(voter);
                    compare(voter, failure == null ? hear(voter, new ByteReader(answer)) : Checkpoint.NONE);
                });
            }
        }
        judge();
    }

    /** A release before level 13 does not say what its backlog is. */
    private Checkpoint hear(Member voter, ByteReader answer) {
        Checkpoint theirs = Checkpoint.read(answer);
        if (answer.remaining() > 0 && theirs.index() > 0) {
            backlogs.heard(voter, theirs.index(), answer.number(), System.nanoTime());
        }
        return theirs;
    }

    private void compare(Member voter, Checkpoint theirs) {
        machine.checkpoints()
                .at(theirs.index())
                .ifPresentOrElse(
                        own -> latest.put(voter, new Comparison(own.index(), own.equals(theirs))),
                        () -> latest.remove(voter));
        judge();
    }

    private void judge() {
        List<Member> all = voters.get();
        List<String> differing = all.stream()
                .filter(voter -> isCompared(voter, comparison -> !comparison.equal))
                .map(voter -> voter.name() + " at entry " + requireNonNull(latest.get(voter)).index)
                .toList();
        if (differing.size() > all.size() / 2) {
            throw Halt.because(
                    "this node's catalog has diverged: the running hash of what it applied differs from that of "
                            + differing + ", a majority of the voters",
                    () ->
                            "Keep a copy of its data directory, since this takes a bug or a broken assumption. Then, while the other voters serve,"
                                    + " empty the directory and start the node: it will catch up from them. A read replica only needs to be started.",
                    null);
        }
        if (isMatchedByMajority(all, unmatchedIndex)) {
            unmatchedIndex = 0;
        }
        boolean disputedNow = !differing.isEmpty() && !isMatchedByMajority(all, 0);
        if (disputedNow && !disputed) {
            LOG.error(
                    "What this node applied differs from what {} did, and no majority shows which is right. Nothing is"
                            + " served until one does. Start the voters that are down.",
                    differing);
        }
        disputed = disputedNow;
        machine.setCorroborated(unmatchedIndex == 0 && !disputed);
    }

    private boolean isMatchedByMajority(List<Member> all, long fromIndex) {
        long matching = all.stream()
                .filter(voter -> voter.equals(self)
                        || isCompared(voter, comparison -> comparison.equal && comparison.index >= fromIndex))
                .count();
        return matching > all.size() / 2;
    }

    private boolean isCompared(Member voter, Predicate<Comparison> result) {
        Comparison comparison = latest.get(voter);
        return comparison != null && result.test(comparison);
    }
}
