package io.fedcat.model.report;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.LaneVector;
import java.util.HashMap;
import java.util.Map;

/**
 * The lanes of a table's row stores, as the backup of one restore had them. A lane's revisions above the backup's and below
 * {@code restoredAt} are those of lost catalogs. A copy of the store may still have them, and nothing in it says so.
 *
 * @param restoredAt the version with which the restored catalog began
 * @param ends by row store
 * @param revisions by row store
 */
public record BackedUpLanes(long restoredAt, Map<String, LaneVector> ends, Map<String, LaneVector> revisions) {
    public BackedUpLanes {
        ends = Map.copyOf(ends);
        revisions = Map.copyOf(revisions);
    }

    /** Whether only a lost catalog can have given a lane this revision. */
    public boolean hasLost(String rowStore, int lane, long revision) {
        return valueOf(revisions, rowStore, lane) < revision && revision < restoredAt;
    }

    /** The positions of a later range that the backup had, at the backup's revision. */
    public LaneRange partOf(String rowStore, LaneRange shown) {
        int lane = shown.lane();
        return new LaneRange(lane, shown.from(), shown.to(), valueOf(revisions, rowStore, lane))
                .upTo(Math.max(shown.from(), valueOf(ends, rowStore, lane)));
    }

    public BackedUpLanes without(String rowStore) {
        return new BackedUpLanes(restoredAt, without(ends, rowStore), without(revisions, rowStore));
    }

    private static Map<String, LaneVector> without(Map<String, LaneVector> vectors, String rowStore) {
        Map<String, LaneVector> rest = new HashMap<>(vectors);
        rest.remove(rowStore);
        return rest;
    }

    /** A lane or a store that came after the backup counts as one that had never been written. */
    private static long valueOf(Map<String, LaneVector> vectors, String rowStore, int lane) {
        LaneVector values = vectors.getOrDefault(rowStore, LaneVector.EMPTY);
        return lane < values.size() ? values.get(lane) : 0;
    }
}
