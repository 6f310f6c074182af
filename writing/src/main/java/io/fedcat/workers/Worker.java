package io.fedcat.workers;

import io.fedcat.data.error.SchemaAwaitedException;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.report.Concern;
import java.time.Duration;
import java.util.List;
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

    /**
     * Asked by a pool after a round that neither failed nor left anything to do. If it is empty the next round follows after the
     * {@link #pause}, and it never follows sooner, unless a log grows. The last round's obstacle and concerns stand meanwhile.
     */
    public Optional<Sleep> sleep() {
        return Optional.empty();
    }

    /** What keeps part of the work from being done although rounds succeed, as of the last round. It needs an operator. */
    public Optional<String> obstacle() {
        return Optional.empty();
    }

    /** What an operator should know although nothing fails, as of the last round. */
    public List<Concern> concerns() {
        return List.of();
    }

    /** Does rounds until none is left to do. */
    public final void drain() {
        boolean more = true;
        while (more) {
            more = round();
        }
    }

    /**
     * Does rounds until the work that waits now is done. Where another process holds a claim, it waits for that to do the work or to lose the claim.
     *
     * @throws StoreException if some is left, because of an {@linkplain #obstacle obstacle} or since nobody has got any further within the context's patience
     */
    public final void finish() {
        Goal goal = goal();
        long least = Long.MAX_VALUE;
        Patience patience = new Patience(context.patience());
        while (true) {
            boolean more = SchemaAwaitedException.outwait(this::round);
            if (more && goal.hasSequel()) {
                patience = new Patience(context.patience());
                continue;
            }
            long left = goal.left();
            if (left == 0) {
                return;
            }
            if (left < least || more) {
                least = Math.min(least, left);
                patience = new Patience(context.patience());
            } else if (obstacle().isPresent() || !patience.pause()) {
                throw new StoreException(
                        "expected %s to do all that waited in %s; found work left, since %s"
                                .formatted(
                                        context.name(),
                                        context.table(),
                                        obstacle()
                                                .orElse(
                                                        "nobody gets any further. 'fedcat claim list' shows who holds it up, and 'fedcat table health' why")));
            }
        }
    }

    /** What {@link #finish} must reach, as of now. */
    protected Goal goal() {
        return Goal.NONE;
    }

    /** Does rounds on a new thread, until the result is closed. */
    public final Running start() {
        return new Running(this);
    }

    /** Gives up whatever is held between rounds, so that a successor need not wait. */
    @Override
    public void close() {}
}
