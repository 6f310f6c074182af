package io.fedcat.server.barrier;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.catalog.Catalog;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.state.Machine;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;

/** Where one event loop's requests wait for the {@link Barrier}. It is woken once a round, however many they are. */
public final class Lobby {
    /** One request. Exactly one of its methods is called, on the lobby's loop. */
    public interface Reader {
        void read(Catalog fresh);

        void fail(Throwable why);
    }

    private static final int MOST_WAITING = 50_000;
    private static final long SWEEP_MS = 50;

    private record Waiting(long ticket, long sinceNanos, Reader reader) {}

    private final Barrier barrier;
    private final Machine machine;

    private final Deque<Waiting> waiting = new ArrayDeque<>();
    private final AtomicBoolean needsWaking = new AtomicBoolean();

    public Lobby(ScheduledExecutorService loop, Barrier barrier, Machine machine) {
        this.barrier = barrier;
        this.machine = machine;

        barrier.onPass(() -> {
            if (needsWaking.getAndSet(false)) {
                loop.execute(this::admit);
            }
        });
        loop.scheduleWithFixedDelay(this::sweep, SWEEP_MS, SWEEP_MS, MILLISECONDS);
    }

    public void enter(Reader reader) {
        if (waiting.size() >= MOST_WAITING) {
            reader.fail(ErrorCode.OVERLOADED.exception("%d reads are waiting already", waiting.size()));
        } else {
            // Before the ticket, so that its round cannot pass unnoticed.
            if (!needsWaking.get()) {
                needsWaking.set(true);
            }
            waiting.add(new Waiting(barrier.ticket(), System.nanoTime(), reader));
        }
    }

    private void admit() {
        needsWaking.set(true);
        long passed = barrier.passed();
        Catalog fresh = machine.catalog();
        while (!waiting.isEmpty() && waiting.getFirst().ticket <= passed) {
            Reader reader = waiting.removeFirst().reader;
            try {
                reader.read(fresh);
            } catch (RuntimeException e) {
                reader.fail(e);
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
                    .reader
                    .fail(ErrorCode.UNAVAILABLE.exception(
                            "this node cannot reach a majority of the voters, or has fallen behind them"));
        }
    }
}
