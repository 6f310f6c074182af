package io.fedcat.server.health;

import io.fedcat.model.cluster.Member;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;

/**
 * Decides whether a voter should withdraw because of its disk. The disk is judged against those of the other voters, and
 * not against a fixed limit alone. So the fastest quorum never withdraws, and when all disks are slow no voter does.
 */
final class StallDetector {
    /** A disk that is faster than this never counts as stalled. */
    static final long TOLERATED_MS = 200;

    private static final int TIMES_SLOWER = 10;

    /** One slow sync, or one pause of this process, is not worth an election. */
    static final int CHECKS_IN_A_ROW = 10;

    private int slowChecks;

    /** The latency of the slowest disk that a majority on each side needs. Empty if these voters are too few for that. */
    static OptionalLong quorumLatencyMs(Collection<VoterHealth> available, List<List<Member>> sides) {
        long slowestMs = 0;
        for (List<Member> side : sides) {
            OptionalLong latencyMs = available.stream()
                    .filter(voter ->
                            side.stream().anyMatch(member -> member.name().equals(voter.name())))
                    .mapToLong(VoterHealth::diskLatencyMs)
                    .sorted()
                    .skip(side.size() / 2)
                    .findFirst();
            if (latencyMs.isEmpty()) {
                return latencyMs;
            }
            slowestMs = Math.max(slowestMs, latencyMs.getAsLong());
        }
        return OptionalLong.of(slowestMs);
    }

    /**
     * Makes one of the periodic checks, and returns whether the disk counts as stalled. A stall ends at the first check at
     * which the disk is fast again, or at which the other voters cannot do without this one.
     *
     * @param others the other voters that can be reached
     * @param sides the sets of voters of which a majority is needed: two while the voters change
     */
    boolean check(long ownLatencyMs, Collection<VoterHealth> others, List<List<Member>> sides) {
        OptionalLong withoutThisVoter =
                quorumLatencyMs(others.stream().filter(VoterHealth::cleared).toList(), sides);
        boolean slow = ownLatencyMs > TOLERATED_MS
                && withoutThisVoter.isPresent()
                && ownLatencyMs / TIMES_SLOWER > withoutThisVoter.getAsLong();
        slowChecks = slow ? Math.min(CHECKS_IN_A_ROW, slowChecks + 1) : 0;
        return slowChecks == CHECKS_IN_A_ROW;
    }
}
