package io.fedcat.harness.queries.analysts;

import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A query, and what says why an answer to it is wrong.
 *
 * <p>Make it just before it is sent, since it notes how many rows the answer must have at least.
 */
record Question(String sql, Function<List<List<@Nullable Object>>, Optional<String>> judge) {
    private static final int RECENT_ROWS = 2000;

    /** One of the short queries, by chance. */
    static Question draw(EventTable table, EventTable reference, RandomGenerator random) {
        int chance = random.nextInt(100);
        if (chance < 25) {
            return count(table);
        }
        if (chance < 55) {
            return lookUp(table, random.nextLong(table.published));
        }
        if (chance < 80) {
            return recent(table, "", "e.amount", table::amountOf);
        }
        return chance < 95 ? joined(table, reference) : total(table);
    }

    static Question count(EventTable table) {
        long least = table.published;
        return new Question(
                "SELECT count(*) FROM " + table.name,
                rows -> judge(table, least, numberIn(rows, 0), rows, shown -> List.of(List.of(shown))));
    }

    /** A query that takes seconds of every core that it gets. */
    static Question heavy(EventTable table) {
        long least = table.published;
        return new Question(
                "SELECT count(*), sum(amount) FROM %s, range(100) WHERE length(md5(id || '-' || range)) = 32"
                        .formatted(table.name),
                rows -> judge(
                        table,
                        least,
                        numberIn(rows, 0) / 100,
                        rows,
                        shown -> List.of(List.of(100 * shown, 100 * table.sumOfAmounts(shown)))));
    }

    static Question export(EventTable table) {
        long least = table.published;
        return new Question("SELECT id, status, amount FROM " + table.name, rows -> {
            BitSet seen = new BitSet();
            for (List<@Nullable Object> row : rows) {
                long id = numberIn(List.of(row), 0);
                if (id < 0 || id >= rows.size() || seen.get((int) id) || !row.equals(rowOf(table, id))) {
                    return Optional.of("expected each of the first %s rows once; found %s".formatted(rows.size(), row));
                }
                seen.set((int) id);
            }
            return judge(table, least, rows.size(), List.of(), shown -> List.of());
        });
    }

    /** Joins the newest rows of one table with the first of another, by their amounts. */
    static Question joined(EventTable table, EventTable other) {
        long ids = Math.min(EventTable.PERIOD, other.firstRows);
        return recent(
                table,
                " JOIN %s o ON o.id = e.amount %% %s AND o.id < %2$s".formatted(other.name, ids),
                "o.amount",
                id -> other.amountOf(table.amountOf(id) % ids));
    }

    private static Question lookUp(EventTable table, long id) {
        return new Question(
                "SELECT id, status, amount FROM %s WHERE id = %s".formatted(table.name, id),
                rows -> compare(List.of(rowOf(table, id)), rows));
    }

    private static Question total(EventTable table) {
        long least = table.published;
        return new Question(
                "SELECT count(*), sum(amount) FROM " + table.name,
                rows -> judge(
                        table,
                        least,
                        numberIn(rows, 0),
                        rows,
                        shown -> List.of(List.of(shown, table.sumOfAmounts(shown)))));
    }

    private static Question recent(EventTable table, String join, String summed, LongUnaryOperator valueOf) {
        long least = table.published;
        long from = Math.max(0, least - RECENT_ROWS);
        return new Question(
                "SELECT count(*), e.status, sum(%s) FROM %s e%s WHERE e.id >= %s GROUP BY e.status ORDER BY e.status"
                        .formatted(summed, table.name, join, from),
                rows -> judge(table, least, from + numberIn(rows, 0), rows, shown -> {
                    Map<String, LongSummaryStatistics> groups = new TreeMap<>();
                    LongStream.range(from, shown)
                            .forEach(id -> groups.computeIfAbsent(
                                            EventTable.statusOf(id), any -> new LongSummaryStatistics())
                                    .accept(valueOf.applyAsLong(id)));
                    return groups.entrySet().stream()
                            .map(group -> List.of(
                                    group.getValue().getCount(),
                                    group.getKey(),
                                    group.getValue().getSum()))
                            .toList();
                }));
    }

    private static List<Object> rowOf(EventTable table, long id) {
        return List.of(id, EventTable.statusOf(id), table.amountOf(id));
    }

    private static Optional<String> judge(
            EventTable table, long least, long shown, List<?> rows, LongFunction<List<?>> expected) {
        long most = table.sent;
        return shown < least || shown > most
                ? Optional.of("expected a table of %s to %s rows; found %s".formatted(least, most, shown))
                : compare(expected.apply(shown), rows);
    }

    /** As text, since a sum's class is the driver's choice. */
    private static Optional<String> compare(List<?> expected, List<?> found) {
        return expected.toString().equals(found.toString())
                ? Optional.empty()
                : Optional.of("expected %s; found %s".formatted(expected, found));
    }

    /** The sum of a column. */
    private static long numberIn(List<List<@Nullable Object>> rows, int column) {
        return rows.stream()
                .mapToLong(row -> row.get(column) instanceof Number number ? number.longValue() : -1)
                .sum();
    }
}
