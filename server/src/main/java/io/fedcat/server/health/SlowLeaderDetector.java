package io.fedcat.server.health;

import io.fedcat.model.cluster.Member;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Decides whether a leader should hand over because of its processor. Its {@link Strain} is judged against that of the other voters,
 * so it stays when all are busy, or when the majority needs it anyway.
 */
final class SlowLeaderDetector {
    private static final int TOLERATED_PERCENT = 50;
    private static final int TIMES_THE_STRAIN = 3;

    /** A few pauses, or a JVM that warms up, are not worth an election. */
    static final int CHECKS_IN_A_ROW = 5;

    private static final int MOST_CHECKS_IN_A_ROW = 300;
    private static final int CHECKS_UNTIL_FORGOTTEN = 3600;

    /** It doubles with each hand-over. If leading is itself the strain, the lead would otherwise go round and round. */
    private int needed = CHECKS_IN_A_ROW;

    private int slowChecks;
    private long checksSinceHandOver;

    /**
     * Makes one of the checks, which are a second apart, and gives the successor if it is time for one.
     *
     * @param others the strain of each other voter that could lead
     */
    Optional<Member> check(boolean leads, int ownPercent, Map<Member, Integer> others, int voters) {
        if (++checksSinceHandOver > CHECKS_UNTIL_FORGOTTEN) {
            needed = CHECKS_IN_A_ROW;
        }
        List<Member> faster = others.entrySet().stream()
                .filter(other -> other.getValue() * TIMES_THE_STRAIN < ownPercent)
                .sorted(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .toList();
        slowChecks = leads && ownPercent > TOLERATED_PERCENT && faster.size() > voters / 2 ? slowChecks + 1 : 0;
        if (slowChecks < needed) {
            return Optional.empty();
        }
        slowChecks = 0;
        checksSinceHandOver = 0;
        needed = Math.min(MOST_CHECKS_IN_A_ROW, 2 * needed);
        return Optional.of(faster.get(0));
    }
}
