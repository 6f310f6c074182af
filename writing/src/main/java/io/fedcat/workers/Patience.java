package io.fedcat.workers;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Paces the tries of one wait, and ends it. */
public final class Patience {
    /** Pauses do not grow: whoever had waited longest would then be the least likely to get the next turn. */
    private static final long LONGEST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    private final long deadlineNanos;

    public Patience(Duration limit) {
        this.deadlineNanos = System.nanoTime() + limit.toNanos();
    }

    /** Waits long enough for anyone who is waiting for a claim to try once more. */
    public static void giveWay() {
        LockSupport.parkNanos(LONGEST_PAUSE_NANOS);
    }

    /** Waits a moment, of random length so that rivals fall out of step. Returns false at once if the time is over. */
    public boolean pause() {
        if (System.nanoTime() - deadlineNanos >= 0) {
            return false;
        }
        LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(LONGEST_PAUSE_NANOS / 4, LONGEST_PAUSE_NANOS));
        return true;
    }
}
