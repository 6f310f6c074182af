package io.fedcat.recovery.salvage;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.report.ProgressList;
import io.fedcat.workers.turn.Note;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the note of a salvaged lane says. The lane itself has deleted rows at these positions, but a copy from before the salvage
 * has the rows, which their senders were told to send again.
 *
 * @param revision of the last salvage that gave positions up
 * @param stretches in order, and apart from each other
 */
record GivenUp(long revision, List<Stretch> stretches) {
    static final GivenUp NOTHING = new GivenUp(0, List.of());

    /** So many fit a note. */
    static final int MOST_STRETCHES = 10_000;

    /** The positions {@code [from, to)}. */
    record Stretch(long from, long to) {}

    GivenUp {
        stretches = List.copyOf(stretches);
    }

    static String noteId(String source, int lane) {
        return "salvage:" + source + ":" + lane;
    }

    static GivenUp in(ProgressList notes, String source, int lane) {
        String id = noteId(source, lane);
        return notes.find(id)
                .map(entry -> Note.parse(entry.note(), GivenUp.class)
                        .orElseThrow(() -> new StoreException(
                                ("expected the note '%1$s' to say what a salvage gave up; found something else."
                                                + " To go on without it: fedcat ingest TABLE --forget %1$s < /dev/null")
                                        .formatted(id))))
                .orElse(NOTHING);
    }

    boolean contains(long position) {
        int found = Collections.binarySearch(
                stretches, new Stretch(position, position), Comparator.comparingLong(Stretch::from));
        int below = -found - 2;
        return found >= 0 || (below >= 0 && position < stretches.get(below).to());
    }

    /**
     * After a further salvage. If there are too many stretches, the closest are joined, so that an older copy of the lane would
     * rather give up the rows between them than show any twice.
     *
     * @param start of the lane. Nothing below it can come back.
     */
    GivenUp plus(long salvagedAt, Set<Long> positions, long start) {
        List<Stretch> all = joined(
                Stream.concat(stretches.stream(), positions.stream().map(one -> new Stretch(one, one + 1)))
                        .filter(stretch -> stretch.to() > start)
                        .sorted(Comparator.comparingLong(Stretch::from))
                        .toList(),
                0,
                Integer.MAX_VALUE);
        int excess = all.size() - MOST_STRETCHES;
        if (excess <= 0) {
            return new GivenUp(salvagedAt, all);
        }
        long[] gaps = IntStream.range(1, all.size())
                .mapToLong(i -> all.get(i).from() - all.get(i - 1).to())
                .sorted()
                .toArray();
        return new GivenUp(salvagedAt, joined(all, gaps[excess - 1], excess));
    }

    private static List<Stretch> joined(List<Stretch> sorted, long widestGap, int mostJoins) {
        List<Stretch> joined = new ArrayList<>();
        int joins = 0;
        for (Stretch next : sorted) {
            int last = joined.size() - 1;
            if (last >= 0 && joins < mostJoins && next.from() - joined.get(last).to() <= widestGap) {
                Stretch before = joined.get(last);
                joined.set(last, new Stretch(before.from(), Math.max(before.to(), next.to())));
                joins++;
            } else {
                joined.add(next);
            }
        }
        return joined;
    }
}
