package io.fedcat.server.runtime;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the memory of a small catalog flat. History lives for ten minutes, so it dies in the old generation. The
 * collector looks there only once nearly half of the heap is taken, which on a large machine is many times what lives.
 */
public final class OldGarbage {
    private static final long STEP_BYTES = 16 << 20;

    /** Beyond this, marking is costly, and the collector's own timing is good enough. */
    private static final long SMALL_BYTES = 256 << 20;

    private static final long CHECK_SECONDS = 100;

    private long leastBytes = OldHeap.OF_THIS_PROCESS.usedBytes();

    private OldGarbage() {}

    public static void keepSmall() {
        Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("fedcat-old-garbage", true))
                .scheduleWithFixedDelay(new OldGarbage()::check, CHECK_SECONDS, CHECK_SECONDS, TimeUnit.SECONDS);
    }

    private void check() {
        long used = OldHeap.OF_THIS_PROCESS.usedBytes();
        leastBytes = Math.min(leastBytes, used);
        if (used >= leastBytes + STEP_BYTES && used < SMALL_BYTES) {
            leastBytes = used;
            System.gc(); // The node's options make it concurrent.
        }
    }
}
