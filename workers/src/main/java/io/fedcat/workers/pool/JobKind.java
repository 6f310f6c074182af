package io.fedcat.workers.pool;

import java.time.Duration;

/**
 * The queues of a pool's scheduler. Each has its own threads and its own share of the processors, so that no kind of work can
 * starve another. A queue that has used its share runs its jobs less often than they ask for. Only hand-offs have no limit.
 */
enum JobKind {
    /** Publishers and correctors. Their rounds mostly wait for the catalog, so many run at once. */
    PUBLISH(8, 0.6),
    MOVE(2, 1),
    FOLD(0.5, 0.15),
    RENDER(0.5, 0.15),
    COLLECT(0.5, 0.05),
    INSPECT(1, 0.05),
    /** Jobs of any kind whose last round failed. Apart from the others, broken tables can only delay each other. */
    RETRY(1, 0.5),
    /** Those of tables whose log cannot be seen. A dead broker has thousands, behind which one passing failure must not wait. */
    OUT_OF_REACH(1, 0.05);

    private final double slotsPerCore;
    private final double share;

    JobKind(double slotsPerCore, double share) {
        this.slotsPerCore = slotsPerCore;
        this.share = share;
    }

    /** How many rounds may run at once, not counting those that are blocked. */
    int slots(int cores) {
        return (int) Math.ceil(slotsPerCore * cores);
    }

    /** How many rounds may use the same servers at once. More would only queue for the same few connections, each on a thread. */
    int mostAtOneSite() {
        return switch (this) {
            case PUBLISH -> 96;
            case MOVE, RENDER -> 24;
            default -> 8;
        };
    }

    /** Counts and lags are worth the same few requests, however many tables change. */
    double mostRoundsPerSecond() {
        return this == INSPECT ? 25 : Double.POSITIVE_INFINITY;
    }

    /** How long a worker may sleep before it is closed. A publisher may hold an index, and an inspector counts that cost requests. */
    Duration keptAsleepFor() {
        return switch (this) {
            case PUBLISH -> Duration.ofMinutes(15);
            case INSPECT -> Duration.ofDays(1);
            default -> Duration.ofSeconds(30);
        };
    }

    /** Whether its work can wait while hand-offs are behind. */
    boolean isUpkeep() {
        return this == FOLD || this == RENDER || this == COLLECT;
    }

    /** How many cores the rounds may keep busy, on average. */
    double cores(int cores) {
        return share * cores;
    }
}
