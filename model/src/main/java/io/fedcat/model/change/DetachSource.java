package io.fedcat.model.change;

import io.fedcat.model.Limits;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.TableName;

/**
 * Removes a source that shows no rows, under a new schema id, and ends its claims.
 *
 * @param schemaId the current schema
 * @param discard lets a log or an attached Iceberg table go although it shows rows, which then leave the table. It is
 *     the way out when a log has lost records, or an attached snapshot has expired.
 */
public record DetachSource(
        TableName table,
        long schemaId,
        String source,
        @Omittable boolean discard) implements Change {
    public DetachSource {
        Limits.identifier("a source name", source);
    }

    public DetachSource(TableName table, long schemaId, String source) {
        this(table, schemaId, source, false);
    }
}
