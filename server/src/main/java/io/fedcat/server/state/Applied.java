package io.fedcat.server.state;

import io.fedcat.catalog.Catalog;

/** A catalog, the last entry that it includes, and the running hash of the entries and outcomes that led to it. */
public record Applied(long index, long hash, Catalog catalog) {
    public static final Applied NOTHING = new Applied(0, 0, Catalog.EMPTY);

    /** Replaces the catalog by an equal one that keeps its history elsewhere. */
    public Applied with(Catalog equal) {
        return new Applied(index, hash, equal);
    }

    public Checkpoint checkpoint() {
        return new Checkpoint(index, hash);
    }
}
