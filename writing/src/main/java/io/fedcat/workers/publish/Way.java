package io.fedcat.workers.publish;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Table;
import java.util.List;

/** One of the three ways to publish new records: as they are, decoded first, or resolved by their keys. */
interface Way {
    enum Result {
        PUBLISHED,
        LANES_ADDED,
        /** The schema changed under an edit. The turn goes on, since a new one may take longer to begin than the next change to come. */
        OVERTAKEN,
        REFUSED
    }

    /**
     * @param ranges those that it has published, or tried to
     * @param isBehind whether it left many records for the next round
     * @param hasMoreToScreen whether records wait that only further rounds will publish, since each must be decoded first
     */
    record Progress(Result result, List<LaneRange> ranges, boolean isBehind, boolean hasMoreToScreen) {
        static Progress of(Result result) {
            return new Progress(result, List.of(), false, false);
        }

        static Result resultOf(boolean isSaved) {
            return isSaved ? Result.PUBLISHED : Result.REFUSED;
        }

        Progress with(Result other) {
            return new Progress(other, ranges, isBehind, hasMoreToScreen);
        }
    }

    /** @param withSegments whether to write the records to the cache first */
    Progress publish(Table table, Growth growth, boolean withSegments);
}
