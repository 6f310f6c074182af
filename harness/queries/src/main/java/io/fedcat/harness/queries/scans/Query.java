package io.fedcat.harness.queries.scans;

import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A query that selects the events with ids in {@code [fromId, toId)}, and the means to compute its answer.
 *
 * @param where a WHERE clause that selects exactly those events, or nothing
 */
record Query(Shape shape, String where, long fromId, long toId) {
    enum Shape {
        COUNT("SELECT count(*) FROM %s %s"),
        TOTAL("SELECT count(*), coalesce(sum(weight_kg), 0) FROM %s %s"),
        GROUPS("SELECT status, port, count(*), sum(weight_kg) FROM %s %s GROUP BY ALL"),
        ROW("SELECT * FROM %s %s");

        private final String sql;

        Shape(String sql) {
            this.sql = sql;
        }
    }

    static Query all(Shape shape) {
        return new Query(shape, "", 0, Long.MAX_VALUE);
    }

    static Query day(Events events, int day) {
        Instant from = Events.START.plus(Duration.ofDays(day));
        Instant to = from.plus(Duration.ofDays(1));
        String where = "WHERE event_time >= TIMESTAMPTZ '%s' AND event_time < TIMESTAMPTZ '%s'".formatted(from, to);
        return new Query(Shape.TOTAL, where, events.firstIdAt(from), events.firstIdAt(to));
    }

    static Query since(Events events, Instant from) {
        String where = "WHERE event_time >= TIMESTAMPTZ '%s'".formatted(from);
        return new Query(Shape.TOTAL, where, events.firstIdAt(from), Long.MAX_VALUE);
    }

    static Query key(long id) {
        return new Query(Shape.ROW, "WHERE event_id = " + id, id, id + 1);
    }

    String sql(TableName table) {
        return shape.sql.formatted(table, where).strip();
    }

    /**
     * Whether these rows answer the query.
     *
     * @param endId above all the ids that the cut shows
     * @param corrected the cut must show the first {@code certain} of these corrections, and may show more of them, in order
     */
    boolean isAnsweredBy(
            List<List<@Nullable Object>> rows,
            Events events,
            LongPredicate shown,
            long endId,
            List<Long> corrected,
            int certain) {
        long[] counts = new long[Events.STATUSES.size() * Events.PORTS.size()];
        long[] weights = new long[counts.length];
        for (long id = fromId; id < Math.min(toId, endId); id++) {
            if (shown.test(id)) {
                counts[groupOf(id)]++;
                weights[groupOf(id)] += Events.weight(id);
            }
        }
        for (int applied = 0; ; applied++) {
            if (applied >= certain) {
                List<List<@Nullable Object>> expected = answer(events, counts, weights);
                if (expected.size() == rows.size() && rows.containsAll(expected)) {
                    return true;
                }
            }
            if (applied == corrected.size()) {
                return false;
            }
            long id = corrected.get(applied);
            weights[groupOf(id)] += id >= fromId && id < toId ? Corrections.ADDED_WEIGHT : 0;
        }
    }

    private List<List<@Nullable Object>> answer(Events events, long[] counts, long[] weights) {
        long count = Arrays.stream(counts).sum();
        double weight = (double) Arrays.stream(weights).sum();
        return switch (shape) {
            case COUNT -> List.of(row(count));
            case TOTAL -> List.of(row(count, weight));
            case GROUPS ->
                IntStream.range(0, counts.length)
                        .filter(group -> counts[group] > 0)
                        .mapToObj(group -> row(
                                Events.STATUSES.get(group / Events.PORTS.size()),
                                Events.PORTS.get(group % Events.PORTS.size()),
                                counts[group],
                                (double) weights[group]))
                        .toList();
            case ROW -> {
                List<@Nullable Object> values = events.values(fromId);
                values.set(values.size() - 1, weight);
                yield count == 0 ? List.of() : List.of(values);
            }
        };
    }

    private static List<@Nullable Object> row(@Nullable Object... values) {
        return Arrays.asList(values);
    }

    private static int groupOf(long id) {
        return Events.status(id) * Events.PORTS.size() + Events.port(id);
    }
}
