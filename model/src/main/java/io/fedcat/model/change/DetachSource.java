package io.fedcat.model.change;

import io.fedcat.model.Limits;
import io.fedcat.model.table.TableName;

/**
 * Removes a source that shows no rows, under a new schema id, and ends its claims.
 *
 * @param schemaId the current schema
 */
public record DetachSource(TableName table, long schemaId, String source) implements Change {
    public DetachSource {
        Limits.identifier("a source name", source);
    }
}
