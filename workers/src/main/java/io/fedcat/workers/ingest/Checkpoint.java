package io.fedcat.workers.ingest;

import io.fedcat.model.table.LaneVector;

/**
 * How far an ingest has come. It is recorded before a batch can take effect, and again once the batch is known to be written.
 *
 * @param target where the batches went
 * @param lastRow the number of the batch's last row in the input. All earlier batches are written.
 * @param digest of the input up to that row
 * @param written whether this batch is known to be written too
 * @param logEnds in a log, where the lanes ended before the batch was appended
 * @param lane in a row store, one of the lanes that the batch was staged in
 * @param revision that the batch's commit gives that lane; 0 if another commit could give it the same one
 */
record Checkpoint(
        IngestTarget target,
        long lastRow,
        String digest,
        boolean written,
        LaneVector logEnds,
        int lane,
        long revision) {
    static Checkpoint written(IngestTarget target, long lastRow, String digest) {
        return new Checkpoint(target, lastRow, digest, true, LaneVector.EMPTY, 0, 0);
    }
}
