package io.fedcat.model.change;

import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.TableName;

/**
 * Adds a source to a table, under a new schema id. A row store needs a name that no row store of this table has had. A
 * log that the table has had before must start at or after the positions whose rows the table still has.
 *
 * @param schemaId the current schema
 * @param allowOverlap states that those positions now hold other records, as they do after the log was truncated
 * @param replace whether the source takes the place of the attached Iceberg table of the same name, in one version
 */
public record AttachSource(
        TableName table,
        long schemaId,
        SourceSpec source,
        @Omittable boolean allowOverlap,
        @Omittable boolean replace) implements Change {
    public AttachSource(TableName table, long schemaId, SourceSpec source) {
        this(table, schemaId, source, false);
    }

    public AttachSource(TableName table, long schemaId, SourceSpec source, boolean allowOverlap) {
        this(table, schemaId, source, allowOverlap, false);
    }

    /** Attaches a source in place of the attached Iceberg table of the same name. */
    public static AttachSource replacing(TableName table, long schemaId, SourceSpec source) {
        return new AttachSource(table, schemaId, source, false, true);
    }
}
