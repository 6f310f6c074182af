package io.fedcat.client.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

/**
 * How long one node may stay silent before another is asked as well. With a fixed patience, a catalog that has become
 * slow would get three copies of everything, and stay slow. So it grows with how long calls have been taking.
 */
final class HedgeDelay {
    /** Above a collector's pause. */
    private static final long MIN_WITH_STANDBY_MS = 20;

    /** Where a copy costs a new connection or, for a write, an entry in the log. */
    private static final long MIN_MS = 100;

    private static final long MAX_MS = 1500;
    private static final int TIMES_USUAL = 6;
    private static final int TIMES_FOR_EACH_SILENT = 3;

    private long usualReadNanos;
    private long usualWriteNanos;

    /**
     * It leaves out the extra time that the call may take, which the call has once, and not for each node.
     *
     * @param silent how many other nodes owe an answer to the same call
     */
    long forCall(Call call, boolean hasStandby, int silent) {
        long least = hasStandby && call.isCut() ? MIN_WITH_STANDBY_MS : MIN_MS;
        long usualMs = NANOSECONDS.toMillis(TIMES_USUAL * (call.isWrite() ? usualWriteNanos : usualReadNanos));
        // When several are silent it is likelier that all are slow, and connecting to each in turn would keep them so.
        double times = call.isWrite() ? 1 : Math.pow(TIMES_FOR_EACH_SILENT, silent);
        return (long) Math.min(MAX_MS, times * Math.max(least, usualMs));
    }

    /** Notes how long a call took in all, whichever node answered it. */
    void answered(Call call, long nanos) {
        if (call.extraMs() > 0) {
            return;
        }
        // Capped, so that one long wait, as for a lost node, does not make the next one long too.
        long counted = Math.min(nanos, MILLISECONDS.toNanos(2 * forCall(call, false, 0)));
        if (call.isWrite()) {
            usualWriteNanos += (counted - usualWriteNanos) / 16;
        } else {
            usualReadNanos += (counted - usualReadNanos) / 4;
        }
    }
}
