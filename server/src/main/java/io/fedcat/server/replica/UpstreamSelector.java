package io.fedcat.server.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.server.directory.NodeAnnouncement;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the voter that feeds a replica. The leader comes first while it has few replicas to feed, since a round with it takes
 * one round trip. Otherwise it is a voter in the replica's zone, and a follower if possible. A voter is passed over if it has
 * just failed the replica, or is much slower than another in the same zone.
 */
final class UpstreamSelector {
    /** Long enough to wait out three other voters, which is as many as can be cut off from a majority. */
    private static final long SHUN_NANOS = SECONDS.toNanos(5);

    /** A voter that answers this quickly is not compared with the others. */
    private static final long GOOD_NANOS = MILLISECONDS.toNanos(10);

    /** What is known of a voter's speed is dropped after this long without a pull, so that it gets another try. */
    private static final long PACE_LASTS_NANOS = SECONDS.toNanos(30);

    /** With more replicas than this, their rounds would take too much of the leader's time, so the followers feed them. */
    static final int MAX_FED_BY_LEADER = 12;

    private record Pace(long usualNanos, long atNanos) {}

    private final Supplier<List<NodeAnnouncement>> nodeDirectory;
    private final LongSupplier clockNanos;
    private final Comparator<NodeAnnouncement> preference;
    private final Map<Member, Long> shunnedAtNanos = new HashMap<>();
    private final Map<Member, Pace> paces = new HashMap<>();

    private boolean leaderFirst;
    private List<NodeAnnouncement> present = List.of();
    private List<NodeAnnouncement> ranked = List.of();

    UpstreamSelector(String zone, Supplier<List<NodeAnnouncement>> nodeDirectory, LongSupplier clockNanos) {
        this.nodeDirectory = nodeDirectory;
        this.clockNanos = clockNanos;
        long seed = ThreadLocalRandom.current().nextLong();
        this.preference = Comparator.<NodeAnnouncement, Boolean>comparing(
                        voter -> !voter.zone().equals(zone))
                .thenComparing(UpstreamSelector::isLeader)
                .thenComparingLong(
                        voter -> new SplittableRandom(seed + voter.member().hashCode()).nextLong());
    }

    /** Null until a voter has been heard from, and while none is free. */
    @Nullable
    Member best(Predicate<Member> free) {
        if (!nodeDirectory.get().equals(present)) {
            present = nodeDirectory.get();
            leaderFirst = present.stream()
                            .filter(node -> node.role() == NodeStatus.Role.REPLICA)
                            .count()
                    <= MAX_FED_BY_LEADER;
            List<NodeAnnouncement> able = present.stream()
                    .filter(NodeAnnouncement::canFeed)
                    .sorted(Comparator.<NodeAnnouncement, Boolean>comparing(voter -> !(leaderFirst && isLeader(voter)))
                            .thenComparing(preference))
                    .toList();
            // After a partition, the voters of before are worth a try ahead of the next announcement.
            ranked = able.isEmpty() ? ranked : able;
        }
        shunnedAtNanos.values().removeIf(since -> clockNanos.getAsLong() - since > SHUN_NANOS);
        List<NodeAnnouncement> candidates =
                ranked.stream().filter(voter -> free.test(voter.member())).toList();
        if (candidates.stream().allMatch(this::isShunned)) {
            candidates.forEach(voter -> shunnedAtNanos.remove(voter.member()));
        }
        for (NodeAnnouncement voter : candidates) {
            if (!isShunned(voter) && !isOutpaced(voter, candidates)) {
                return voter.member();
            }
        }
        return null;
    }

    /** Whether this voter led when it was last heard from. */
    boolean leads(Member member) {
        return ranked.stream()
                .anyMatch(voter -> isLeader(voter) && voter.member().equals(member));
    }

    /** The voters that have not failed this replica lately, the best first. */
    Stream<Member> trusted() {
        return ranked.stream().filter(voter -> !isShunned(voter)).map(NodeAnnouncement::member);
    }

    void answered(Member voter, long nanos) {
        long usual = usualNanos(voter);
        // Capped, so that one pause does not make a voter look slow.
        paces.put(
                voter,
                new Pace(
                        usual + (Math.min(nanos, 2 * Math.max(usual, GOOD_NANOS)) - usual) / 64,
                        clockNanos.getAsLong()));
    }

    void shun(Member voter) {
        shunnedAtNanos.put(voter, clockNanos.getAsLong());
    }

    private static boolean isLeader(NodeAnnouncement voter) {
        return voter.role() == NodeStatus.Role.LEADER;
    }

    private boolean isShunned(NodeAnnouncement voter) {
        return shunnedAtNanos.containsKey(voter.member());
    }

    /** A leader waits for no round of its own, so it would outpace every follower, and end up feeding all replicas. */
    private boolean isOutpaced(NodeAnnouncement voter, List<NodeAnnouncement> candidates) {
        long usual = usualNanos(voter.member());
        return usual > GOOD_NANOS
                && candidates.stream()
                        .anyMatch(other -> other.zone().equals(voter.zone())
                                && (leaderFirst || !isLeader(other))
                                && !isShunned(other)
                                && 2 * usualNanos(other.member()) < usual);
    }

    /** 0 for a voter that has not been tried lately. */
    private long usualNanos(Member voter) {
        Pace pace = paces.get(voter);
        return pace == null || clockNanos.getAsLong() - pace.atNanos > PACE_LASTS_NANOS ? 0 : pace.usualNanos;
    }
}
