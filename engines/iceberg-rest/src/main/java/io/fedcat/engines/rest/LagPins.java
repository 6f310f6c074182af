package io.fedcat.engines.rest;

import io.fedcat.client.PinnedCut;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * The named pins that let a busy table's snapshot list files which a fold has just replaced. A request's own cut does not hold those,
 * yet they must stay for as long as it does. The horizon is the whole catalog's, so about a dozen pins serve all tables.
 */
final class LagPins {
    /** How long a fold may take to reach the snapshots, before callers wait for it. */
    private static final Duration LAG = Duration.ofSeconds(3);

    private static final int PINS_PER_RETENTION = 10;

    /** A snapshot is shared with the requests that come a little after it was made. */
    private static final Duration SLACK = Duration.ofSeconds(1);

    /** Takes a pin under the caller's credential. */
    interface Taker {
        CompletableFuture<?> take(long version, Duration ttl);
    }

    private record Pin(long version, long endsAtNanos) {}

    private final LongSupplier nanoClock;
    private final Deque<Pin> pins = new ArrayDeque<>();
    private long triedVersion = -1;
    private long dueAtNanos;

    LagPins(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.dueAtNanos = nanoClock.getAsLong();
    }

    /**
     * Takes the next pin in the background, if that is due. One that is refused only makes callers wait for folds.
     *
     * @param cut of a busy table
     * @return the oldest version that is sure to stay for as long as that cut
     */
    synchronized long oldestHeld(PinnedCut cut, Taker taker) {
        long now = nanoClock.getAsLong();
        Duration retention = Duration.ofMillis(cut.cut().pinnedForMs());
        if (now - dueAtNanos >= 0 && cut.table().changedAt() > triedVersion) {
            Duration every = Duration.ofMillis(Math.max(LAG.toMillis(), retention.toMillis() / PINS_PER_RETENTION));
            Duration ttl = retention.plus(every).plus(LAG).plus(SLACK);
            triedVersion = cut.version();
            dueAtNanos = now + every.toNanos();
            var unused = taker.take(cut.version(), ttl).thenRun(() -> add(new Pin(cut.version(), now + ttl.toNanos())));
        }
        long needed = retention.plus(SLACK).toNanos();
        while (!pins.isEmpty() && pins.getFirst().endsAtNanos() - now < needed) {
            pins.removeFirst();
        }
        return pins.isEmpty() ? Long.MAX_VALUE : pins.getFirst().version();
    }

    private synchronized void add(Pin pin) {
        pins.addLast(pin);
    }
}
