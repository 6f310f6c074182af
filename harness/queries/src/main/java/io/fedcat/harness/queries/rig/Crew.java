package io.fedcat.harness.queries.rig;

import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/** The threads that offer a load until a time. Work that throws is noted as a failure, and the load goes on. */
public final class Crew implements AutoCloseable {
    /** It is given its number, and the {@link System#nanoTime} at which it was due. */
    public interface Work {
        void run(long number, long dueNanos) throws Exception;
    }

    /** So that work at a slow rate notices the end. */
    private static final long LONGEST_NAP_NANOS = 1_000_000_000;

    private final ExecutorService pacers = Executors.newCachedThreadPool();
    private final ExecutorService hands = Executors.newCachedThreadPool();
    private final LongSupplier nowMs;
    private final Logbook logbook;
    private volatile long untilMs;

    public Crew(LongSupplier nowMs, Logbook logbook, long untilMs) {
        this.nowMs = nowMs;
        this.logbook = logbook;
        this.untilMs = untilMs;
    }

    public static Duration since(long nanos) {
        return Duration.ofNanos(System.nanoTime() - nanos);
    }

    /** For a load whose end was not known at its start. */
    public void endAt(long ms) {
        untilMs = ms;
    }

    /** Does the work once, on a thread of its own. */
    public void once(String name, Work work) {
        hands.execute(() -> attempt(name, work, 0, System.nanoTime()));
    }

    /** Starts the work at this rate, each time on another thread, whether or not the earlier ones have ended. */
    public void offer(String name, double perSecond, Work work) {
        pace(name, perSecond, (number, due) -> hands.execute(() -> attempt(name, work, number, due)));
    }

    /** Does the work on one thread at this rate. If it is late, the next follows at once. A rate of 0 does nothing. */
    public void pace(String name, double perSecond, Work work) {
        if (perSecond <= 0) {
            return;
        }
        pacers.execute(() -> {
            long first = System.nanoTime();
            for (long number = 0; !isOver(); number++) {
                long due = first + (long) (number * 1e9 / perSecond);
                while (System.nanoTime() - due < 0 && !isOver()) {
                    LockSupport.parkNanos(Math.min(due - System.nanoTime(), LONGEST_NAP_NANOS));
                }
                attempt(name, work, number, due);
            }
        });
    }

    /** Does the work on one thread without a pause. */
    public void repeat(String name, Work work) {
        pace(name, Double.POSITIVE_INFINITY, (number, due) -> work.run(number, System.nanoTime()));
    }

    /** Waits until the time is up and all work has ended, but for work that takes longer than {@code patience} more. */
    public boolean await(Duration patience) throws InterruptedException {
        pacers.shutdown();
        long deadlineMs = untilMs + patience.toMillis();
        boolean paced = pacers.awaitTermination(deadlineMs - nowMs.getAsLong(), TimeUnit.MILLISECONDS);
        hands.shutdown();
        return hands.awaitTermination(deadlineMs - nowMs.getAsLong(), TimeUnit.MILLISECONDS) && paced;
    }

    @Override
    public void close() {
        pacers.shutdownNow();
        hands.shutdownNow();
    }

    private boolean isOver() {
        return nowMs.getAsLong() >= untilMs || Thread.currentThread().isInterrupted();
    }

    private void attempt(String name, Work work, long number, long due) {
        try {
            work.run(number, due);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (Exception e) {
            logbook.failed(name, e);
        }
    }
}
