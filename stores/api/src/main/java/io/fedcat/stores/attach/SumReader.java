package io.fedcat.stores.attach;

/** Reads the {@link SumFiles} of one version of a table, for an attached source's store, which has no way to the table's own. */
public interface SumReader {
    long schemaId();

    SumList read(String file);
}
