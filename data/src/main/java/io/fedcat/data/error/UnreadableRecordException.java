package io.fedcat.data.error;

/** This process cannot decode a record now, as when it cannot get the record's schema. Unlike a misfit, the record may be a sound row. */
public final class UnreadableRecordException extends StoreException implements RecordFailure {
    private final int lane;
    private final long position;

    public UnreadableRecordException(int lane, long position, Throwable cause) {
        super("could not decode the record at position %d of lane %d".formatted(position, lane), cause);
        this.lane = lane;
        this.position = position;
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
