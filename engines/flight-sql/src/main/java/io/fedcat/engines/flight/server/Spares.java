package io.fedcat.engines.flight.server;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The runners that have no label yet. A start takes seconds, so one is always kept, and more are started while calls wait. {@link Runners} guards its state. */
final class Spares {
    private static final Logger LOG = LoggerFactory.getLogger(Spares.class);
    private static final Duration KEEP_SURPLUS = Duration.ofMinutes(1);

    /** A start keeps about three cores busy, and one runner may well serve all that wait. */
    private static final int MOST = Math.max(2, Math.min(4, Runtime.getRuntime().availableProcessors() / 4));

    private final RunnerCommand command;
    private final Consumer<Runnable> underLock;
    private final List<Runner> starting = new ArrayList<>();
    private final Deque<Runner> ready = new ArrayDeque<>();
    private long wantedAtNanos = System.nanoTime();
    private long failures;

    /** @param underLock runs a change of this state, and then lets the waiting calls see it */
    Spares(RunnerCommand command, Consumer<Runnable> underLock) {
        this.command = command;
        this.underLock = underLock;
    }

    void awaitFirst() throws IOException {
        Runner first = new Runner(command);
        first.awaitStart();
        ready.add(first);
    }

    Stream<Runner> all() {
        return Stream.concat(ready.stream(), starting.stream());
    }

    /** How many starts have failed so far. */
    long failures() {
        return failures;
    }

    boolean hasOneReady() {
        while (!ready.isEmpty() && !ready.getFirst().isFit()) {
            ready.removeFirst().killSoon();
        }
        return !ready.isEmpty();
    }

    Runner take() {
        wantedAtNanos = System.nanoTime();
        return ready.removeFirst();
    }

    /** Whether there are fewer than one for each of so many calls, and one more. */
    boolean areFewFor(int calls) {
        return starting.size() + ready.size() < Math.min(MOST, calls + 1);
    }

    void startOne() {
        try {
            Runner runner = new Runner(command);
            starting.add(runner);
            Thread thread = new Thread(() -> await(runner), "sql-start");
            thread.setDaemon(true);
            thread.start();
        } catch (IOException e) {
            failures++;
            LOG.warn("Could not start a runner", e);
        }
    }

    void endSurplus() {
        while (ready.size() > 1 && System.nanoTime() - wantedAtNanos > KEEP_SURPLUS.toNanos()) {
            ready.removeLast().killSoon();
        }
    }

    private void await(Runner runner) {
        try {
            runner.awaitStart();
            underLock.accept(() -> {
                starting.remove(runner);
                ready.add(runner);
            });
        } catch (IOException e) {
            underLock.accept(() -> {
                starting.remove(runner);
                failures++;
            });
        }
    }
}
