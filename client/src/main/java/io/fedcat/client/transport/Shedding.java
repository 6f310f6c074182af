package io.fedcat.client.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.ThreadLocalRandom;

/**
 * When a client stops waiting for nodes that have long been overloaded. Cold nodes say the same, and yet soon have room.
 * So it first waits for them, until its pauses add up to half of a cut's time. From then on it gives cuts up at once, until
 * it has not been told so for a while.
 */
final class Shedding {
    private static final long REMEMBERED_NANOS = SECONDS.toNanos(30);
    private static final long PRESUMED_NANOS = SECONDS.toNanos(5);
    private static final int DOUBTS_ONE_IN = 4;

    private long toldAtNanos;
    private long pausedMs;
    private long gaveUpAtNanos;

    Shedding(long nowNanos) {
        toldAtNanos = nowNanos;
        gaveUpAtNanos = nowNanos - PRESUMED_NANOS;
    }

    /** Whether to give up a cut that the nodes have refused. If not, the caller must pause. */
    boolean givesUp(long pauseMs, long timeoutMs, long nowNanos) {
        pausedMs = (nowNanos - toldAtNanos < REMEMBERED_NANOS ? pausedMs : 0) + pauseMs;
        toldAtNanos = nowNanos;
        if (pausedMs <= timeoutMs / 2) {
            return false;
        }
        gaveUpAtNanos = nowNanos;
        return true;
    }

    /**
     * Whether to take one node's word for all, since they were all overloaded a moment ago. If it asked each every time,
     * refusals would outnumber answers. Now and then it does, since the others may have recovered.
     */
    boolean presumesAllOverloaded(long nowNanos) {
        return nowNanos - gaveUpAtNanos < PRESUMED_NANOS
                && ThreadLocalRandom.current().nextInt(DOUBTS_ONE_IN) != 0;
    }
}
