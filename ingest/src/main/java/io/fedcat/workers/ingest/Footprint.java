package io.fedcat.workers.ingest;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.LaneVector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Where the rows of an unnamed ingest entered the table. They keep those origins wherever they move. It has a note of its own, since an
 * earlier release would pass over an ingest whose note has an unknown key.
 *
 * @param tag of the ingest's note. If that has another, an earlier release has set it, and may have written more.
 * @param ranges in the order of their writing. In a log they include what others appended during a batch.
 */
record Footprint(long tag, List<LaneRange> ranges) {
    static final String SUFFIX = ":origins";
    static final Footprint EMPTY = new Footprint(0, List.of());

    /** Beyond this, a lane's last range grows over other writers' rows. That can only refuse an input. */
    private static final int MOST_RANGES = 4096;

    Footprint plus(List<LaneRange> written) {
        List<LaneRange> all = new ArrayList<>(ranges);
        Map<Integer, Integer> lastOfLane = new HashMap<>();
        IntStream.range(0, all.size())
                .forEach(place -> lastOfLane.put(all.get(place).lane(), place));
        for (LaneRange range : written) {
            Integer last = lastOfLane.get(range.lane());
            if (last != null && (all.get(last).to() >= range.from() || all.size() >= MOST_RANGES)) {
                all.set(
                        last,
                        LaneRange.of(
                                range.lane(),
                                Math.min(all.get(last).from(), range.from()),
                                Math.max(all.get(last).to(), range.to())));
            } else {
                all.add(LaneRange.of(range.lane(), range.from(), range.to()));
            }
        }
        return new Footprint(tag, all);
    }

    /** Whether a note has room for it, as it has unless the source has over ten thousand lanes. */
    boolean fits() {
        return ranges.size() <= 3 * MOST_RANGES;
    }

    /** With all that follows it up to these ends. */
    Footprint openUpTo(LaneVector ends) {
        Map<Integer, Long> last = ranges.stream().collect(Collectors.toMap(LaneRange::lane, LaneRange::to, Math::max));
        return plus(rangesFrom(
                IntStream.range(0, ends.size())
                        .boxed()
                        .collect(Collectors.toMap(lane -> lane, lane -> last.getOrDefault(lane, 0L))),
                ends));
    }

    static List<LaneRange> rangesFrom(Map<Integer, Long> starts, LaneVector ends) {
        return starts.entrySet().stream()
                .filter(start -> start.getKey() < ends.size() && start.getValue() <= ends.get(start.getKey()))
                .map(start -> LaneRange.of(start.getKey(), start.getValue(), ends.get(start.getKey())))
                .toList();
    }
}
