package io.fedcat.server.simulation;

import io.fedcat.catalog.Command;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.error.CatalogException;
import io.fedcat.server.state.Leadership;
import io.fedcat.server.storage.Generations;
import io.fedcat.server.storage.Position;
import io.fedcat.server.storage.VoterSet;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plain Raft, which trusts its disk. Each message goes through the gate, on the way out and on the way in. */
final class Raft {
    private enum Role {
        FOLLOWER,
        CANDIDATE,
        LEADER
    }

    private record Reply(long term, boolean granted) {}

    /** A reply, with the generations that every Raft message carries. */
    private record Envelope(Reply reply, Generations generations) {}

    private final Incarnation node;
    private final Storage storage;
    private final Wire wire;
    private final Ledger ledger;

    private Role role = Role.FOLLOWER;
    private final Set<Member> votes = new HashSet<>();
    private final Map<Member, Integer> acknowledged = new HashMap<>();

    /** On a leader it runs ahead of the disk. */
    private Log log;

    private int committed;
    private int applied;
    private @Nullable Runnable killAfterTruncating;

    Raft(Incarnation node, Storage storage, Wire wire, Ledger ledger) {
        this.node = node;
        this.storage = storage;
        this.wire = wire;
        this.ledger = ledger;
        this.log = storage.now().log();
    }

    long term() {
        return storage.now().term();
    }

    boolean leads() {
        return role == Role.LEADER;
    }

    Log log() {
        return log;
    }

    VoterSet voters() {
        return storage.now().with(log).voters();
    }

    void killAfterTruncating(@Nullable Runnable kill) {
        killAfterTruncating = kill;
    }

    void campaign() {
        if (!voters().all().contains(node.self) || !node.gate.passesPreVote(log.end())) {
            return;
        }
        long term = term() + 1;
        follow(term);
        storage.store(term, node.self);
        Position end = log.end();
        if (!node.gate.passesVote(term, end)) {
            return;
        }
        role = Role.CANDIDATE;
        votes.clear();
        for (Member voter : others()) {
            send(Wire.Kind.VOTE, voter, other -> other.vote(node.self, term, end), () -> countVote(voter));
        }
        countVote(node.self);
    }

    /** Adds a command to a leader's log, without syncing or sending it. */
    void write() {
        if (leads() && node.machine.leadership() != null) {
            add(voters(), false);
        }
    }

    /** Begins a change, if this leader has finished the last one. */
    void changeVoters(List<Member> next) {
        if (leads() && !voters().isJoint() && applied == log.size()) {
            add(new VoterSet(next, voters().current()), true);
        }
    }

    void sync() {
        storage.store(log);
        if (leads()) {
            countAcknowledgement(node.self, log.size());
        }
    }

    void replicate() {
        others().forEach(voter -> replicate(voter, log.size()));
    }

    void replicate(Member to, int upTo) {
        if (!leads() || to.equals(node.self)) {
            return;
        }
        long term = term();
        Log sent = log.upTo(upTo);
        int news = Math.min(committed, upTo);

        node.disk.sending(sent.end());
        send(Wire.Kind.APPEND, to, other -> other.append(term, sent, news), () -> countAcknowledgement(to, upTo));
    }

    void learnCommit(Position end) {
        if (!leads() && term() == end.term() && log.holds(end)) {
            committed = Math.max(committed, (int) end.index());
        }
    }

    void apply() {
        while (applied < committed) {
            Entry entry = log.at(++applied);
            boolean own = leads() && entry.term() == term();
            if (!entry.configures()) {
                ByteBuffer logged = ByteBuffer.allocate(node.diverged ? 1 : 0);
                node.machine.apply(entry.term(), applied, logged, List.of(new Command.Tick(0, 0, 1)));
                Leadership leadership = node.machine.leadership();
                if (own && leadership != null) {
                    long index = applied;
                    leadership.onceAllIsRevealed().thenRun(() -> ledger.show(index));
                }
            } else if (own) {
                configured(entry.voters());
            }
        }
    }

