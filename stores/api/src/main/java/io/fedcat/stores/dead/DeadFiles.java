package io.fedcat.stores.dead;

import io.fedcat.data.row.Key;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Edits;
import io.fedcat.stores.key.Grave;
import io.fedcat.stores.key.Graves;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** The dead files of one file store. Their names carry their writers' tokens, so they are collected like its other files. */
public interface DeadFiles {
    /** Writes a durable file, and reads it back. The set must not be empty. */
    DeadFile write(long token, DeadSet origins);

    /** The same, for a file that {@linkplain DeadFile#wasScreened was screened}. */
    DeadFile writeScreened(long token, DeadSet origins);

    /** The same, for a file that {@linkplain DeadFile#hasMasks has masks}. It does not write those. */
    DeadFile writePlaced(long token, DeadSet origins);

    /** @throws io.fedcat.data.error.MissingDataException if it is gone or damaged */
    DeadSet read(DeadFile file);

    /**
     * Writes a durable file of at least one grave, reads it back, and gives its path.
     *
     * @param orderBy the ids of the columns that order them. A file names them only from format level 14 on.
     */
    String writeGraves(long token, Graves graves, List<Integer> orderBy, FormatLevel level);

    /**
     * As {@link Graves#read}.
     *
     * @throws io.fedcat.data.error.MissingDataException if it is gone or damaged. What it has passed on by then may be wrong.
     */
    void readGraves(DeadFile file, int orderColumns, BiConsumer<Key, Grave> action);

    /** What a file of graves was written with. It reads nothing. */
    Optional<List<Integer>> orderOfGraves(DeadFile file);

    /** How many graves a file holds. It reads nothing. */
    long countGraves(DeadFile file);

    /** Those of these files that the store's listing lacks. */
    List<DeadFile> lost(Edits edits);

    /**
     * Writes each copy of these files again that is gone or damaged, from the other one.
     *
     * @param asOf a token or version of the catalog that asks
     * @param isDue whether to read both copies of a file although their lengths agree
     */
    void mend(long asOf, Edits edits, Predicate<DeadFile> isDue);

    /** The paths of those copies of these files that fail their checksums. It reads them all. */
    List<String> damagedCopies(Edits edits);
}
