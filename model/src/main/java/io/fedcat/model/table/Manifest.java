package io.fedcat.model.table;

/**
 * The files of one hand-off.
 *
 * @param path the manifest file, relative to the source's location
 * @param rows how many rows the mover says that it holds
 * @param schemaId the schema that its files were written under
 */
public record Manifest(String path, long rows, long schemaId) {}
