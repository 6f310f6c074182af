package io.fedcat.server.barrier;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.catalog.Catalog;
import io.fedcat.server.state.Applied;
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

    /** While any read waits, rounds start far more often than this. */
    private static final long IDLE_NANOS = MILLISECONDS.toNanos(200);

    private static final long IDLE_CHECK_MS = 50;

    private record Confirmed(long round, long index) {}

    private final EventLoop loop;
    private final Rounds rounds;
    private final Machine machine;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

    private final AtomicBoolean wanted = new AtomicBoolean();
    private volatile long started;
    private volatile long passed;
    private volatile Applied fresh = new Applied(0, Catalog.EMPTY);
    private volatile long lastStartNanos = System.nanoTime();

    /** Rounds that wait for this node to apply what they confirmed. Guarded by this. */
    private final Deque<Confirmed> unapplied = new ArrayDeque<>();

    /** Guarded by this. */
    private final Recent recent = new Recent(fresh);

    // These belong to the peer loop.
    private @Nullable ScheduledFuture<?> nextStart;
    private long newestConfirmed;
    private long newestFailed = -1;
    private long usualNanos;
    private final Spacing spacing = new Spacing();
    private long lastWantedNanos = System.nanoTime();

    public Barrier(EventLoop loop, Rounds rounds, Machine machine) {
        this.loop = loop;
        this.rounds = rounds;
        this.machine = machine;
        machine.onApply(this::applied);
        applied();
    }

    /**
     * Has a node whose readers have gone run a round now and then. It would otherwise keep the catalog of its last read
     * in memory, and could not answer without a leader, since it would not know that its last entry was revealed.
     */
    public void keepUpWhileIdle() {
        loop.scheduleWithFixedDelay(
                () -> {
                    if (isIdle() && passed > 0 && fresh.index() < machine.appliedIndex()) {
                        ticket();
                    }
                },
                IDLE_CHECK_MS,
                IDLE_CHECK_MS,
                MILLISECONDS);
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

    /** What the rounds that have passed confirmed. Read after {@link #passed}, it is fit for those tickets. */
    public Applied fresh() {
        return fresh;
    }

    void onPass(Runnable listener) {
        listeners.add(listener);
    }

    private boolean isIdle() {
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
            startAfter(spacing.nanos(), false);
        } else if (wanted.get() && unconfirmed <= OVERLAP) {
            // A leader that is two rounds late may be collecting garbage, and the other voters can often answer without
            // it.
            startAfter(Math.max(2 * spacing.nanos(), usualNanos / OVERLAP), unconfirmed > 1);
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
        started = round;
        rounds.begin(troubled).whenComplete((index, failure) -> {
            if (failure == null) {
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
        }
        pass();
    }

    private void applied() {
        synchronized (this) {
            recent.add(machine.applied(), System.nanoTime(), !isIdle());
        }
        pass();
    }

    private void pass() {
        if (passWhatIsApplied()) {
            listeners.forEach(Runnable::run);
        }
    }

    private synchronized boolean passWhatIsApplied() {
        long before = passed;
        while (!unapplied.isEmpty() && unapplied.getFirst().index <= recent.newestIndex()) {
            Confirmed oldest = unapplied.removeFirst();
            Applied confirmed = oldest.index <= fresh.index() ? fresh : recent.advanceTo(oldest.index);
            if (confirmed == null) {
                // This node has only later catalogs. Another round will find one of them revealed.
                ticket();
            } else {
                fresh = confirmed;
                passed = Math.max(passed, oldest.round);
            }
        }
        return passed > before;
    }
}
