package io.fedcat.server.barrier;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.catalog.Catalog;
import io.fedcat.model.error.ErrorCode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Where one event loop's requests wait for the {@link Barrier}. It is woken once a round, however many they are. */
public final class Lobby {

    private static final int MOST_WAITING = 50_000;
    private static final long SWEEP_MS = 50;

    private record Waiting(long ticket, long sinceNanos, Consumer<Catalog> read, Consumer<Throwable> fail) {}

    private final Barrier barrier;

    private final Deque<Waiting> waiting = new ArrayDeque<>();
    private final AtomicBoolean needsWaking = new AtomicBoolean();

    public Lobby(ScheduledExecutorService loop, Barrier barrier) {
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
        if (waiting.size() >= MOST_WAITING) {
            fail.accept(ErrorCode.OVERLOADED.exception("%d reads are waiting already", waiting.size()));
        } else {
            // Before the ticket, so that its round cannot pass unnoticed.
            if (!needsWaking.get()) {
                needsWaking.set(true);
            }
            waiting.add(new Waiting(barrier.ticket(), System.nanoTime(), read, fail));
        }
    }

    private void admit() {
        needsWaking.set(true);
        long passed = barrier.passed();
        Catalog fresh = barrier.fresh().catalog();
        while (!waiting.isEmpty() && waiting.getFirst().ticket <= passed) {
            Waiting request = waiting.removeFirst();
            try {
                request.read.accept(fresh);
            } catch (RuntimeException e) {
                request.fail.accept(e);
            }
        }
        if (waiting.isEmpty()) {
            needsWaking.set(false);
        }
    }

    private void sweep() {
        long now = System.nanoTime();
        while (!waiting.isEmpty() && now - waiting.getFirst().sinceNanos > Barrier.PATIENCE_NANOS) {
            waiting.removeFirst()
                    .fail
                    .accept(ErrorCode.UNAVAILABLE.exception(
                            "this node cannot reach a majority of the voters, or has fallen behind them"));
        }
    }
}
