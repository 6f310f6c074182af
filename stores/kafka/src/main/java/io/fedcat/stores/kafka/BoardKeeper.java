package io.fedcat.stores.kafka;

import io.fedcat.stores.kafka.SharedBoards.Joiner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/**
 * The thread that tends a cluster's {@link SharedBoards}. It joins logs in batches for the tables that a pool has, again whenever the boards
 * may have lost notes, and runs the {@link BoardSweep}.
 */
final class BoardKeeper implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(BoardKeeper.class.getName());
    private static final int BATCH = 2000;

    /** So a pass over 110,000 logs takes under a minute. */
    private static final Duration BETWEEN_STEPS = Duration.ofMillis(200);

    private static final Duration BETWEEN_PASSES = Duration.ofSeconds(2);

    /** Lets a batch fill. */
    private static final Duration LINGER = Duration.ofMillis(20);

    private final SharedBoards boards;

    /** What to do for each that must join by itself. */
    private final Map<Joiner, Runnable> kept = new HashMap<>();

    private final Set<Joiner> waiting = new LinkedHashSet<>();
    private @Nullable Thread thread;
    private boolean closed;

    BoardKeeper(SharedBoards boards) {
        this.boards = boards;
    }

    /** Sees that a table has its hold until it is {@linkplain #forget forgotten}, or else calls {@code needsPublisher}. It does not block. */
    synchronized void keep(Joiner joiner, Runnable needsPublisher) {
        kept.put(joiner, needsPublisher);
        if (waiting.add(joiner) && waiting.size() == 1) {
            notifyAll();
        }
        start();
    }

    synchronized void forget(Joiner joiner) {
        kept.remove(joiner);
        waiting.remove(joiner);
    }

    synchronized void start() {
        if (thread == null && !closed) {
            thread = new Thread(this::run, "fedcat-kafka-holds");
            thread.setDaemon(true);
            thread.start();
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        notifyAll();
    }

    private void run() {
        int fullReadings = boards.fullReadings();
        long sweepAtNanos = System.nanoTime() + BETWEEN_PASSES.toNanos();
        try {
            while (awaitWork(sweepAtNanos)) {
                try {
                    joinNext();
                    if (System.nanoTime() - sweepAtNanos >= 0) {
                        sweepAtNanos = System.nanoTime() + BETWEEN_PASSES.toNanos();
                        if (boards.sweep().step()) {
                            sweepAtNanos = System.nanoTime() + BETWEEN_STEPS.toNanos();
                        }
                    }
                } catch (RuntimeException e) {
                    // The tables' own workers report it.
                    LOG.log(System.Logger.Level.DEBUG, "Could not tend the shared holds", e);
                    Thread.sleep(BETWEEN_PASSES.toMillis());
                }
                if (fullReadings != boards.fullReadings()) {
                    fullReadings = boards.fullReadings();
                    joinAllAgain();
                }
            }
        } catch (InterruptedException end) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean awaitWork(long untilNanos) throws InterruptedException {
        synchronized (this) {
            while (!closed && waiting.isEmpty() && untilNanos - System.nanoTime() > 0) {
                wait(Duration.ofNanos(untilNanos - System.nanoTime()).toMillis() + 1);
            }
            if (closed || waiting.isEmpty() || waiting.size() >= BATCH) {
                return !closed;
            }
        }
        Thread.sleep(LINGER.toMillis());
        return true;
    }

    private synchronized void joinAllAgain() {
        waiting.addAll(kept.keySet());
    }

    /** While Kafka is out of reach they stay in line, and the log's watch tells of that. */
    private void joinNext() {
        List<Joiner> batch = new ArrayList<>();
        synchronized (this) {
            for (Iterator<Joiner> next = waiting.iterator(); next.hasNext() && batch.size() < BATCH; ) {
                batch.add(next.next());
            }
        }
        Set<Joiner> joined;
        try {
            joined = batch.isEmpty() ? Set.of() : boards.join(batch);
        } catch (RuntimeException e) {
            if (e.getCause() instanceof RetriableException) {
                throw e;
            }
            // Each publisher meets it again, and reports it.
            joined = Set.of();
        }
        List<Runnable> calls = new ArrayList<>();
        synchronized (this) {
            for (Joiner joiner : batch) {
                Runnable needsPublisher = kept.get(joiner);
                if (waiting.remove(joiner) && needsPublisher != null && !joined.contains(joiner)) {
                    calls.add(needsPublisher);
                }
            }
        }
        calls.forEach(Runnable::run);
    }
}
