package io.fedcat.harness.queries.tidewater;

import io.fedcat.harness.queries.rig.Mix;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * One event. Its values follow from its id, so an answer can be checked without keeping what was sent.
 *
 * @param id unique, and in no order
 */
record Event(long id, int lane, Instant time) {
    static final int PORTS = 200;
    static final String PORT_PREFIX = "Harbour terminal ";

    private static final List<String> STATUSES =
            List.of("booked", "loaded", "departed", "arrived", "customs", "delivered");
    private static final double LOG_OF_SHIPMENTS_IN_A_LANE = Math.log(4000);

    /** @param type as Iceberg names it */
    record Column(String name, String type) {}

    static List<Column> columns(int extra) {
        List<Column> columns = new ArrayList<>(List.of(
                new Column("event_id", "long"),
                new Column("shipment_id", "long"),
                new Column("event_time", "timestamptz"),
                new Column("status", "string"),
                new Column("port", "string"),
                new Column("weight_kg", "double"),
                new Column("amount", "long"),
                new Column("container", "string")));
        IntStream.range(0, extra).forEach(number -> columns.add(new Column("remark_" + number, "string")));
        return columns;
    }

    static long idOf(long seed, int lane, long position) {
        return Mix.of(Mix.of(seed) + position * Timetable.LANES + lane);
    }

    static long amountOf(long id) {
        return (id >>> 20) % 100_000;
    }

    static int portOf(long id) {
        return (int) ((Mix.of(id) >>> 8) % PORTS);
    }

    long shipment() {
        long rank = (long) Math.exp((Mix.of(~id) >>> 11) * 0x1p-53 * LOG_OF_SHIPMENTS_IN_A_LANE);
        return rank * Timetable.LANES + lane;
    }

    String container() {
        return "TWFU" + (1_000_000 + (Mix.of(id) >>> 32) % 9_000_000);
    }

    /** The value of one of {@link #columns}: a Long, Double, Instant or String. */
    Object get(int column) {
        return switch (column) {
            case 0 -> id;
            case 1 -> shipment();
            case 2 -> time;
            case 3 -> STATUSES.get((int) ((Mix.of(id) >>> 1) % STATUSES.size()));
            case 4 -> PORT_PREFIX + portOf(id);
            case 5 -> (Mix.of(id) >>> 16) % 300_000 / 10.0;
            case 6 -> amountOf(id);
            case 7 -> container();
            // Some remarks have ten different values, and some ten million.
            default -> "remark " + (Mix.of(id + column) >>> 1) % (long) Math.pow(10, 1 + column % 7);
        };
    }

    Map<String, Object> byName(List<Column> columns) {
        Map<String, Object> row = new LinkedHashMap<>();
        columns.forEach(column -> row.put(column.name(), get(row.size())));
        return row;
    }
}
