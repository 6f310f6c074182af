package io.fedcat.demo.traffic;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The demo's own record of what it wrote, against which queries are judged. Everything is entered before it is sent,
 * and nothing is taken from the catalog or the stores. It is safe for any number of threads.
 */
public final class Ledger {
    /** @param position in the event's partition of the log */
    public record Entry(ShipmentEvent event, long position) {}

    /** A correction, which may have been saved yet or not. */
    public record Amendment(ShipmentEvent corrected, Attempt attempt) {}

    /** A change that takes effect at some moment between being sent and being confirmed. Times are from nanoTime. */
    public static final class Attempt {
        private final long sentAt = System.nanoTime();
        private volatile OptionalLong confirmedAt = OptionalLong.empty();

        public void confirm() {
            confirmedAt = OptionalLong.of(System.nanoTime());
        }

        public boolean wasSentBefore(long time) {
            return sentAt - time < 0;
        }

        public boolean wasConfirmedBefore(long time) {
            return confirmedAt.stream().anyMatch(confirmed -> confirmed - time < 0);
        }
    }

    /** An event's id is its place here. */
    private final List<Entry> entries = new ArrayList<>();

    private final long[] ends = new long[Shipments.PARTITIONS];
    private final Map<Long, Amendment> amendments = new HashMap<>();
    private @Nullable Attempt addedCarrier;

    /** Enters the event whose id is {@link #size}, as the next of its partition. */
    public synchronized Entry add(ShipmentEvent event) {
        Entry entry = new Entry(event, ends[event.partition()]++);
        entries.add(entry);
        return entry;
    }

    public synchronized long size() {
        return entries.size();
    }

    public synchronized Optional<Entry> find(long id) {
        return id >= 0 && id < entries.size() ? Optional.of(entries.get((int) id)) : Optional.empty();
    }

    /** Enters a correction that is about to be sent. An event may have only one. */
    public synchronized Attempt amend(ShipmentEvent corrected) {
        Attempt attempt = new Attempt();
        amendments.put(corrected.id(), new Amendment(corrected, attempt));
        return attempt;
    }

    /** Strikes out a correction that is known to have changed nothing. */
    public synchronized void withdraw(long id) {
        amendments.remove(id);
    }

    public synchronized Optional<Amendment> amendmentOf(long id) {
        return Optional.ofNullable(amendments.get(id));
    }

    public synchronized long confirmedAmendments() {
        long now = System.nanoTime();
        return amendments.values().stream()
                .filter(amendment -> amendment.attempt().wasConfirmedBefore(now))
                .count();
    }

    /** Enters the addition of {@link Shipments#CARRIER}, which is about to be sent. */
    public synchronized Attempt addCarrier() {
        addedCarrier = new Attempt();
        return addedCarrier;
    }

    public synchronized Optional<Attempt> addedCarrier() {
        return Optional.ofNullable(addedCarrier);
    }
}
