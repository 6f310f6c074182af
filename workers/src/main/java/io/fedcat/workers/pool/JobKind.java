package io.fedcat.workers.pool;

/**
 * The queues of a pool's scheduler. Each has its own threads and its own share of the processors, so that no kind of work can
 * starve another. A queue that has used its share runs its jobs less often than they ask for. Only hand-offs have no limit.
 */
enum JobKind {
    /** Publishers and correctors. Their rounds mostly wait for the catalog, so many run at once. */
    PUBLISH(8, 0.15),
    MOVE(2, 1),
    FOLD(0.5, 0.15),
    RENDER(0.5, 0.15),
    COLLECT(0.5, 0.05),
    INSPECT(1, 0.05),
    /** Jobs of any kind whose last round failed. Apart from the others, broken tables can only delay each other. */
    RETRY(1, 0.5);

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

    /** Whether its work can wait while hand-offs are behind. */
    boolean isUpkeep() {
        return this == FOLD || this == RENDER || this == COLLECT;
    }

    /** For how many seconds at most its queue stands still to pay for long rounds. New events are hidden while publishers do. */
    double longestRestSeconds() {
        return this == PUBLISH ? 0.25 : Double.POSITIVE_INFINITY;
    }

    /** How many cores the rounds may keep busy, on average. */
    double cores(int cores) {
        return share * cores;
    }
}
