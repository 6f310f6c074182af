package io.fedcat.model.table;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What becomes of a log's records that do not fit the table's columns. */
public enum BadRecords {
    /** Each fails the queries that read it, and stops its lane's hand-offs. */
    STOP,
    /** The publisher keeps each in the table's file store, and publishes its position dead. */
    SET_ASIDE;

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
