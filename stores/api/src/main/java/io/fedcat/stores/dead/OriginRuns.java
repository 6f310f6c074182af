package io.fedcat.stores.dead;

import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.BatchReader;
import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Which origin each row of a file has. Rows mostly keep the order in which they arrived, so it holds runs of them. */
final class OriginRuns {
    private static final int BYTES_PER_RUN = 40;

    /** Consecutive rows, with consecutive positions of one lane. */
    private record Run(String source, int lane, long position, int length) {}

    private final List<Run> runs;

    private OriginRuns(List<Run> runs) {
        this.runs = runs;
    }

    /** Reads all the batches, and closes them. */
    static OriginRuns of(BatchReader batches) {
        List<Run> runs = new ArrayList<>();
        String source = "";
        int lane = 0;
        long position = 0;
        int length = 0;
        try (batches) {
            for (Batch batch = batches.next(); batch != null; batch = batches.next()) {
                for (int row = 0; row < batch.size(); row++) {
                    boolean sameSource = source.equals(batch.originSource(row));
                    if (batch.originPosition(row) != position + length
                            || batch.originLane(row) != lane
                            || !sameSource) {
                        runs.add(new Run(source, lane, position, length));
                        source = sameSource ? source : batch.originSource(row).intern();
                        lane = batch.originLane(row);
                        position = batch.originPosition(row);
                        length = 0;
                    }
                    length++;
                }
            }
        }
        runs.add(new Run(source, lane, position, length));
        return new OriginRuns(runs);
    }

    /** The numbers of the rows that have these origins. */
    RoaringBitmap rowsOf(DeadSet dead) {
        RoaringBitmap rows = new RoaringBitmap();
        long first = 0;
        for (Run run : runs) {
            long shift = first - run.position;
            dead.forEach(
                    run.source,
                    run.lane,
                    run.position,
                    run.position + run.length,
                    position -> rows.add(Math.toIntExact(position + shift)));
            first += run.length;
        }
        return rows;
    }

    long heapBytes() {
        return (long) BYTES_PER_RUN * runs.size();
    }
}
