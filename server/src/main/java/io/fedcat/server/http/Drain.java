package io.fedcat.server.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.model.error.ErrorCode;
import java.time.Duration;

/** The last second of a node that was told to stop. It still serves, but sends its clients to the others. */
final class Drain {
    /** Long enough for every busy client to be told, and for a load balancer that asks each second. */
    static final Duration LENGTH = Duration.ofSeconds(1);

    /** How long the requests that are still under way then may take. A node answers within it even without a majority. */
    static final Duration GRACE = Duration.ofSeconds(2);

    /** A thousand clients that moved at one instant would delay those of the nodes that they move to. */
    private static final long SPREAD_MS = LENGTH.toMillis() / 2;

    private long beganAtNanos;
    private volatile boolean begun;

    void begin() {
        beganAtNanos = System.nanoTime();
        begun = true;
    }

    boolean hasBegun() {
        return begun;
    }

    /** Turns a request away if this node is draining. */
    void refuse() {
        if (begun) {
            throw ErrorCode.UNAVAILABLE.exception("this node is stopping; ask another");
        }
    }

    /** Likewise, but only once this connection's turn has come. */
    void refuseInTurn(Object connection) {
        if (begun
                && NANOSECONDS.toMillis(System.nanoTime() - beganAtNanos)
                        >= System.identityHashCode(connection) % SPREAD_MS) {
            refuse();
        }
    }
}
