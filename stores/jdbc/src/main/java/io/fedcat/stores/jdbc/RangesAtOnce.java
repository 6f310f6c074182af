package io.fedcat.stores.jdbc;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.model.change.LaneRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * Reads the short ranges of a lane together, when the first of them is asked for. Corrections leave many such ranges, and a
 * transaction costs as much as hundreds of rows.
 */
final class RangesAtOnce {
    private static final int LONGEST_RANGE = 256;

    private final Function<List<LaneRange>, Map<LaneRange, List<StoredRow>>> read;
    private final Map<LaneRange, Group> groups = new HashMap<>();

    /** @param read gives the rows of some of these ranges, which are of one lane and revision */
    RangesAtOnce(List<LaneRange> ranges, Function<List<LaneRange>, Map<LaneRange, List<StoredRow>>> read) {
        this.read = read;
        Map<List<Long>, Group> filling = new HashMap<>();
        for (LaneRange range : ranges) {
            if (range.length() > 0 && range.length() <= LONGEST_RANGE) {
                Group group = filling.compute(
                        List.of((long) range.lane(), range.revision()),
                        (lane, last) ->
                                last == null || last.positions >= PagedReader.PAGE_POSITIONS ? new Group() : last);
                group.ranges.add(range);
                group.positions += range.length();
                groups.put(range, group);
            }
        }
    }

    /** Gives a range's rows once. If it is empty, the range must be read by itself, which also tells what is wrong with it. */
    Optional<List<StoredRow>> take(LaneRange range) {
        return Optional.ofNullable(groups.get(range)).flatMap(group -> group.take(range));
    }

    private final class Group {
        private final List<LaneRange> ranges = new ArrayList<>();
        private final Map<LaneRange, List<StoredRow>> rows = new HashMap<>();
        private long positions;

        synchronized Optional<List<StoredRow>> take(LaneRange range) {
            try {
                if (ranges.size() > 1) {
                    rows.putAll(read.apply(ranges));
                }
            } catch (MissingDataException perhapsOfAnotherRange) {
                // Only the readers of the ranges concerned must fail.
            }
            ranges.clear();
            return Optional.ofNullable(rows.remove(range));
        }
    }
}
