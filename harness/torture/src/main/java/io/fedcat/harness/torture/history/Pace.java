package io.fedcat.harness.torture.history;

import java.time.Duration;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Waiting. */
public final class Pace {
    private static final Duration POLL = Duration.ofMillis(50);

    private Pace() {}

    public static void sleep(Duration duration) {
        long until = System.nanoTime() + duration.toNanos();
        for (long left = duration.toNanos(); left > 0; left = until - System.nanoTime()) {
            LockSupport.parkNanos(left);
        }
    }

    public static void sleepUpTo(int millis, Random random) {
        sleep(Duration.ofNanos(random.nextLong(TimeUnit.MILLISECONDS.toNanos(millis))));
    }

    /** Whether the condition came to hold in time. */
    public static boolean until(Duration patience, BooleanSupplier condition) {
        long until = System.nanoTime() + patience.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - until > 0) {
                return false;
            }
            sleep(POLL);
        }
        return true;
    }
}
