package io.fedcat.harness.queries.tidewater;

import io.fedcat.harness.queries.rig.Mix;
import io.fedcat.model.table.LaneVector;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** What any range of events adds up to. It is safe for any threads. */
final class Ledger {
    static final int MOST_DAYS_LATE = 7;

    private static final int STRIDE = 128;

    /** @param byPort the sum of each amount times its port's number, which changes if a row is in the wrong group */
    record Tally(long rows, long amount, long byPort) {
        static final Tally NONE = new Tally(0, 0, 0);

        Tally plus(Tally other) {
            return new Tally(rows + other.rows, amount + other.amount, byPort + other.byPort);
        }

        Tally minus(Tally other) {
            return new Tally(rows - other.rows, amount - other.amount, byPort - other.byPort);
        }
    }

    private final long seed;
    private final long badInAMillion;
    private final double lateShare;
    private final Timetable timetable;
    private final History history;

    /** By lane, the tally below each multiple of the stride. */
    private final List<List<Tally>> ofAll = noCheckpoints();

    private final List<List<Tally>> ofThoseOnTime = noCheckpoints();

    /** Of events that are all sound and on time. */
    Ledger(long seed, Timetable timetable) {
        this(seed, 0, 0, timetable, History.NONE);
    }

    Ledger(Traffic traffic, Timetable timetable, History history) {
        this(traffic.seed, traffic.badPercent, traffic.latePercent, timetable, history);
    }

    private Ledger(long seed, double badPercent, double latePercent, Timetable timetable, History history) {
        this.badInAMillion = Math.round(Math.min(99, badPercent) * 10_000);
        this.lateShare = latePercent / 100;
        this.seed = seed;
        this.timetable = timetable;
        this.history = history;
    }

    /** Its rows are in no tally. */
    History history() {
        return history;
    }

    Timetable timetable() {
        return timetable;
    }

    Event event(int lane, long position) {
        long timeMs = timetable.dueAtMs(lane, position) - daysLate(lane, position) * Timetable.DAY_MS;
        return new Event(Event.idOf(seed, lane, position), lane, timetable.instantAt(timeMs));
    }

    /** Whether the producer spoils the event, so that it is no row. */
    boolean isBad(int lane, long position) {
        return badInAMillion > 0
                && lane < Timetable.PARTITIONS
                && Math.floorMod(Event.idOf(seed, lane, position), 1_000_003) < badInAMillion;
    }

    /** The first position from this one on whose event is a row. */
    long soundFrom(int lane, long position) {
        long sound = position;
        while (isBad(lane, sound)) {
            sound++;
        }
        return sound;
    }

    /** The events below these ends. */
    Tally below(LaneVector ends) {
        return below(ends, true);
    }

    /** The same without the late ones, whose times are before the start. */
    Tally onTimeBelow(LaneVector ends) {
        return below(ends, lateShare == 0);
    }

    private static List<List<Tally>> noCheckpoints() {
        return Stream.<List<Tally>>generate(() -> new ArrayList<>(List.of(Tally.NONE)))
                .limit(Timetable.LANES)
                .toList();
    }

    private long daysLate(int lane, long position) {
        double drawn =
                lateShare > 0 && lane < Timetable.PARTITIONS ? Mix.fraction(Event.idOf(~seed, lane, position)) : 1;
        return drawn < lateShare ? 1 + (long) (drawn / lateShare * MOST_DAYS_LATE) : 0;
    }

    private Tally below(LaneVector ends, boolean withLate) {
        Tally all = Tally.NONE;
        for (int lane = 0; lane < Timetable.LANES; lane++) {
            all = all.plus(below(lane, ends.get(lane), withLate));
        }
        return all;
    }

    private Tally below(int lane, long end, boolean withLate) {
        int index = Math.toIntExact(end / STRIDE);
        List<Tally> known = (withLate ? ofAll : ofThoseOnTime).get(lane);
        Tally checkpoint;
        synchronized (known) {
            for (int last = known.size() - 1; last < index; last++) {
                known.add(known.get(last).plus(add(lane, (long) last * STRIDE, (last + 1L) * STRIDE, withLate)));
            }
            checkpoint = known.get(index);
        }
        return checkpoint.plus(add(lane, (long) index * STRIDE, end, withLate));
    }

    private Tally add(int lane, long from, long to, boolean withLate) {
        long rows = 0;
        long amount = 0;
        long byPort = 0;
        for (long position = from; position < to; position++) {
            if (isBad(lane, position) || (!withLate && daysLate(lane, position) > 0)) {
                continue;
            }
            rows++;
            long id = Event.idOf(seed, lane, position);
            amount += Event.amountOf(id);
            byPort += Event.amountOf(id) * Event.portOf(id);
        }
        return new Tally(rows, amount, byPort);
    }
}
