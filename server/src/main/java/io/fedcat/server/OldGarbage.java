package io.fedcat.server;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the memory of a small catalog flat. History lives for ten minutes, so it dies in the old generation. The
 * collector looks there only once nearly half of the heap is taken, which on a large machine is many times what lives.
 */
final class OldGarbage {
    private static final long STEP_BYTES = 16 << 20;

    /** Beyond this, marking is costly, and the collector's own timing is good enough. */
    private static final long SMALL_BYTES = 256 << 20;

    private static final long CHECK_SECONDS = 100;

    private long leastBytes = usedBytes();

    private OldGarbage() {}

    static void keepSmall() {
        Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("fedcat-old-garbage", true))
                .scheduleWithFixedDelay(new OldGarbage()::check, CHECK_SECONDS, CHECK_SECONDS, TimeUnit.SECONDS);
    }

    private void check() {
        long used = usedBytes();
        leastBytes = Math.min(leastBytes, used);
        if (used >= leastBytes + STEP_BYTES && used < SMALL_BYTES) {
            leastBytes = used;
            System.gc(); // The node's options make it concurrent.
        }
    }

    private static long usedBytes() {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool ->
                        pool.getType() == MemoryType.HEAP && !pool.getName().contains("Eden"))
                .mapToLong(pool -> pool.getUsage().getUsed())
                .sum();
    }
}
