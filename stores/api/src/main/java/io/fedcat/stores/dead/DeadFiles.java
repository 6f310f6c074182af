package io.fedcat.stores.dead;

import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Edits;
import io.fedcat.stores.key.Graves;
import java.util.List;

/** The dead files of one file store. Their names carry their writers' tokens, so they are collected like its other files. */
public interface DeadFiles {
    /** Writes a durable file, and reads it back. The set must not be empty. */
    DeadFile write(long token, DeadSet origins);

    /** The same, for a file that {@linkplain DeadFile#wasScreened was screened}. */
    DeadFile writeScreened(long token, DeadSet origins);

    /** @throws io.fedcat.stores.error.MissingDataException if it is gone or damaged */
    DeadSet read(DeadFile file);

    /** Writes a durable file of at least one grave, reads it back, and gives its path. */
    String writeGraves(long token, Graves graves);

    /** @throws io.fedcat.stores.error.MissingDataException if it is gone or damaged */
    Graves readGraves(DeadFile file);

    /** How many graves a file holds. It reads nothing. */
    long countGraves(DeadFile file);

    /** Those of these files that the store's listing lacks. */
    List<DeadFile> lost(Edits edits);
}
