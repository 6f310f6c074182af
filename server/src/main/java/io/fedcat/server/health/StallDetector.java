package io.fedcat.server.health;

import java.util.Collection;
import java.util.OptionalLong;

/**
 * Decides whether a voter should withdraw because of its disk. The disk is judged against those of the other voters, and
 * not against a fixed limit alone. So the fastest quorum never withdraws, and when all disks are slow no voter does.
 */
final class StallDetector {
    /** A disk that is faster than this never counts as stalled. */
    private static final long TOLERATED_MS = 200;

    private static final int TIMES_SLOWER = 10;

    /** One slow sync, or one pause of this process, is not worth an election. */
    static final int CHECKS_IN_A_ROW = 10;

    private int slowChecks;

    /** The latency of the slowest disk in the fastest quorum of these voters. Empty if they are too few for a quorum. */
    static OptionalLong quorumLatencyMs(Collection<VoterHealth> available, int voters) {
        return available.stream()
                .mapToLong(VoterHealth::diskLatencyMs)
                .sorted()
                .skip(voters / 2)
                .findFirst();
    }

    /**
     * Makes one of the periodic checks, and returns whether the disk counts as stalled. A stall ends at the first check at
     * which the disk is fast again, or at which the other voters cannot do without this one.
     *
     * @param others the other voters that can be reached
     */
    boolean check(long ownLatencyMs, Collection<VoterHealth> others, int voters) {
        OptionalLong withoutThisVoter =
                quorumLatencyMs(others.stream().filter(VoterHealth::cleared).toList(), voters);
        boolean slow = ownLatencyMs > TOLERATED_MS
                && withoutThisVoter.isPresent()
                && ownLatencyMs / TIMES_SLOWER > withoutThisVoter.getAsLong();
        slowChecks = slow ? Math.min(CHECKS_IN_A_ROW, slowChecks + 1) : 0;
        return slowChecks == CHECKS_IN_A_ROW;
    }
}
