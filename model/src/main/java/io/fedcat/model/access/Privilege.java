package io.fedcat.model.access;

import com.fasterxml.jackson.annotation.JsonValue;
import io.fedcat.model.FormatLevel;
import java.util.Locale;

/** What a {@link Grant} allows. */
public enum Privilege {
    /** Cuts, history, claim lists and retention, and taking pins. */
    READ,
    /** Claims and the changes made under them, and reading. */
    WRITE,
    /** Creating and dropping tables, changing their schemas and sources, and reading. */
    ALTER,
    /** Metrics, the nodes' state and everybody's pins, but no cuts. Its scope is always the whole catalog. */
    MONITOR,
    /** All the others, and granting them. On the whole catalog, also access keys, voters and the nodes. */
    ADMIN,

    /** Taking a table's pool claim from another principal, and editing. */
    POOL,
    /** Updating, deleting and inserting rows in any of the table's stores, and writing. */
    EDIT;

    public boolean includes(Privilege other) {
        return this == other
                || this == ADMIN
                || (other == READ && this != MONITOR)
                || (other == WRITE && (this == POOL || this == EDIT))
                || (other == EDIT && this == POOL);
    }

    /** The level that brought it. */
    public FormatLevel level() {
        return this == EDIT ? FormatLevel.LEVEL_12 : FormatLevel.OLDEST;
    }

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
