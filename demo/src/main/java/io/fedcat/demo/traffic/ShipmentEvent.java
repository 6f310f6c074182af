package io.fedcat.demo.traffic;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * One row of the demo's table.
 *
 * @param carrier null in events from before that column was added
 */
public record ShipmentEvent(
        long id,
        long shipment,
        Instant time,
        String status,
        String port,
        double weightKg,
        @Nullable String carrier) {
    private static final int SHIPMENTS = 20_000;
    private static final List<String> STATUSES = List.of("booked", "loaded", "departed", "arrived", "delivered");
    private static final List<String> PORTS =
            List.of("Rotterdam", "Singapore", "Santos", "Durban", "Göteborg", "Busan");
    private static final List<String> CARRIERS = List.of("Albatross", "Meridian", "Northline");

    static ShipmentEvent random(long id, SplittableRandom random, boolean withCarrier) {
        return new ShipmentEvent(
                id,
                // The fourth power gives the busiest shipment about a twelfth of all events.
                (long) (Math.pow(random.nextDouble(), 4) * SHIPMENTS),
                Instant.now().truncatedTo(ChronoUnit.MICROS),
                anyOf(STATUSES, random),
                anyOf(PORTS, random),
                random.nextInt(1, 300_000) / 10.0,
                withCarrier ? anyOf(CARRIERS, random) : null);
    }

    public int partition() {
        return (int) (shipment % Shipments.PARTITIONS);
    }

    public ShipmentEvent weighing(double newWeightKg) {
        return new ShipmentEvent(id, shipment, time, status, port, newWeightKg, carrier);
    }

    /** Its values in a schema of that many columns: with the carrier, or still without. */
    public List<@Nullable Object> values(int columns) {
        return Arrays.<@Nullable Object>asList(id, shipment, time, status, port, weightKg, carrier)
                .subList(0, columns);
    }

    private static String anyOf(List<String> choices, SplittableRandom random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
