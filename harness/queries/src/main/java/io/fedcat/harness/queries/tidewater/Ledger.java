package io.fedcat.harness.queries.tidewater;

import io.fedcat.model.table.LaneVector;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** What any range of events adds up to. It is safe for any threads. */
final class Ledger {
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
    private final Timetable timetable;

    /** By lane, the tally below each multiple of the stride. */
    private final List<List<Tally>> checkpoints = Stream.<List<Tally>>generate(
                    () -> new ArrayList<>(List.of(Tally.NONE)))
            .limit(Timetable.LANES)
            .toList();

    Ledger(long seed, Timetable timetable) {
        this(seed, timetable, 0);
    }

    Ledger(long seed, Timetable timetable, double badPercent) {
        this.badInAMillion = Math.round(Math.min(99, badPercent) * 10_000);
        this.seed = seed;
        this.timetable = timetable;
    }

    Timetable timetable() {
        return timetable;
    }

    Event event(int lane, long position) {
        return new Event(
                Event.idOf(seed, lane, position), lane, timetable.instantAt(timetable.dueAtMs(lane, position)));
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
        Tally all = Tally.NONE;
        for (int lane = 0; lane < Timetable.LANES; lane++) {
            all = all.plus(below(lane, ends.get(lane)));
        }
        return all;
    }

    private Tally below(int lane, long end) {
        int index = Math.toIntExact(end / STRIDE);
        List<Tally> known = checkpoints.get(lane);
        Tally checkpoint;
        synchronized (known) {
            for (int last = known.size() - 1; last < index; last++) {
                known.add(known.get(last).plus(add(lane, (long) last * STRIDE, (last + 1L) * STRIDE)));
            }
            checkpoint = known.get(index);
        }
        return checkpoint.plus(add(lane, (long) index * STRIDE, end));
    }

    private Tally add(int lane, long from, long to) {
        long rows = 0;
        long amount = 0;
        long byPort = 0;
        for (long position = from; position < to; position++) {
            if (isBad(lane, position)) {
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
