package io.fedcat.workers;

import java.time.Duration;
import java.util.Optional;

/**
 * Does one job for one table, a round at a time. A worker keeps nothing that a successor needs, so it may be killed or
 * frozen at any line, and any number of the same kind may run at once.
 */
public abstract class Worker implements AutoCloseable {
    protected final WorkerContext context;
    private final Duration pause;

    protected Worker(WorkerContext context, Duration pause) {
        this.context = context;
        this.pause = pause;
    }

    /**
     * Does one piece of work, if there is any. A round that throws has done no harm.
     *
     * @return whether more may be waiting, so that the next round should follow at once
     */
    public abstract boolean round();

    /** How long to wait after a round that left nothing to do. */
    public Duration pause() {
        return pause;
    }

    /** What keeps part of the work from being done although rounds succeed, as of the last round. It needs an operator. */
    public Optional<String> obstacle() {
        return Optional.empty();
    }

    /** Does rounds until none is left to do. */
    public final void drain() {
        boolean more = true;
        while (more) {
            more = round();
        }
    }

    /** Does rounds on a new thread, until the result is closed. */
    public final Running start() {
        return new Running(this);
    }

    /** Gives up whatever is held between rounds, so that a successor need not wait. */
    @Override
    public void close() {}
}
