package io.fedcat.stores.jdbc.sql;

import io.fedcat.model.schema.ColumnType;

/** The kinds of value that every {@link Dialect} holds. */
public enum Kind {
    WHOLE,
    /** Only a lane's number is one. */
    SHORT_WHOLE,
    REAL,
    TEXT,
    BINARY;

    /** It also holds every type that {@code type} widens to. */
    public static Kind of(ColumnType type) {
        return switch (type.kind()) {
            case INT, LONG -> WHOLE;
            case FLOAT, DOUBLE -> REAL;
            case BINARY -> BINARY;
            case BOOLEAN, DECIMAL, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, STRING, UUID, NESTED -> TEXT;
        };
    }
}
