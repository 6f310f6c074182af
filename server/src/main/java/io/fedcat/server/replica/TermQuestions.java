package io.fedcat.server.replica;

import io.fedcat.model.cluster.Member;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Network;
import io.fedcat.server.read.ReplicaRound;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks just enough followers for their terms to make a quorum with the leader, on the peer loop. It asks those that owe the
 * fewest answers, which steers the questions away from a far, slow or frozen follower.
 */
final class TermQuestions {
    private static final long TIMEOUT_MS = 1000;

    private final Network peers;
    private final UpstreamSelector selector;
    private final LongSupplier clockNanos;
    private final Map<Member, Debt> debts = new HashMap<>();

    /** A follower's unanswered questions, and since when it has answered none of them. */
    private record Debt(int questions, long sinceNanos) {}

    TermQuestions(Network peers, UpstreamSelector selector, LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
        this.peers = peers;
        this.selector = selector;
    }

    /** Begins a round, to which the caller adds the leader's reply. Null if too few followers answer within that time. */
    @Nullable
    ReplicaRound begin(Member leader, int voterCount, long silenceNanos) {
        long now = clockNanos.getAsLong();
        Debt none = new Debt(0, now);
        List<Member> followers = selector.trusted()
                .filter(voter ->
                        !voter.equals(leader) && now - debts.getOrDefault(voter, none).sinceNanos < silenceNanos)
                .sorted(Comparator.comparingInt(voter -> debts.getOrDefault(voter, none).questions))
                .limit(voterCount / 2)
                .toList();
        if (followers.size() < voterCount / 2) {
            return null;
        }
        ReplicaRound round = new ReplicaRound(leader, 1 + followers.size());
        followers.forEach(follower -> ask(follower, round));
        return round;
    }

    private void ask(Member follower, ReplicaRound round) {
        debts.merge(
                follower,
                new Debt(1, clockNanos.getAsLong()),
                (old, one) -> new Debt(old.questions + 1, old.sinceNanos));
        peers.call(follower, MessageType.CONFIRM, ReplicaRound.question(), TIMEOUT_MS)
                .whenComplete((reply, failure) -> {
                    debts.computeIfPresent(
                            follower,
                            (same, old) ->
                                    old.questions > 1 ? new Debt(old.questions - 1, clockNanos.getAsLong()) : null);
                    if (failure == null) {
                        round.answered(follower, reply);
                    } else {
                        selector.shun(follower);
                        round.failed();
                    }
                });
    }
}
