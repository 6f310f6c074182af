package io.fedcat.stores.dead;

import io.fedcat.data.file.Seal;
import java.io.IOException;
import org.roaringbitmap.RoaringBitmap;

/**
 * A local Parquet file with some columns of a stored one, less the rows that were dead when it was made. Its slots are further columns,
 * of booleans, in which later deaths can be marked in place.
 */
public interface LiveCopy {
    /** So many queries, each with a cut of its own, can read it at once. */
    int SLOTS = 8;

    static int fieldOf(int slot) {
        return 2_000_000_101 + slot;
    }

    /** For all but the slots. */
    Seal seal();

    /** The same, but it covers every byte. */
    Seal wholeSeal();

    /**
     * Fills a slot that nobody is reading, and returns its seal.
     *
     * @param dead numbers of the copy's own rows
     */
    Seal mark(int slot, RoaringBitmap dead) throws IOException;
}
