package io.fedcat.data.error;

/** The file or lane that should hold a record or a row is there, but has no sound copy of it. */
public final class DamagedRecordException extends MissingDataException implements RecordFailure {
    private final int lane;
    private final long position;

    public DamagedRecordException(int lane, long position, String message) {
        super(message);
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
