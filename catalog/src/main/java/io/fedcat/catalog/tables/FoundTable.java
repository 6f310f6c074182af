package io.fedcat.catalog.tables;

import io.fedcat.model.table.Table;
import org.jspecify.annotations.Nullable;

/** A table in the form in which a node keeps it. Most cuts can be served from that without building the {@link Table}. */
public interface FoundTable {
    Table table();

    default long id() {
        return table().id();
    }

    default long changedAt() {
        return table().changedAt();
    }

    /** A version since which the table has only been published to, in one log. */
    default long onlyPublishedSince() {
        return changedAt();
    }

    /** Null unless it is kept as its bytes. */
    default @Nullable PackedCut packed() {
        return null;
    }
}
