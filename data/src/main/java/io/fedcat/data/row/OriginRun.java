package io.fedcat.data.row;

import io.fedcat.model.change.LaneRange;
import java.util.ArrayList;
import java.util.List;

/**
 * Rows at neighbouring positions whose origins are neighbours too.
 *
 * @param position of the first row, in the lane that holds it now
 */
public record OriginRun(Origin first, long position, long length) {
    public static List<OriginRun> allIn(Batch batch) {
        List<OriginRun> runs = new ArrayList<>();
        int first = 0;
        for (int row = 1; row <= batch.size(); row++) {
            if (row == batch.size()
                    || batch.originPosition(row) != batch.originPosition(row - 1) + 1
                    || batch.position(row) != batch.position(row - 1) + 1
                    || batch.originLane(row) != batch.originLane(first)
                    || !batch.originSource(row).equals(batch.originSource(first))) {
                runs.add(new OriginRun(batch.origin(first), batch.position(first), row - first));
                first = row;
            }
        }
        return runs;
    }

    /** The positions at which the rows entered their table, in the first one's source. */
    public LaneRange entered() {
        return LaneRange.of(first.lane(), first.position(), first.position() + length);
    }
}
