package io.fedcat.client;

/**
 * Decides when a client may send another request for cuts while earlier requests are unanswered.
 *
 * <p>A cut that waits for the previous reply pays for two round trips, which matters where the catalog is far away. But
 * that same wait is the client's back-pressure: it merges cuts into fewer requests when a node is slow. So requests overlap
 * only while the usual reply takes little longer than the quickest reply, which shows that the time is distance and not
 * queueing. Only the client's loop may use the pacer.
 */
final class RequestPacer {
    /** The result of {@link #delayNanos} when the next request must wait for a reply. */
    static final long UNTIL_A_REPLY = Long.MAX_VALUE;

    private static final int MAX_IN_FLIGHT = 4;

    /** A reply that takes this many times longer than it should is a sign of a queue, or of a failed node. */
    private static final int SLOW_FACTOR = 3;

    private long quickestNanos;
    private long usualNanos;

    /**
     * How long the next request must wait. Requests are spread over a round trip, since a busy client would otherwise send
     * all that it may at once, and then wait as long as before.
     *
     * @param inFlight how many requests are unanswered, which is at least one
     */
    long delayNanos(int inFlight, long oldestAgeNanos, long newestAgeNanos) {
        boolean queueing = usualNanos >= SLOW_FACTOR * quickestNanos || oldestAgeNanos > SLOW_FACTOR * usualNanos;
        return queueing || inFlight >= MAX_IN_FLIGHT
                ? UNTIL_A_REPLY
                : Math.max(0, usualNanos / MAX_IN_FLIGHT - newestAgeNanos);
    }

    /** How much of a wait for a reply is not explained by distance. */
    long queuedPartOf(long waitNanos) {
        return waitNanos - quickestNanos;
    }

    /** Records a request that timed out or was shed. Requests stop overlapping until replies have been prompt again. */
    void failed(long nanos) {
        usualNanos = Math.max(usualNanos, Math.max(nanos, 2 * SLOW_FACTOR * quickestNanos));
    }

    /** Records how long a served request took. */
    void served(long nanos) {
        // The quickest time drifts upwards, so that a client whose path has become longer learns that in the end.
        boolean first = quickestNanos == 0;
        quickestNanos = first || nanos < quickestNanos ? nanos : quickestNanos + (nanos - quickestNanos) / 1024;
        usualNanos = first ? nanos : usualNanos + (nanos - usualNanos) / 4;
    }
}
