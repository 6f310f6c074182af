package io.fedcat.workers.turn;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;

/** Reads a source's bounds as ranges. */
public final class Lanes {
    private Lanes() {}

    /** All that a lane of a log or a row store shows. */
    public static LaneRange visible(Source source, int lane) {
        LaneBounds bounds = source.lanes();
        long revision = source.kind() == SourceKind.ROWS ? bounds.revision().get(lane) : 0;
        return new LaneRange(lane, bounds.start().get(lane), bounds.end().get(lane), revision);
    }

    /** The part of a range below a position. */
    public static LaneRange upTo(LaneRange range, long position) {
        return new LaneRange(range.lane(), range.from(), Math.min(position, range.to()), range.revision());
    }

    public static long length(LaneRange range) {
        return range.to() - range.from();
    }
}
