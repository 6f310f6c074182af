package io.fedcat.server.state;

import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.CatalogView;
import io.fedcat.model.FormatLevel;

/** A catalog, the last entry that it includes, and the running hash of the entries and outcomes that led to it. */
public record Applied(long index, long hash, CatalogView view) {
    /** Every log begins at the oldest level. A new catalog's first tick raises it. */
    public static final Applied NOTHING = new Applied(0, 0, Catalog.empty(FormatLevel.OLDEST));

    /** The whole catalog, which only a voter has. */
    public Catalog catalog() {
        return (Catalog) view;
    }

    /** Replaces the catalog by an equal one that keeps its history elsewhere. */
    public Applied with(Catalog equal) {
        return new Applied(index, hash, equal);
    }

    public Checkpoint checkpoint() {
        return new Checkpoint(index, hash);
    }
}
