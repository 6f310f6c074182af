package io.fedcat.workers.keyed;

import io.fedcat.data.error.RecordFailure;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Origin;

/** A record that fits, but cannot be applied rightly yet. It stops its lane even in a log that sets bad records aside. */
final class LaneStop extends StoreException implements RecordFailure {
    private final int lane;
    private final long position;

    /** @param why continues a sentence about the record, and names the step that ends the stop */
    LaneStop(Origin record, String why) {
        super("the record at position %s of lane %s %s".formatted(record.position(), record.lane(), why));
        this.lane = record.lane();
        this.position = record.position();
    }

    @Override
    public int lane() {
        return lane;
    }

    @Override
    public long position() {
        return position;
    }
}
