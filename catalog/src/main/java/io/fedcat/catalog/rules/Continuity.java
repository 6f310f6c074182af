package io.fedcat.catalog.rules;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import java.util.BitSet;
import java.util.List;

/** Rule 2: a change begins exactly where the lane stands, so that no position is skipped or covered twice. */
final class Continuity {
    private Continuity() {}

    /** Checks that the ranges run forward, each in a lane of its own. */
    static void requireWellFormed(Source source, List<LaneRange> ranges) {
        if (areUsual(ranges, source.lanes().count())) {
            return;
        }
        BitSet seen = new BitSet();
        for (LaneRange range : ranges) {
            requireLane(source, range.lane());
            if (range.to() < range.from()) {
                throw ErrorCode.BACKWARD_RANGE.exception(
                        "expected a range that runs forward in lane %d of '%s'; found %d to %d",
                        range.lane(), source.name(), range.from(), range.to());
            }
            if (seen.get(range.lane())) {
                throw ErrorCode.OVERLAPPING_RANGES.exception(
                        "expected one range for lane %d of '%s'; found several", range.lane(), source.name());
            }
            seen.set(range.lane());
        }
    }

    /** Their lanes nearly always rise, and then none can be there twice. */
    private static boolean areUsual(List<LaneRange> ranges, int lanes) {
        int last = -1;
        boolean usual = true;
        for (int i = 0, count = ranges.size(); i < count; i++) {
            LaneRange range = ranges.get(i);
            usual &= range.lane() > last && range.to() >= range.from();
            last = range.lane();
        }
        return usual && last < lanes;
    }

    static void requireLane(Source source, int lane) {
        if (lane >= source.lanes().count()) {
            throw ErrorCode.UNKNOWN_LANE.exception(
                    "expected a lane from 0 to %d of '%s'; found %d",
                    source.lanes().count() - 1, source.name(), lane);
        }
    }

    static void requireKind(Source source, SourceKind kind) {
        if (source.kind() != kind) {
            throw ErrorCode.WRONG_SOURCE_KIND.exception(
                    "expected '%s' to be of the kind %s; found %s", source.name(), kind, source.kind());
        }
    }

    static void requireAt(Source source, int lane, String bound, long actual, long named) {
        if (named != actual) {
            throw (named < actual ? ErrorCode.BOUND_BEHIND : ErrorCode.BOUND_AHEAD)
                    .exception(
                            "expected the %s of lane %d of '%s', which is %d; found %d. Read a new cut",
                            bound, lane, source.name(), actual, named);
        }
    }

    static void requireReached(Source source, int lane, String bound, long actual, long named) {
        if (named > actual) {
            throw ErrorCode.BOUND_AHEAD.exception(
                    "expected at most the %s of lane %d of '%s', which is %d; found %d",
                    bound, lane, source.name(), actual, named);
        }
    }
}
