package io.fedcat.stores.core.cache;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Tells work that is computing from work that waits for a store. Busy cores are no reason to give up, since readers would then redo it. */
final class Effort {
    static final Duration LOOK_EVERY = Duration.ofMillis(500);

    private static final Duration LEAST_PER_LOOK = Duration.ofMillis(2);
    private static final int MOST_IDLE_LOOKS = 6;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** By a thread's id, its processor time when it was last seen. */
    private final Map<Long, Long> working = new ConcurrentHashMap<>();

    private int looks;
    private int idleLooks;

    <T> T doing(Supplier<T> work) {
        long thread = Thread.currentThread().getId();
        working.put(thread, THREADS.getThreadCpuTime(thread));
        try {
            return work.get();
        } finally {
            working.remove(thread);
        }
    }

    /** One thread asks this after each {@link #LOOK_EVERY}. */
    boolean isWorthWaitingFor() {
        long nanos = 0;
        for (Map.Entry<Long, Long> thread : Map.copyOf(working).entrySet()) {
            long now = THREADS.getThreadCpuTime(thread.getKey());
            nanos += Math.max(0, now - thread.getValue());
            working.replace(thread.getKey(), now);
        }
        idleLooks += nanos < LEAST_PER_LOOK.toNanos() ? 1 : 0;
        return idleLooks < MOST_IDLE_LOOKS && ++looks < SegmentWriter.LISTED_FOR.dividedBy(LOOK_EVERY);
    }
}
