package io.fedcat.model.table;

import io.fedcat.model.codec.Packing;

/**
 * The files of one hand-off.
 *
 * @param path the manifest file. A bare name is in the table's own metadata directory; any other path is relative to the
 *     source's location.
 * @param rows how many rows the mover says that it holds
 * @param schemaId the schema that its files were written under
 */
public record Manifest(String path, long rows, long schemaId) {
    public static final Packing<Manifest> PACKING = new ManifestPacking();
}
