package io.fedcat.demo.traffic;

import io.fedcat.model.codec.Json;
import io.fedcat.stores.LogStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Appends events to the log, as Tidewater's producers do: with no claim, and without a word to the catalog. */
public final class Producer {
    public static final int EVENTS_PER_SECOND = 2000;

    private final LogStore log;
    private final Ledger ledger;
    private final SplittableRandom random = new SplittableRandom();
    private final long startedAt = System.nanoTime();

    public Producer(LogStore log, Ledger ledger) {
        this.log = log;
        this.ledger = ledger;
    }

    /** Appends the events that have fallen due. A slow disk makes for larger batches, and not for fewer events. */
    public void catchUp() {
        long due = Duration.ofNanos(System.nanoTime() - startedAt).toMillis() * EVENTS_PER_SECOND / 1000;
        append(due - ledger.size());
    }

    public void append(long count) {
        boolean withCarrier = ledger.addedCarrier()
                .filter(added -> added.wasConfirmedBefore(System.nanoTime()))
                .isPresent();
        Map<Integer, List<byte[]>> batches = new TreeMap<>();
        for (long i = 0; i < count; i++) {
            ShipmentEvent event = ShipmentEvent.random(ledger.size(), random, withCarrier);
            ledger.add(event);
            batches.computeIfAbsent(event.partition(), none -> new ArrayList<>())
                    .add(encode(event));
        }
        batches.forEach(log::append);
    }

    private static byte[] encode(ShipmentEvent event) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("event_id", event.id());
        fields.put("shipment_id", event.shipment());
        fields.put("event_time", event.time().toString());
        fields.put("status", event.status());
        fields.put("port", event.port());
        fields.put("weight_kg", event.weightKg());
        if (event.carrier() != null) {
            fields.put("carrier", event.carrier());
        }
        return Json.write(fields);
    }
}
