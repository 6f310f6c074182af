package io.fedcat.stores.parquet.bounded;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Files that each fit their {@link HeapBudget} can fill the heap together, and nobody can tell how long a reader keeps what it has decoded.
 * So this looks at the heap itself, each time that the process has decoded some more. Whoever decodes most is the likeliest to be refused.
 */
public final class HeapRoom {
    private static final long HEAP = Runtime.getRuntime().maxMemory();
    static final long LOOK_EVERY = HEAP / 64;

    /** With garbage. Collectors seldom let a heap get so full unless most of it is in use. */
    private static final long SUSPICIOUS = HEAP / 100 * 85;

    private static final long MOST_IN_USE = HEAP / 100 * 75;
    private static final AtomicLong DECODED = new AtomicLong();

    private static final Duration TIME_TO_ALLOCATE = Duration.ofMillis(50);

    /** What has been allowed since the last pause, and so may not be on the heap yet. Guarded by the class's lock. */
    private static long promised;

    private HeapRoom() {}

    /** @throws TooLargeException if the heap is too full to keep so many more bytes of that file */
    public static void require(long bytes, String path) {
        long before = DECODED.getAndAdd(bytes);
        if (before / LOOK_EVERY != (before + bytes) / LOOK_EVERY) {
            look(0, path);
        }
    }

    /** Likewise for a large file, before it allocates. Threads that ask together must not all count on the same room. */
    static synchronized void requireBefore(long bytes, String path) {
        if (promised > LOOK_EVERY && used() + promised + bytes > SUSPICIOUS) {
            LockSupport.parkNanos(TIME_TO_ALLOCATE.toNanos());
            promised = 0;
        }
        look(bytes, path);
        promised += bytes;
    }

    private static void look(long more, String path) {
        if (used() + more > SUSPICIOUS) {
            System.gc();
            if (used() + more > MOST_IN_USE) {
                throw new TooLargeException(path);
            }
        }
    }

    private static long used() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