    private void configured(VoterSet voters) {
        Leadership leadership = node.machine.leadership();
        if (leadership == null) {
            node.machine.lead(term(), voters.current());
        } else if (!voters.isJoint()) {
            leadership.votersCommitted(voters.current());
        }
        if (voters.isJoint()) {
            add(VoterSet.of(voters.current()), true);
        } else if (!voters.current().contains(node.self)) {
            follow(term());
        }
    }

    private Reply vote(Member candidate, long term, Position end) {
        if (node.disk.waivesVote(node.self, end)) {
            return new Reply(0, true);
        }
        if (!node.gate.passesVote(term, end)) {
            return new Reply(0, false);
        }
        if (term > term()) {
            follow(term);
        }
        if (term == term() && storage.now().vote() == null && !end.isBehind(log.end())) {
            storage.store(term, candidate);
        }
        return new Reply(
                term(), term == term() && candidate.equals(storage.now().vote()));
    }

    private Reply append(long term, Log sent, int news) {
        if (!node.gate.passesLeader(term)) {
            return new Reply(node.gate.leastTerm(), false);
        }
        if (term < term()) {
            return new Reply(term(), false);
        }
        follow(term);
        if (!log.startsWith(sent)) {
            if (storage.truncateFor(sent) && killAfterTruncating != null) {
                killAfterTruncating.run();
                return new Reply(0, false);
            }
            log = sent;
            sync();
        }
        committed = Math.max(committed, news);
        return new Reply(term, true);
    }

    private void send(Wire.Kind kind, Member to, Function<Raft, Reply> request, Runnable ifGranted) {
        long term = term();
        Generations sent = node.gate.generations().stored();
        Consumer<Envelope> onReply = envelope -> {
            node.gate.generations().record(envelope.generations);
            Reply reply = envelope.reply;
            if (reply.term > term()) {
                follow(reply.term);
            } else if (reply.granted && term == term()) {
                ifGranted.run();
            }
        };
        Function<Incarnation, Optional<Envelope>> handler = other -> {
            other.gate.generations().record(sent);
            return Optional.of(new Envelope(
                    request.apply(other.raft), other.gate.generations().stored()));
        };
        if (!node.recount.isNeeded()) {
            wire.call(kind, node, to, handler, onReply, () -> {});
            return;
        }
        node.recount.call(term, to, () -> wire.ask(kind, node, to, handler)).whenComplete((reply, failure) -> {
            if (failure == null) {
                wire.post(kind, to, node, () -> onReply.accept(reply));
            } else if (failure.getCause() instanceof CatalogException && term == term()) {
                // The library would time out, since no reply reaches it any more.
                follow(term);
            }
        });
    }

    private void countVote(Member voter) {
        votes.add(voter);
        if (role == Role.CANDIDATE && agree(voters(), votes::contains)) {
            role = Role.LEADER;
            acknowledged.clear();
            ledger.elected(term(), log);
            add(voters(), true);
        }
    }

    private void countAcknowledgement(Member voter, int upTo) {
        acknowledged.merge(voter, upTo, Math::max);
        for (int index = log.size();
                leads() && index > committed && log.at(index).term() == term();
                index--) {
            int needed = index;
            if (agree(log.at(index).voters(), each -> acknowledged.getOrDefault(each, 0) >= needed)) {
                committed = index;
                ledger.declaredCommitted(log.upTo(index).end());
            }
        }
    }

    private void add(VoterSet voters, boolean configures) {
        log = log.plus(new Entry(term(), voters, configures));
        ledger.wrote(term(), log);
    }

    private void follow(long term) {
        role = Role.FOLLOWER;
        node.machine.follow(null);
        if (term > term()) {
            storage.store(term, null);
        }
        sync();
    }

    private static boolean agree(VoterSet voters, Predicate<Member> agrees) {
        return Stream.of(voters.current(), voters.outgoing())
                .allMatch(side -> side.isEmpty() || side.stream().filter(agrees).count() > side.size() / 2);
    }

    private List<Member> others() {
        return voters().all().stream().filter(voter -> !voter.equals(node.self)).toList();
    }
}
