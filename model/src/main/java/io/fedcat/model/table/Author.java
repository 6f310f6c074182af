package io.fedcat.model.table;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/**
 * Who wrote a row. Each author's edits add rows in its own lane of {@link Edits#SOURCE}. The lanes share one count of positions, so a
 * position is in exactly one of them.
 */
public enum Author {
    /** A statement or a correction. Every edit from before format level 14 counts as one. */
    STATEMENT(0),
    LOAD(1),
    /** A producer. An edit adds such a row if its record had to be completed from the key's last row. */
    RECORD(2);

    private final int lane;

    Author(int lane) {
        this.lane = lane;
    }

    public int lane() {
        return lane;
    }

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
