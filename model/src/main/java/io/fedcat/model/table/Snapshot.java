package io.fedcat.model.table;

/**
 * A file store's snapshot pointer.
 *
 * @param id the Iceberg snapshot id
 * @param metadata the Iceberg metadata file that describes it, absolute or relative to the source's location
 * @param schemaId the newest schema that any of its files may have been written under
 */
public record Snapshot(long id, String metadata, long schemaId) {}
