package io.fedcat.data.error;

import io.fedcat.model.table.TableName;

/** A row does not fit the schema. Trying again cannot help until the schema or the mapping changes. */
public sealed class MisfitException extends StoreException implements RecordFailure
        permits RowTooLongException, NarrowColumnException, RoundedException {
    private final int lane;
    private final long position;
    private final String reason;

    public MisfitException(String source, int lane, long position, String reason) {
        this(source, lane, position, "does not fit the schema", reason);
    }

    /** For a log's record. */
    public static MisfitException inLog(TableName table, String log, int lane, long position, String reason) {
        return new MisfitException(
                log,
                lane,
                position,
                "does not fit the schema",
                reason,
                ". To go on without such records: fedcat bad-records " + table + " --set-aside");
    }

    MisfitException(String source, int lane, long position, String verdict, String reason) {
        this(source, lane, position, verdict, reason, "");
    }

    private MisfitException(String source, int lane, long position, String verdict, String reason, String advice) {
        super("the row at position " + position + " of lane " + lane + " of '" + source + "' " + verdict + ": " + reason
                + advice);
        this.lane = lane;
        this.position = position;
        this.reason = reason;
    }

    /** It tells of data and not of code, and a flood of bad records would spend most of its time here. */
    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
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
