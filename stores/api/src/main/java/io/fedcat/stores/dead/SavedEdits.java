package io.fedcat.stores.dead;

import io.fedcat.model.table.Edits;
import java.util.Map;
import java.util.Optional;

/**
 * A file store's own evidence of the edits that the catalog has saved. Their files do not show that, and may be the only copy of rows,
 * deaths and bad records. Each restore of the table begins anew.
 */
public interface SavedEdits {
    /** Neither ever falls, not even in a salvage. */
    record Counts(long edits, long setAside) {
        public static Counts of(Edits edits) {
            return new Counts(edits.count(), edits.setAside());
        }

        public boolean exceed(Counts other) {
            return edits > other.edits || setAside > other.setAside;
        }
    }

    /**
     * Notes durably what a cut has shown, unless that or a later one has been noted.
     *
     * @param token one of the caller's catalog
     */
    void note(long token, Edits shown);

    /** Whether {@link #note} would have nothing to do. */
    boolean hasNoted(Edits shown);

    /** The highest that have been noted since the table's last restore. */
    Counts counts();

    /** The last whole note of the catalog that was restored at this version, or of the first one for 0. A discard deletes those of lost catalogs. */
    Optional<Edits> lastOf(long restore);

    /** By the first version of each restore that {@linkplain io.fedcat.stores.FileStore#beginRestore has said so}, what its backup had issued. */
    Map<Long, IssuedOrigins> beginnings();

    /** For a store that takes the place of one with such {@link #beginnings}. */
    void noteBeginning(long restore, IssuedOrigins ofBackup);
}
