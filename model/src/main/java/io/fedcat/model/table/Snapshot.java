package io.fedcat.model.table;

import java.util.regex.Pattern;

/**
 * A file store's snapshot pointer.
 *
 * @param id the Iceberg snapshot id
 * @param metadata the Iceberg metadata file that describes it, absolute or relative to the source's location. For an
 *     attached table it may name the snapshot's manifest list instead, which outlives the owner's metadata files.
 * @param schemaId the newest schema that any of its files may have been written under
 */
public record Snapshot(long id, String metadata, long schemaId) {
    /** How the name of each file that fedcat writes begins: with the token that it was written under. */
    public static final Pattern OWN_NAME = Pattern.compile("t([1-9]\\d{0,17})-");

    /** Whether somebody else wrote it. Every snapshot that fedcat writes carries a token, and no attached one may. */
    public boolean wasAttached() {
        return !OWN_NAME.matcher(metadata)
                .region(metadata.lastIndexOf('/') + 1, metadata.length())
                .lookingAt();
    }
}
