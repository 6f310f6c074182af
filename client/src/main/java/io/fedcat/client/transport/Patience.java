package io.fedcat.client.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/** How long one node may stay silent before another is asked as well. */
final class Patience {
    /** Far above a healthy wait, so that hedging adds no load, and well below an election. */
    private static final long FOR_READS_MS = 100;

    private static final long LEAST_FOR_WRITES_MS = 250;
    private static final long MOST_FOR_WRITES_MS = 1500;

    private long usualWriteNanos;

    /**
     * Each copy of a write costs the leader a log entry. With a fixed patience, a leader that has become slow would get
     * three copies of everything, and stay slow. So patience with writes grows with how long they have been taking.
     */
    long forCall(Call call) {
        long forWrites =
                Math.min(MOST_FOR_WRITES_MS, Math.max(LEAST_FOR_WRITES_MS, NANOSECONDS.toMillis(4 * usualWriteNanos)));
        return call.extraMs() + (call.isWrite() ? forWrites : FOR_READS_MS);
    }

    /** Notes how long the first node that was asked took to answer. */
    void answered(Call call, long nanos) {
        if (call.isWrite() && call.extraMs() == 0) {
            usualWriteNanos += (nanos - usualWriteNanos) / 16;
        }
    }
}
