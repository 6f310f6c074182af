package io.fedcat.stores.core.cache;

import io.fedcat.data.row.Batch;
import io.fedcat.model.change.LaneRange;
import io.fedcat.stores.Revision;
import io.fedcat.stores.cached.LaneRanges;
import java.util.List;

/**
 * A revision that a row store has staged.
 *
 * @param rows all that it adds or corrects, whole and at their positions
 */
public record StagedRows(Revision revision, List<Batch> rows) {
    /** Those at some positions of its lane. */
    List<Batch> within(LaneRanges positions) {
        return rows.stream()
                .map(batch -> batch.filter(row -> positions.contains(revision.lane(), batch.position(row))))
                .filter(batch -> batch.size() > 0)
                .toList();
    }

    LaneRange added() {
        return new LaneRange(revision.lane(), revision.end(), revision.newEnd(), revision.number());
    }
}
