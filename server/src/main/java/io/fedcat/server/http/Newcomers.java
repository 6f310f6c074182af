package io.fedcat.server.http;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The connections that have been let in, and that no event loop has got to yet. A client has one cut under way, so those
 * that are connected can only wait longer. New ones have no such bound, and would bury the others, writers included.
 *
 * <p>A burst may queue, as when a node's clients come over after its failure. A queue that outgrows that is no burst, and
 * is then kept short: a client that waits 100 ms connects to a second node as well.
 */
final class Newcomers {
    /** For each event loop. This is a few tenths of a second of its work. */
    private static final int MOST_IN_A_BURST = 512;

    private static final int MOST_IN_A_FLOOD = 32;
    private static final long FLOOD_ENDS_AFTER_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final int loops;
    private final AtomicInteger waiting = new AtomicInteger();
    private long floodEndsAtNanos;

    Newcomers(int loops, long nowNanos) {
        this.loops = loops;
        this.floodEndsAtNanos = nowNanos;
    }

    /** Only the listener's thread may call it. */
    boolean admit(long nowNanos) {
        boolean flood = nowNanos - floodEndsAtNanos < 0;
        if (waiting.get() >= loops * (flood ? MOST_IN_A_FLOOD : MOST_IN_A_BURST)) {
            floodEndsAtNanos = nowNanos + FLOOD_ENDS_AFTER_NANOS;
            return false;
        }
        waiting.incrementAndGet();
        return true;
    }

    /** An event loop has got to one. */
    void reached() {
        waiting.decrementAndGet();
    }
}
