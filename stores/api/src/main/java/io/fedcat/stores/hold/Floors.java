package io.fedcat.stores.hold;

import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.LaneVector;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/** The positions that collectors mean to trim a log to. See {@link Holds}. */
public final class Floors {
    static final String FLOOR = "floor-";

    /** Gives what tells the records below a position of a lane from others in their place, or 0. */
    public interface Marker {
        long markAt(int lane, long position);
    }

    /** Tells whether a lane ends below a position, or has other records there than a {@link Marker} saw. */
    public interface LossTest {
        boolean hasLost(int lane, long position, long mark);
    }

    private final Notes notes;

    Floors(Notes notes) {
        this.notes = notes;
    }

    /** For each lane, the position below which a collector may have trimmed, or may be about to. */
    public LaneVector floor(int lanes) {
        return highest(notes.read(Note::isFloor).values(), lanes);
    }

    /**
     * Takes down the floors that a log has carried out, for a log that tells a joining table where it starts. Left up, they
     * would refuse the new records of a log that is truncated later.
     */
    public void removeFloorsReachedBy(LaneVector first) {
        Set<String> reached = notes.read(
                        note -> note.isFloor() && note.start().size() <= first.size() && first.hasReached(note.start()))
                .keySet();
        if (!reached.isEmpty()) {
            notes.remove(reached);
        }
    }

    /**
     * Takes the floor down in each lane that has lost the records that the floor speaks of. It would refuse the new ones.
     *
     * @param lost is asked after the floors are read, so that a floor that was raised meanwhile stays
     */
    public void lowerOutdatedFloors(LossTest lost) {
        Map<String, Note> floors = notes.read(Note::isFloor);
        Note lowered =
                merged(floors.values(), (lane, floor) -> !lost.hasLost(lane, floor.at(lane), floor.revisionOf(lane)));
        if (!lowered.start().hasReached(highest(floors.values(), widest(floors.values())))) {
            notes.replace(floors, lowered);
        }
    }

    void raiseTo(LaneVector start, Marker marker) {
        long[] marks = IntStream.range(0, start.size())
                .mapToLong(lane -> marker.markAt(lane, start.get(lane)))
                .toArray();
        Map<String, Note> floors = notes.read(Note::isFloor);
        List<Note> all = new ArrayList<>(floors.values());
        all.add(floorAt(start, LaneVector.of(marks)));
        notes.replace(floors, merged(all, (lane, floor) -> true));
    }

    private static Note floorAt(LaneVector start, LaneVector marks) {
        return new Note(CatalogId.NONE, null, 0, start, LaneVector.EMPTY, marks);
    }

    /** One floor that has, in each lane, the highest position of those that count, with its mark. */
    private static Note merged(Collection<Note> floors, BiPredicate<Integer, Note> counts) {
        long[] start = new long[widest(floors)];
        long[] marks = new long[start.length];
        for (Note floor : floors) {
            for (int lane = 0; lane < start.length; lane++) {
                if (floor.at(lane) > start[lane] && counts.test(lane, floor)) {
                    start[lane] = floor.at(lane);
                    marks[lane] = floor.revisionOf(lane);
                }
            }
        }
        return floorAt(LaneVector.of(start), LaneVector.of(marks));
    }

    private static int widest(Collection<Note> floors) {
        return floors.stream().mapToInt(floor -> floor.start().size()).reduce(0, Math::max);
    }

    private static LaneVector highest(Collection<Note> floors, int lanes) {
        return LaneVector.of(IntStream.range(0, lanes)
                .mapToLong(lane ->
                        floors.stream().mapToLong(floor -> floor.at(lane)).reduce(0, Math::max))
                .toArray());
    }
}
