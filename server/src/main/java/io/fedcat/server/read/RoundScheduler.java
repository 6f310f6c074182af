package io.fedcat.server.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.server.runtime.CpuLoad;
import io.fedcat.server.state.Checkpoint;
import io.netty.channel.EventLoop;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Starts numbered quorum rounds for as long as any read wants a round. Any thread may want a round, and everything else
 * happens on the peer loop.
 */
final class RoundScheduler {
    /** A round that takes longer may be waiting for a frozen node, so another is started beside it. */
    private static final long STALL_NANOS = MILLISECONDS.toNanos(10);

    private static final long RETRY_NANOS = MILLISECONDS.toNanos(3);

    /** While any read waits, rounds start far more often than this. */
    private static final long IDLE_NANOS = MILLISECONDS.toNanos(200);

    interface Listener {
        void confirmed(long round, Checkpoint checkpoint);
    }

    private final EventLoop loop;
    private final Rounds rounds;
    private final Listener listener;
    private final RoundSpacing spacing = new RoundSpacing(CpuLoad.OF_THIS_PROCESS::utilization);
    private final AtomicBoolean wanted = new AtomicBoolean();
    private final LongAdder reads = new LongAdder();

    private volatile long started;
    private volatile long lastStartNanos = System.nanoTime();

    private @Nullable ScheduledFuture<?> nextStart;
    private long newestConfirmed;
    private long newestFailed = -1;
    private long lastWantedNanos = System.nanoTime();

    RoundScheduler(EventLoop loop, Rounds rounds, Listener listener) {
        this.loop = loop;
        this.rounds = rounds;
        this.listener = listener;
    }

    /** The number of a round that has not begun yet, and will. */
    long want(boolean forReader) {
        if (forReader) {
            reads.increment();
        }
        long round = started + 1;
        if (!wanted.get() && wanted.compareAndSet(false, true)) {
            loop.execute(this::plan);
        }
        return round;
    }

    boolean isCrowded() {
        return spacing.isCrowded();
    }

    boolean isIdle() {
        return System.nanoTime() - lastStartNanos > IDLE_NANOS;
    }

    /** Decides when the next round starts, if one is needed. */
    private void plan() {
        if (nextStart != null) {
            nextStart.cancel(false);
        }
        long unconfirmed = started - newestConfirmed;
        if (newestFailed == started) {
            retryAfter(RETRY_NANOS);
        } else if (wanted.get() && unconfirmed == 0) {
            startAfter(spacing.afterAnsweredNanos(), false);
        } else if (wanted.get() && unconfirmed <= spacing.maxInFlight()) {
            // A leader that is two rounds late may be collecting garbage. The others can often answer without it.
            startAfter(spacing.overlappingNanos(), unconfirmed > 1);
        } else if (unconfirmed > 0) {
            retryAfter(STALL_NANOS);
        }
    }

    private void retryAfter(long gapNanos) {
        if (wanted.get() || System.nanoTime() - lastWantedNanos < ReadBarrier.PATIENCE_NANOS) {
            startAfter(gapNanos, true);
        }
    }

    private void startAfter(long gapNanos, boolean troubled) {
        long earlyNanos = lastStartNanos + gapNanos - System.nanoTime();
        if (earlyNanos > 0) {
            nextStart = loop.schedule(() -> start(troubled), earlyNanos, NANOSECONDS);
        } else {
            start(troubled);
        }
    }

    private void start(boolean troubled) {
        long startNanos = System.nanoTime();
        nextStart = null;
        lastStartNanos = startNanos;
        // In this order: whoever sees the old number is served by this round, and whoever sees the new wants another.
        if (wanted.getAndSet(false)) {
            lastWantedNanos = startNanos;
        }
        long round = started + 1;
        started = round;
        long forReads = reads.sumThenReset();
        spacing.roundBegan(forReads, startNanos);
        rounds.begin(troubled, forReads).whenComplete((checkpoint, failure) -> {
            if (failure == null) {
                newestConfirmed = Math.max(newestConfirmed, round);
                spacing.roundTook(System.nanoTime() - startNanos);
                listener.confirmed(round, checkpoint);
            } else {
                newestFailed = Math.max(newestFailed, round);
            }
            plan();
        });
        plan();
    }
}
