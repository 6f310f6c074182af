package io.fedcat.stores.kafka;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Notices that the wall clock has stepped back. Kafka's clients time their back-offs and deadlines by that clock, and offer no way
 * to give them another. After a step they would wait for it to catch up, so they must be replaced.
 */
final class ClockSteps {
    private static final Duration LOOK_EVERY = Duration.ofMillis(250);

    /** A smaller step only delays a call by as much. */
    private static final long LEAST_STEP_MS = 2000;

    private static final Set<Runnable> LISTENERS = ConcurrentHashMap.newKeySet();
    private static boolean isWatching;

    private ClockSteps() {}

    /** The listener runs after each step, on a thread of its own. */
    static synchronized void add(Runnable listener) {
        LISTENERS.add(listener);
        if (!isWatching) {
            isWatching = true;
            long lead = wallLeadMs();
            runAside(() -> watch(lead));
        }
    }

    static void remove(Runnable listener) {
        LISTENERS.remove(listener);
    }

    private static void watch(long firstLead) {
        for (long lead = firstLead; goesOn(); ) {
            LockSupport.parkNanos(LOOK_EVERY.toNanos());
            long before = lead;
            lead = wallLeadMs();
            if (before - lead >= LEAST_STEP_MS) {
                LISTENERS.forEach(ClockSteps::runAside);
            }
        }
    }

    /** The thread ends with the last listener, so that an engine can unload its plugin. */
    private static synchronized boolean goesOn() {
        isWatching = !LISTENERS.isEmpty();
        return isWatching;
    }

    /** How far the wall clock is ahead of the monotonic one. A pause between the two readings would look like a step. */
    private static long wallLeadMs() {
        while (true) {
            long before = System.nanoTime();
            long wallMs = System.currentTimeMillis();
            if (System.nanoTime() - before < LOOK_EVERY.toNanos()) {
                return wallMs - TimeUnit.NANOSECONDS.toMillis(before);
            }
        }
    }

    private static void runAside(Runnable work) {
        Thread thread = new Thread(work, "fedcat-clock-steps");
        thread.setDaemon(true);
        thread.start();
    }
}
