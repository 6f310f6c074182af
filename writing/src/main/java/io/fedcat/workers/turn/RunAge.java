package io.fedcat.workers.turn;

import io.fedcat.client.Blocking;
import io.fedcat.workers.WorkerContext;
import java.util.concurrent.TimeUnit;

/**
 * For how long a run has been at its work. The catalog counts that back on its own clock, which stands still in a stall and between leaders.
 * The run's own count would then reach back to before it began, so from its first call on the catalog's is kept too.
 */
public final class RunAge {
    private final WorkerContext context;
    private final long startedAtNanos;
    private final long startedAtClockMs;

    /** @param startedAtNanos by {@link System#nanoTime} */
    public RunAge(WorkerContext context, long startedAtNanos) {
        this.context = context;
        this.startedAtNanos = startedAtNanos;
        long askedAtMs = ownMs();
        long clockMs = clockMs();
        // A call that took longer may have been frozen before it left.
        this.startedAtClockMs = clockMs - Math.max(askedAtMs, ownMs() - Note.MARGIN.toMillis());
    }

    long ownMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startedAtNanos);
    }

    /** How much of that the catalog's clock has not counted. */
    long lostMs() {
        long askedAtMs = ownMs();
        return Math.max(0, askedAtMs - (clockMs() - startedAtClockMs));
    }

    private long clockMs() {
        return Blocking.await(context.client().clock()).clockMs();
    }
}
