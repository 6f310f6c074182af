package io.fedcat.workers;

import java.time.Duration;

/**
 * Does one job for one table, a round at a time. A worker keeps nothing that a successor needs, so it may be killed or
 * frozen at any line, and any number of the same kind may run at once.
 */
public interface Worker extends AutoCloseable {
    WorkerContext context();

    /**
     * Does one piece of work, if there is any. A round that throws has done no harm.
     *
     * @return whether more may be waiting, so that the next round should follow at once
     */
    boolean round();

    /** How long to wait after a round that left nothing to do. */
    Duration pause();

    /** Does rounds until none is left to do. */
    default void drain() {
        boolean more = true;
        while (more) {
            more = round();
        }
    }

    /** Does rounds on a new thread, until the result is closed. */
    default Running start() {
        return new Running(this);
    }

    /** Gives up whatever is held between rounds, so that a successor need not wait. */
    @Override
    default void close() {}
}
