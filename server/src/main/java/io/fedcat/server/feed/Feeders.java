package io.fedcat.server.feed;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.server.roster.Presence;
import io.fedcat.server.roster.Roster;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Chooses the voter that feeds a replica: one in its zone, a follower if it can, and not one that has just failed it. */
final class Feeders {
    private static final long SHUN_NANOS = SECONDS.toNanos(2);

    private final Roster roster;
    private final Comparator<Presence> preference;
    private final Map<Member, Long> shunnedAtNanos = new HashMap<>();

    private List<Presence> present = List.of();
    private List<Member> ranked = List.of();

    Feeders(NodeConfig config, Roster roster) {
        this.roster = roster;
        long seed = ThreadLocalRandom.current().nextLong();
        this.preference = Comparator.<Presence, Boolean>comparing(
                        voter -> !voter.zone().equals(config.zoneName()))
                .thenComparing(voter -> voter.role() == NodeStatus.Role.LEADER)
                .thenComparingLong(
                        voter -> new SplittableRandom(seed + voter.member().hashCode()).nextLong());
    }

    /** Null until a voter has been heard from. */
    @Nullable
    Member best() {
        if (!roster.present().equals(present)) {
            present = roster.present();
            List<Member> able = present.stream()
                    .filter(Presence::canFeed)
                    .sorted(preference)
                    .map(Presence::member)
                    .toList();
            // After a partition, the voters of before are worth a try ahead of the next announcement.
            ranked = able.isEmpty() ? ranked : able;
        }
        shunnedAtNanos.values().removeIf(since -> System.nanoTime() - since > SHUN_NANOS);
        for (Member voter : ranked) {
            if (!shunnedAtNanos.containsKey(voter)) {
                return voter;
            }
        }
        shunnedAtNanos.clear();
        return ranked.isEmpty() ? null : ranked.get(0);
    }

    void shun(Member voter) {
        shunnedAtNanos.put(voter, System.nanoTime());
    }
}
