package io.fedcat.stores.error;

/** A row does not fit the schema. Trying again cannot help until the schema or the mapping changes. */
public sealed class MisfitException extends StoreException implements RecordFailure permits RowTooLongException {
    private final int lane;
    private final long position;
    private final String reason;

    public MisfitException(String source, int lane, long position, String reason) {
        this(source, lane, position, "does not fit the schema", reason);
    }

    MisfitException(String source, int lane, long position, String verdict, String reason) {
        super("the row at position %d of lane %d of '%s' %s: %s".formatted(position, lane, source, verdict, reason));
        this.lane = lane;
        this.position = position;
        this.reason = reason;
    }

    public String reason() {
        return reason;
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
