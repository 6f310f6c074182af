package io.fedcat.server.barrier;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.server.state.Machine;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Shares rounds among all the requests that wait on this node, so that consensus costs the same at any read rate. A
 * request takes the number of the next round as its ticket, and may be answered once that round or a later one has passed.
 */
public final class Barrier {
    /** How long a request may wait. It leaves room for an election, and for saying no within two seconds. */
    public static final long PATIENCE_NANOS = MILLISECONDS.toNanos(1200);

    /** A round that takes longer may be waiting for a frozen node, so another is started beside it. */
    private static final long STALL_NANOS = MILLISECONDS.toNanos(10);

    private static final long RETRY_NANOS = MILLISECONDS.toNanos(3);

    /** On a slow network, this many rounds are spread over the time of one, so that no request waits out the round before. */
    private static final int OVERLAP = 4;

    private record Confirmed(long round, long index) {}

    private final EventLoop loop;
    private final Rounds rounds;
    private final Machine machine;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

    private final AtomicBoolean wanted = new AtomicBoolean();
    private volatile long started;
    private volatile long passed;

    /** Rounds that wait for this node to apply what they confirmed. Guarded by this. */
    private final Deque<Confirmed> unapplied = new ArrayDeque<>();

    final long[] startedAt = new long[4096];
    final long[] confirmedAt = new long[4096];
    final long[] passedAt = new long[4096];

    private volatile long awaitedIndex = Long.MAX_VALUE;

    // These belong to the peer loop.
    private @Nullable ScheduledFuture<?> nextStart;
    private long newestConfirmed;
    private long newestFailed = -1;
    private long usualNanos;
    private final Spacing spacing = new Spacing();
    private long lastStartNanos = System.nanoTime();
    private long lastWantedNanos = System.nanoTime();

    public Barrier(EventLoop loop, Rounds rounds, Machine machine) {
        this.loop = loop;
        this.rounds = rounds;
        this.machine = machine;
        machine.onApply(this::applied);
    }

    /** The number of a round that has not begun yet, and will. */
    long ticket() {
        long ticket = started + 1;
        if (!wanted.get() && wanted.compareAndSet(false, true)) {
            loop.execute(this::plan);
        }
        return ticket;
    }

    /** Requests with tickets up to this may be answered. */
    public long passed() {
        return passed;
    }

    void onPass(Runnable listener) {
        listeners.add(listener);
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
            startAfter(spacing.nanos(), false);
        } else if (wanted.get() && unconfirmed <= OVERLAP) {
            // A leader that is two rounds late may be collecting garbage, and the other voters can often answer without
            // it.
            startAfter(
                    Math.max(2 * spacing.nanos(), usualNanos / ((System.currentTimeMillis() / 3000 & 8) != 0 ? 2 : 4)),
                    unconfirmed > 1);
        } else if (unconfirmed > 0) {
            retryAfter(STALL_NANOS);
        }
    }

    private void retryAfter(long gapNanos) {
        if (wanted.get() || System.nanoTime() - lastWantedNanos < PATIENCE_NANOS) {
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
        // In this order: whoever sees the old number is served by this round, and whoever sees the new asks for
        // another.
        if (wanted.getAndSet(false)) {
            lastWantedNanos = startNanos;
        }
        long round = started + 1;
        startedAt[(int) (round % 4096)] = startNanos;
        started = round;
        rounds.begin(troubled).whenComplete((index, failure) -> {
            if (failure == null) {
                for (long each = newestConfirmed + 1; each <= round; each++) {
                    confirmedAt[(int) (each % 4096)] = System.nanoTime();
                }
                newestConfirmed = Math.max(newestConfirmed, round);
                usualNanos += (Math.min(System.nanoTime() - startNanos, STALL_NANOS) - usualNanos) / 16;
                confirmed(round, index);
            } else {
                newestFailed = Math.max(newestFailed, round);
            }
            plan();
        });
        plan();
    }

    private void confirmed(long round, long index) {
        synchronized (this) {
            // A round with an index no higher makes the earlier ones pointless, which keeps this queue short.
            while (!unapplied.isEmpty() && unapplied.getLast().index >= index && unapplied.getLast().round < round) {
                unapplied.removeLast();
            }
            unapplied.add(new Confirmed(round, index));
            awaitedIndex = unapplied.getFirst().index;
        }
        applied();
    }

    private void applied() {
        if (machine.appliedIndex() < awaitedIndex) {
            return;
        }
        synchronized (this) {
            while (!unapplied.isEmpty() && unapplied.getFirst().index <= machine.appliedIndex()) {
                for (long each = passed + 1; each <= unapplied.getFirst().round; each++) {
                    passedAt[(int) (each % 4096)] = System.nanoTime();
                }
                passed = Math.max(passed, unapplied.removeFirst().round);
            }
            awaitedIndex = unapplied.isEmpty() ? Long.MAX_VALUE : unapplied.getFirst().index;
        }
        listeners.forEach(Runnable::run);
        applied();
    }
}
