package io.fedcat.server.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * A node's budget for the replies that it holds in memory. A reply counts while a large one is being encoded, and while
 * any reply waits for its client to read it. A small reply that the socket takes at once never comes here.
 *
 * <p>A principal may hold only as much as remains free, so other principals always find room. When room is short, the
 * node first disconnects clients that have stopped reading, so a frozen client cannot keep its share for ever.
 *
 * <p>It is thread-safe.
 */
final class ReplyMemory {
    /** Encoding a reply of up to this size needs no reservation. Each thread encodes only one reply at a time. */
    static final int SMALL_REPLY_BYTES = 256 << 10;

    /** A client that has read nothing for this long gives way to other clients of the same principal. */
    private static final long STALLED_NANOS = SECONDS.toNanos(1);

    /** A client that has read nothing for this long gives way to any client. */
    private static final long ABANDONED_NANOS = SECONDS.toNanos(30);

    private final long capacity;
    private final LongSupplier nanoClock;
    private final Map<String, Long> heldByPrincipal = new HashMap<>();

    /** The reservations that wait for their clients to read, with the longest wait first. */
    private final Set<Reservation> unsent = new LinkedHashSet<>();

    private final RetainedTables retained;
    private long free;

    ReplyMemory(long capacity, LongSupplier nanoClock) {
        this.capacity = capacity;
        this.nanoClock = nanoClock;
        this.free = capacity;
        this.retained = new RetainedTables(capacity);
    }

    /** An eighth of the heap. A reply is copied two or three times on its way, and the catalog may take 70% of the heap. */
    static ReplyMemory forThisProcess() {
        return new ReplyMemory(Runtime.getRuntime().maxMemory() / 8, System::nanoTime);
    }

    /** @param disconnect closes the client's connection, from any thread */
    Reservation reservationFor(String principal, Runnable disconnect) {
        return new Reservation(principal, disconnect);
    }

    /** The memory that one reply, or all the unsent replies of one call stream, take. It starts empty. */
    final class Reservation {
        private final String principal;
        private final Runnable disconnect;
        private volatile long bytes;
        private long lastProgressNanos;

        private Reservation(String principal, Runnable disconnect) {
            this.principal = principal;
            this.disconnect = disconnect;
        }

        /**
         * Makes room to encode a reply that will have this size.
         *
         * @throws CatalogException {@code too_large} if this node never has room for it, or {@code overloaded} if it has none now
         */
        void growTo(long replyBytes) {
            if (replyBytes <= Math.max(bytes, SMALL_REPLY_BYTES)) {
                return;
            }
            if (replyBytes > capacity / 2) {
                throw ErrorCode.TOO_LARGE.exception(
                        "expected a reply of at most %d bytes, which is a sixteenth of this node's heap; found a larger one."
                                + " Ask for fewer tables or a smaller page, use the binary form, or give the node a larger heap",
                        capacity / 2);
            }
            if (!tryResize(this, replyBytes, false)) {
                throw ErrorCode.OVERLOADED.exception("this node has no room for another large reply at present");
            }
        }

        /** Records how many bytes the client has yet to read. If there is no room for them, the client is disconnected. */
        void awaitReading(long unsentBytes) {
            if (!tryResize(this, unsentBytes, true)) {
                release();
                disconnect.run();
            }
        }

        /** Counts the tables that this reply waits with, in {@linkplain RetainedTables#retain a budget of their own}. */
        Runnable retain(List<Table> tables) {
            return retained.retain(principal, tables);
        }

        /** A new, empty reservation for the same client. */
        Reservation another() {
            return new Reservation(principal, disconnect);
        }

        void release() {
            if (bytes > 0) {
                tryResize(this, 0, false);
            }
        }
    }

    private boolean tryResize(Reservation reservation, long bytes, boolean awaitsReading) {
        List<Reservation> evicted = new ArrayList<>(0);
        boolean fits;
        synchronized (this) {
            long growth = bytes - reservation.bytes;
            if (!hasRoom(reservation.principal, growth)) {
                evictStalled(reservation, growth, evicted);
            }
            fits = hasRoom(reservation.principal, growth);
            if (fits) {
                resize(reservation, bytes, awaitsReading);
            }
        }
        evicted.forEach(stalled -> stalled.disconnect.run());
        return fits;
    }

    private boolean hasRoom(String principal, long growth) {
        return growth <= 0 || heldByPrincipal.getOrDefault(principal, 0L) + growth <= free - growth;
    }

    private void evictStalled(Reservation needy, long growth, List<Reservation> evicted) {
        long now = nanoClock.getAsLong();
        for (Reservation other : List.copyOf(unsent)) {
            long stalledNanos = now - other.lastProgressNanos;
            if (stalledNanos < STALLED_NANOS || hasRoom(needy.principal, growth)) {
                return;
            }
            if (other != needy && (stalledNanos >= ABANDONED_NANOS || other.principal.equals(needy.principal))) {
                resize(other, 0, false);
                evicted.add(other);
            }
        }
    }

    private void resize(Reservation reservation, long bytes, boolean awaitsReading) {
        long growth = bytes - reservation.bytes;
        reservation.bytes = bytes;
        free -= growth;
        long held = heldByPrincipal.getOrDefault(reservation.principal, 0L) + growth;
        heldByPrincipal.compute(reservation.principal, (unused, before) -> held == 0 ? null : held);
        if (growth < 0) {
            unsent.remove(reservation);
        }
        if (awaitsReading && bytes > 0 && unsent.add(reservation)) {
            reservation.lastProgressNanos = nanoClock.getAsLong();
        }
    }
}
