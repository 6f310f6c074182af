package io.fedcat.workers.move;

import io.fedcat.data.error.MisfitException;
import io.fedcat.data.error.RecordFailure;
import io.fedcat.data.error.RowTooLongException;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The records that a mover could not pass. What stops one may go away without a commit, as when its Avro schema arrives, so each is
 * tried again every few seconds. A new schema has it tried at once.
 */
final class StoppedLanes {
    /** It counts from the latest stop of any lane, so that a mover which drains a table gets to an end however many there are. */
    private static final Duration REST = Duration.ofSeconds(5);

    private record Stop(long position, long schemaId, String advice) {}

    private final Map<Integer, Stop> stops = new HashMap<>();
    private final Set<Integer> resting = new HashSet<>();
    private long lastStopNanos;

    /** Returns whether this is news. */
    boolean add(Table table, RecordFailure at, StoreException why) {
        boolean isOfAnotherType = why instanceof MisfitException && !(why instanceof RowTooLongException);
        String wayOut = isOfAnotherType ? "Widen, remap or drop the column" : "Mend that";
        Stop stop = new Stop(
                at.position(),
                table.schema().id(),
                "%s. %s, or discard the record".formatted(why.getMessage(), wayOut));
        resting.add(at.lane());
        lastStopNanos = System.nanoTime();
        return !stop.equals(stops.put(at.lane(), stop));
    }

    /** Lets the lanes be tried again if they have rested. */
    void wakeRested() {
        if (System.nanoTime() - lastStopNanos > REST.toNanos()) {
            resting.clear();
        }
    }

    /** The part of a lane that is worth copying. A retry takes no row after the record, since it will probably fail. */
    LaneRange limit(Table table, LaneRange range) {
        return stopIn(table, range)
                .map(stop -> range.upTo(stop.position() + (resting.contains(range.lane()) ? 0 : 1)))
                .orElse(range);
    }

    /** Whether the range has a record that stopped an earlier copy. */
    boolean isRetry(Table table, LaneRange range) {
        return stopIn(table, range).isPresent();
    }

    /** Why a lane of this source is stopped, and what to do, if any is. */
    Optional<String> advice(Table table, Source source) {
        return stops.keySet().stream()
                .filter(lane -> lane < source.lanes().count())
                .flatMap(lane -> stopIn(table, LaneRange.shownBy(source, lane)).stream())
                .map(Stop::advice)
                .findFirst();
    }

    private Optional<Stop> stopIn(Table table, LaneRange range) {
        return Optional.ofNullable(stops.get(range.lane()))
                .filter(stop -> stop.schemaId() == table.schema().id()
                        && stop.position() >= range.from()
                        && stop.position() < range.to());
    }
}
