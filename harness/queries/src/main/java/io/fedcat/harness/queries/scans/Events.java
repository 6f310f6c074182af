package io.fedcat.harness.queries.scans;

import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.LaneVector;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of the benchmark. Each row follows from its id, so any answer can be computed without reading a store. Ids rise with
 * time: first come 30 days of history, then the row store's day, and then the log, which the producer extends.
 */
record Events(long fileRows, long rowStoreRows, long logRows, int partitions, int eventsPerSecond) {
    static final List<ColumnSpec> COLUMNS = List.of(
            new ColumnSpec("event_id", ColumnType.parse("long"), true),
            column("shipment_id", "long"),
            column("event_time", "timestamptz"),
            column("status", "string"),
            column("port", "string"),
            column("weight_kg", "double"));
    static final List<String> STATUSES = List.of("booked", "loaded", "departed", "arrived", "cleared", "delivered");
    static final List<String> PORTS = List.of(
            "Busan", "Durban", "Hamburg", "Houston", "Mombasa", "Mumbai", "Rotterdam", "Santos", "Shanghai", "Sydney");
    static final int DAYS_OF_HISTORY = 30;
    static final Instant START = Instant.parse("2026-01-01T00:00:00Z");

    private static final long MICROS_PER_DAY = Duration.ofDays(1).toSeconds() * 1_000_000;

    long firstLogId() {
        return fileRows + rowStoreRows;
    }

    /** How many rows the table has when the writers start. */
    long initialRows() {
        return firstLogId() + logRows;
    }

    long idInLog(int partition, long offset) {
        return firstLogId() + offset * partitions + partition;
    }

    /** Whether a cut shows the event, given the published ends of its log. */
    boolean isPublished(long id, LaneVector logEnds) {
        long index = id - firstLogId();
        return index < 0 || index / partitions < logEnds.get((int) (index % partitions));
    }

    /** An id above all that a cut shows. */
    long endOf(LaneVector logEnds) {
        return idInLog(0, Arrays.stream(logEnds.toArray()).max().orElse(0));
    }

    List<@Nullable Object> values(long id) {
        return Arrays.asList(
                id,
                Math.floorMod(hash(id) >>> 8, 5_000_000L),
                time(id),
                STATUSES.get(status(id)),
                PORTS.get(port(id)),
                (double) weight(id));
    }

    Instant time(long id) {
        double days = id < fileRows
                ? (double) id * DAYS_OF_HISTORY / fileRows
                : DAYS_OF_HISTORY + Math.min(1, (double) (id - fileRows) / rowStoreRows);
        long inLog = Math.max(0, id - firstLogId()) * 1_000_000 / eventsPerSecond;
        return START.plus((long) (days * MICROS_PER_DAY) + inLog, ChronoUnit.MICROS);
    }

    /** The id of the first event at or after a time. */
    long firstIdAt(Instant time) {
        long low = 0;
        long high = 1L << 40;
        while (low < high) {
            long middle = (low + high) / 2;
            if (time(middle).isBefore(time)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    static int status(long id) {
        return (int) (hash(id) & 0xffff) % STATUSES.size();
    }

    /** The first ports are the busiest. */
    static int port(long id) {
        int draw = (int) (hash(id) >>> 16) & 0xff;
        return draw * draw * PORTS.size() / (256 * 256);
    }

    /** A whole number, so that a sum is exact in any order. */
    static long weight(long id) {
        return (hash(id) >>> 40) % 20_000;
    }

    private static long hash(long id) {
        long mixed = (id + 1) * 0x9E3779B97F4A7C15L;
        mixed = (mixed ^ (mixed >>> 31)) * 0xD6E8FEB86659FD93L;
        return mixed ^ (mixed >>> 32);
    }

    private static ColumnSpec column(String name, String type) {
        return new ColumnSpec(name, ColumnType.parse(type), false);
    }
}
