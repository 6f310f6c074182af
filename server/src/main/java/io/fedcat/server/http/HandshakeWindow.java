package io.fedcat.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * How many new connections with TLS may wait for the event loops. A loop does all the handshakes that are due before it serves anybody
 * else, and what one takes differs a hundredfold between nodes. So the window halves while newcomers wait long, and doubles for each
 * second in which none has. Only one thread may use it.
 */
final class HandshakeWindow {
    private static final long LONG_WAIT_NANOS = MILLISECONDS.toNanos(200);
    private static final long DOUBLING_NANOS = SECONDS.toNanos(1);

    /** For each event loop. Fewer never close an open window, since a node that has paused is not overloaded. */
    private static final int FEW = 8;

    /** For each event loop. */
    private static final int OPEN = 1024;

    private final int loops;
    private int size;
    private long changedAtNanos;

    HandshakeWindow(int loops, long nowNanos) {
        this.loops = loops;
        this.size = OPEN * loops;
        this.changedAtNanos = nowNanos - LONG_WAIT_NANOS;
    }

    /** Whether one more may join so many, of which the first has waited so long. */
    boolean admits(int waiting, long longestWaitNanos, long nowNanos) {
        for (; size < OPEN * loops && nowNanos - changedAtNanos >= DOUBLING_NANOS; changedAtNanos += DOUBLING_NANOS) {
            size = Math.min(OPEN * loops, 2 * size);
        }
        boolean slow = longestWaitNanos > LONG_WAIT_NANOS && (waiting >= FEW * loops || size < OPEN * loops);
        if (slow && nowNanos - changedAtNanos >= LONG_WAIT_NANOS) {
            size = Math.max(loops, Math.min(size, waiting) / 2);
            changedAtNanos = nowNanos;
        }
        return size == OPEN * loops || waiting < size;
    }
}
