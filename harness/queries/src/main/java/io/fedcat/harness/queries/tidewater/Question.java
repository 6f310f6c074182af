package io.fedcat.harness.queries.tidewater;

import io.fedcat.harness.queries.tidewater.Ledger.Tally;
import io.fedcat.model.table.LaneVector;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A query, and how to tell whether its answer is right.
 *
 * @param sql has {@code %s} in place of the table
 * @param judge is given the answer's rows and what the table showed, and says what is wrong
 */
record Question(String sql, BiFunction<List<List<@Nullable Object>>, Shown, Optional<String>> judge) {
    private static final long RECENT_MS = 30_000;
    private static final long OLD_FROM_MS = 2_000;
    private static final long OLD_TO_MS = 7_000;
    static final String SUMS = "SELECT count(*), coalesce(sum(amount), 0)::BIGINT";

    /**
     * What a table showed to a query: the events below these ends, of which a number within these bounds were corrected.
     *
     * @param historyRows how many older rows it had besides
     */
    record Shown(LaneVector ends, long leastCorrected, long mostCorrected, Amendments amendments, long historyRows) {
        /** Only the events that are due before a time, and no history. */
        Shown before(Timetable timetable, long ms) {
            return new Shown(
                    ends.lowest(timetable.countsBefore(ms)),
                    0,
                    mostCorrected,
                    amendments.of(event -> timetable.dueAtMs(event) < ms),
                    0);
        }
    }

    enum Kind {
        COUNT("A count"),
        RECENT("The last 30 s"),
        GROUPS("A group-by"),
        OLD("An old range"),
        KEY("One random key");

        final String title;

        Kind(String title) {
            this.title = title;
        }

        static Kind inTurn(long number) {
            return values()[(int) (number % values().length)];
        }
    }

    /** @param nowMs the time up to which the table has about all events */
    static Question of(Kind kind, Ledger ledger, long nowMs, RandomGenerator random) {
        return switch (kind) {
            case COUNT ->
                oneRow(
                        "SELECT count(*) FROM %s",
                        shown -> List.of(all(ledger, shown).rows() + shown.historyRows()));
            case RECENT ->
                oneRow(
                        SUMS + " FROM %s WHERE event_time >= " + literal(ledger, nowMs - RECENT_MS),
                        shown -> sums(onTime(ledger, shown).minus(before(ledger, nowMs - RECENT_MS, shown))));
            case OLD ->
                oneRow(
                        SUMS + " FROM %s WHERE event_time >= " + literal(ledger, OLD_FROM_MS) + " AND event_time < "
                                + literal(ledger, OLD_TO_MS),
                        shown -> sums(before(ledger, OLD_TO_MS, shown).minus(before(ledger, OLD_FROM_MS, shown))));
            case GROUPS ->
                new Question(
                        SUMS + ", count(*) FILTER (status = '" + RowStoreLoad.CORRECTED + "'), port FROM %s"
                                + withoutHistory(ledger) + " GROUP BY port",
                        (rows, shown) -> judgeGroups(rows, shown, ledger));
            case KEY -> {
                int lane = random.nextInt(Timetable.PARTITIONS);
                yield find(ledger, lane, random.nextLong(1 + ledger.timetable().countBefore(lane, nowMs)), "");
            }
        };
    }

    /** Looks for an event by its key and its time. */
    static Question forNewEvent(Ledger ledger, int lane, long position) {
        return find(
                ledger,
                lane,
                position,
                " AND event_time >= " + literal(ledger.event(lane, position).time()));
    }

    /** A clause that keeps the run's own events. To group all of a history would take hours on any engine. */
    static String withoutHistory(Ledger ledger) {
        return ledger.history().files() == 0
                ? ""
                : " WHERE event_time >= " + literal(ledger.history().ends());
    }

    private static String literal(Ledger ledger, long ms) {
        return literal(ledger.timetable().instantAt(ms));
    }

    private static String literal(Instant time) {
        return "TIMESTAMPTZ '" + time + "'";
    }

    private static Question find(Ledger ledger, int lane, long wanted, String further) {
        long position = ledger.soundFrom(lane, wanted);
        Event event = ledger.event(lane, position);
        return new Question(
                "SELECT shipment_id, amount, container FROM %s WHERE event_id = " + event.id() + further,
                (rows, shown) -> {
                    Tally change = shown.amendments().of(event::equals).effect();
                    List<Object> row =
                            List.of(event.shipment(), Event.amountOf(event.id()) + change.amount(), event.container());
                    return difference(
                            position < shown.ends().get(lane) && change.rows() == 0 ? List.of(row) : List.of(), rows);
                });
    }

    private static Tally all(Ledger ledger, Shown shown) {
        return ledger.below(shown.ends()).plus(shown.amendments().effect());
    }

    private static Tally onTime(Ledger ledger, Shown shown) {
        Instant start = ledger.timetable().instantAt(0);
        return ledger.onTimeBelow(shown.ends())
                .plus(shown.amendments()
                        .of(event -> !event.time().isBefore(start))
                        .effect());
    }

    private static Tally before(Ledger ledger, long ms, Shown shown) {
        return onTime(ledger, shown.before(ledger.timetable(), ms));
    }

    private static Question oneRow(String sql, Function<Shown, List<Long>> expected) {
        return new Question(sql, (rows, shown) -> difference(List.of(expected.apply(shown)), rows));
    }

    private static List<Long> sums(Tally tally) {
        return List.of(tally.rows(), tally.amount());
    }

    private static Optional<String> judgeGroups(List<List<@Nullable Object>> rows, Shown shown, Ledger ledger) {
        Tally found = Tally.NONE;
        long corrected = 0;
        for (List<@Nullable Object> row : rows) {
            long port = Long.parseLong(String.valueOf(row.get(3)).substring(Event.PORT_PREFIX.length()));
            found = found.plus(new Tally(number(row, 0), number(row, 1), number(row, 1) * port));
            corrected += number(row, 2);
        }
        if (corrected < shown.leastCorrected() || corrected > shown.mostCorrected()) {
            return Optional.of("expected %s to %s corrected rows; found %s"
                    .formatted(shown.leastCorrected(), shown.mostCorrected(), corrected));
        }
        return difference(all(ledger, shown), found);
    }

    private static long number(List<@Nullable Object> row, int column) {
        return (Long) Objects.requireNonNull(row.get(column));
    }

    static Optional<String> difference(Object expected, Object found) {
        return expected.equals(found)
                ? Optional.empty()
                : Optional.of("expected %s; found %s".formatted(expected, found));
    }
}
