package io.fedcat.stores.attach;

import java.util.Set;

/** Where a table's own file store keeps the {@link SumList}s of attached snapshots that are too long for a cut. */
public interface SumFiles {
    /**
     * Returns its name.
     *
     * @param schemaId under which the commit that names it will be made, and so the only one under which it can be saved
     */
    String write(long schemaId, SumList list);

    /** @throws io.fedcat.data.error.MissingDataException if it is gone or damaged */
    SumList read(String name);

    /**
     * Deletes the others that were written under earlier schemas, and returns their size.
     *
     * @param asOf a token or version of the catalog that asks
     */
    long deleteAllBut(Set<String> names, long schemaId, long asOf);
}
