package io.fedcat.data.row;

/** What a record of a keyed table's log does. */
public enum ChangeOp {
    /** That of a record which names none, as an ingest's. */
    PUT,
    CREATE,
    UPDATE,
    /** A row of a snapshot. */
    READ,
    DELETE,
    TRUNCATE,
    MESSAGE,
    UNKNOWN;

    public boolean givesRow() {
        return this == PUT || this == CREATE || this == UPDATE || this == READ;
    }

    public boolean hasKey() {
        return givesRow() || this == DELETE;
    }

    static ChangeOp ofLetter(int letter) {
        return switch (letter) {
            case 'c' -> CREATE;
            case 'u' -> UPDATE;
            case 'r' -> READ;
            case 'd' -> DELETE;
            case 't' -> TRUNCATE;
            case 'm' -> MESSAGE;
            default -> UNKNOWN;
        };
    }
}
