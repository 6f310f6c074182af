package io.fedcat.local;

import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Waits for what another process will do. */
public final class Patience {
    /** Enough for a JVM to start on a machine that is busy with other things. */
    public static final Duration LONG = Duration.ofSeconds(90);

    private static final long POLL_MS = 10;

    private Patience() {}

    static <T> Optional<T> poll(Duration limit, Supplier<Optional<T>> attempt) {
        long start = System.nanoTime();
        Optional<T> result = attempt.get();
        while (result.isEmpty() && System.nanoTime() - start < limit.toNanos()) {
            pause();
            result = attempt.get();
        }
        return result;
    }

    /** Whether the condition came true in time. */
    public static boolean until(Duration limit, BooleanSupplier condition) {
        return poll(limit, () -> condition.getAsBoolean() ? Optional.of(true) : Optional.empty())
                .isPresent();
    }

    private static void pause() {
        try {
            Thread.sleep(POLL_MS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new LocalClusterException("Stopped waiting", e);
        }
    }
}
