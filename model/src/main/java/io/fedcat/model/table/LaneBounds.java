package io.fedcat.model.table;

import io.fedcat.model.codec.Omittable;

/**
 * The bounds of a log or a row store: lane {@code i} shows the positions {@code [start[i], end[i])}.
 *
 * @param revision for a row store, the revision as of which each lane is read. Empty for a log.
 */
public record LaneBounds(
        LaneVector start, LaneVector end, @Omittable LaneVector revision) implements Bounds {
    public static final LaneBounds NONE = new LaneBounds(LaneVector.EMPTY, LaneVector.EMPTY, LaneVector.EMPTY);

    public int count() {
        return start.size();
    }
}
