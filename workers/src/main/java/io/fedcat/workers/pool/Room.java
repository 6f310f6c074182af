package io.fedcat.workers.pool;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How many more tables a pool may take. Past that it leaves them to other pools, or its own tables would fail with the new ones. */
final class Room {
    private static final Logger LOG = LoggerFactory.getLogger(Room.class);

    /** About what a table that sleeps takes of the heap. Those may fill half of it. */
    private static final long BYTES_PER_TABLE = 6 << 10;

    /** A table on local stores takes about so many descriptors, once it is awake. */
    private static final int DESCRIPTORS_PER_TABLE = 8;

    private static final double USABLE_DESCRIPTORS = 0.75;
    private static final Duration WARN_EVERY = Duration.ofMinutes(1);

    private final long mostTables = Runtime.getRuntime().maxMemory() / 2 / BYTES_PER_TABLE;
    private long warnAtNanos = System.nanoTime();

    /** It says why, if that is 0. */
    int forMoreThan(int held) {
        long byHeap = mostTables - held;
        long byDescriptors = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? (long) (USABLE_DESCRIPTORS * (double) unix.getMaxFileDescriptorCount() - (double) openOf(unix))
                        / DESCRIPTORS_PER_TABLE
                : Integer.MAX_VALUE;
        long room = Math.min(byHeap, byDescriptors);
        if (room <= 0 && System.nanoTime() - warnAtNanos >= 0) {
            warnAtNanos = System.nanoTime() + WARN_EVERY.toNanos();
            LOG.warn(
                    "Takes no more tables than its {}, since {}. Start another pool, or {}",
                    held,
                    byHeap <= 0 ? "its heap is too small" : "three quarters of its descriptors are in use",
                    byHeap <= 0 ? "raise its -Xmx" : "raise its 'ulimit -n'");
        }
        return (int) Math.max(0, Math.min(room, Integer.MAX_VALUE));
    }

    /** Counting them takes one. */
    private static long openOf(UnixOperatingSystemMXBean unix) {
        try {
            return unix.getOpenFileDescriptorCount();
        } catch (InternalError noneLeft) {
            return unix.getMaxFileDescriptorCount();
        }
    }
}
