package io.fedcat.model.table;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The three kinds of store that can hold a table's rows. */
public enum SourceKind {
    LOG,
    ROWS,
    FILES;

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
