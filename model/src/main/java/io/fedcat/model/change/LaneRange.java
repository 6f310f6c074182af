package io.fedcat.model.change;

import io.fedcat.model.Limits;
import io.fedcat.model.codec.Omittable;

/**
 * The positions {@code [from, to)} of one lane.
 *
 * @param revision in a row store, the revision that was extended or copied. A log has none, and ignores it.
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
}
