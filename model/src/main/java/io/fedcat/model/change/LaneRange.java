package io.fedcat.model.change;

import io.fedcat.model.Limits;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import java.util.List;

/**
 * The positions {@code [from, to)} of one lane.
 *
 * @param revision in a row store, the revision that was extended or copied. In a log, the epoch of the lane's
 *     last published position, or 0. See {@link LaneBounds}.
 */
public record LaneRange(
        int lane, long from, long to, @Omittable long revision) {
    public LaneRange {
        Limits.notNegative("a lane", lane);
        Limits.notNegative("a position", from);
        Limits.notNegative("a position", to);
        Limits.notNegative("a revision", revision);
    }

    /** A range of a log. */
    public static LaneRange of(int lane, long from, long to) {
        return new LaneRange(lane, from, to, 0);
    }

    /** All that a lane of a log or a row store shows. */
    public static LaneRange shownBy(Source source, int lane) {
        LaneBounds bounds = source.lanes();

        return new LaneRange(lane, bounds.start().get(lane), bounds.end().get(lane), bounds.revisionOf(lane));
    }

    /** The bounds of a log once these ranges have been published. */
    public static LaneBounds appended(LaneBounds bounds, List<LaneRange> grown) {
        LaneVector.Editor end = bounds.end().edit(bounds.count());
        LaneVector.Editor revision = bounds.revision().edit(bounds.count());
        for (LaneRange range : grown) {
            end.set(range.lane(), range.to());
            revision.set(range.lane(), range.revision());
        }
        return new LaneBounds(bounds.start(), end.build(), revision.build(), bounds.identity());
    }

    public long length() {
        return to - from;
    }

    /** The part of it below a position. */
    public LaneRange upTo(long position) {
        return new LaneRange(lane, from, Math.min(position, to), revision);
    }

    /** The part of it from a position on. */
    public LaneRange onFrom(long position) {
        return new LaneRange(lane, Math.max(position, from), to, revision);
    }
}
