package io.fedcat.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * The connections that have been let in, and that no event loop has got to yet. A client has one cut under way, so those
 * that are connected can only wait longer. New ones have no such bound, and would bury the others, writers included.
 *
 * <p>A burst may queue for a moment, as when a node's clients come over after its failure. If the queue is still long
 * then, it is a flood. The queue is then kept short, since a client that waits 100 ms connects to a second node as well.
 */
final class Newcomers {
    /** For each event loop. This is about a tenth of a second of its work. */
    private static final int LONG_QUEUE = 512;

    private static final int MOST_IN_A_FLOOD = 32;
    private static final long BURST_NANOS = MILLISECONDS.toNanos(300);
    private static final long FLOOD_ENDS_AFTER_NANOS = SECONDS.toNanos(1);

    /** A loop takes all that have queued at once, so the queue is often empty even in a flood. */
    private static final long BURST_ENDS_AFTER_NANOS = SECONDS.toNanos(5);

    private final int loops;
    private final AtomicInteger waiting = new AtomicInteger();
    private long burstBeganAtNanos;
    private long burstEndsAtNanos;
    private long floodEndsAtNanos;

    Newcomers(int loops, long nowNanos) {
        this.loops = loops;
        this.burstEndsAtNanos = nowNanos;
        this.floodEndsAtNanos = nowNanos;
    }

    /** Only the listener's thread may call it. */
    boolean admit(long nowNanos) {
        boolean flood = nowNanos - floodEndsAtNanos < 0;
        if (waiting.get() >= loops * (flood ? MOST_IN_A_FLOOD : LONG_QUEUE)) {
            if (nowNanos - burstEndsAtNanos >= 0) {
                burstBeganAtNanos = nowNanos;
            }
            burstEndsAtNanos = nowNanos + BURST_ENDS_AFTER_NANOS;
            if (nowNanos - burstBeganAtNanos >= BURST_NANOS) {
                floodEndsAtNanos = nowNanos + FLOOD_ENDS_AFTER_NANOS;
                return false;
            }
        }
        waiting.incrementAndGet();
        return true;
    }

    /** An event loop has got to one. */
    void reached() {
        waiting.decrementAndGet();
    }
}
