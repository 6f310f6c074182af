package io.fedcat.stores.iceberg.bounded;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Files that each fit their {@link HeapBudget} can fill the heap together, and nobody can tell how long a reader keeps what it has decoded.
 * So this looks at the heap itself, each time that the process has decoded some more. Whoever decodes most is the likeliest to be refused.
 */
public final class HeapRoom {
    private static final long HEAP = Runtime.getRuntime().maxMemory();
    private static final long LOOK_EVERY = HEAP / 64;

    /** With garbage. Collectors seldom let a heap get so full unless most of it is in use. */
    private static final long SUSPICIOUS = HEAP / 100 * 85;

    private static final long MOST_IN_USE = HEAP / 100 * 75;
    private static final AtomicLong DECODED = new AtomicLong();

    private HeapRoom() {}

    /** @throws TooLargeException if the heap is too full to keep so many more bytes of that file */
    public static void require(long bytes, String path) {
        long before = DECODED.getAndAdd(bytes);
        if (before / LOOK_EVERY != (before + bytes) / LOOK_EVERY && used() > SUSPICIOUS) {
            System.gc();
            if (used() > MOST_IN_USE) {
                throw new TooLargeException(path);
            }
        }
    }

    private static long used() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
