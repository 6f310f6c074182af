package io.fedcat.server.barrier;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.catalog.Catalog;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Where one event loop's requests wait for the {@link Barrier}. It is woken once a round, however many they are.
 *
 * <p>It is also where reads queue when there are too many. They are served in slices, between which the loop gets to its
 * writes. Once the queue is so long that clients would soon give up on their answers, new reads are refused.
 */
public final class Lobby {
    private static final int MOST_WAITING = 50_000;
    private static final long SWEEP_MS = 50;
    private static final long SLICE_NANOS = MILLISECONDS.toNanos(5);
    private static final long MOST_BEHIND_NANOS = MILLISECONDS.toNanos(500);

    private record Waiting(long ticket, long sinceNanos, Consumer<Catalog> read, Consumer<Throwable> fail) {}

    private final ScheduledExecutorService loop;
    private final Barrier barrier;

    private final Deque<Waiting> waiting = new ArrayDeque<>();
    private final AtomicBoolean needsWaking = new AtomicBoolean();

    /** Whether a slice has ended with reads unserved that had passed the barrier. Another is then due. */
    private boolean behind;

    private long behindSinceNanos;

    public Lobby(ScheduledExecutorService loop, Barrier barrier) {
        this.loop = loop;
        this.barrier = barrier;
        barrier.onPass(() -> {
            if (needsWaking.getAndSet(false)) {
                loop.execute(this::admit);
            }
        });
        loop.scheduleWithFixedDelay(this::sweep, SWEEP_MS, SWEEP_MS, MILLISECONDS);
    }

    /** Calls {@code read} with a catalog that holds every commit saved before now; or, if that fails, {@code fail}. */
    public void enter(Consumer<Catalog> read, Consumer<Throwable> fail) {
        if (waiting.size() >= MOST_WAITING || isFarBehind()) {
            fail.accept(overloaded());
        } else {
            // Before the ticket, so that its round cannot pass unnoticed.
            if (!needsWaking.get()) {
                needsWaking.set(true);
            }
            waiting.add(new Waiting(barrier.ticket(), System.nanoTime(), read, fail));
        }
    }

    private void admit() {
        if (!behind) {
            serveSlice();
            // Only now, so that a pause of this process during that slice is not taken for overload.
            behindSinceNanos = System.nanoTime();
        }
    }

    private void serveSlice() {
        needsWaking.set(true);
        long passed = barrier.passed();
        Catalog fresh = barrier.fresh().catalog();
        long endNanos = System.nanoTime() + SLICE_NANOS;
        behind = false;
        while (!behind && !waiting.isEmpty() && waiting.getFirst().ticket <= passed) {
            Waiting request = waiting.removeFirst();
            try {
                request.read.accept(fresh);
            } catch (RuntimeException e) {
                request.fail.accept(e);
            }
            behind = System.nanoTime() - endNanos > 0;
        }
        if (behind) {
            // Unlike a task that is merely queued, this waits until the loop has read its sockets.
            loop.schedule(this::serveSlice, 0, MILLISECONDS);
        } else if (waiting.isEmpty()) {
            needsWaking.set(false);
        }
    }

    /** Time spent waiting for a majority, as in an election, does not count. */
    private boolean isFarBehind() {
        if (!behind || waiting.isEmpty()) {
            return false;
        }
        long now = System.nanoTime();
        return Math.min(now - behindSinceNanos, now - waiting.getFirst().sinceNanos) > MOST_BEHIND_NANOS;
    }

    private void sweep() {
        long now = System.nanoTime();
        while (!waiting.isEmpty() && now - waiting.getFirst().sinceNanos > Barrier.PATIENCE_NANOS) {
            CatalogException why = isFarBehind()
                    ? overloaded()
                    : ErrorCode.UNAVAILABLE.exception(
                            "this node cannot reach a majority of the voters, or has fallen behind them");
            waiting.removeFirst().fail.accept(why);
        }
    }

    private CatalogException overloaded() {
        return ErrorCode.OVERLOADED.exception("%d reads are waiting already", waiting.size());
    }
}
