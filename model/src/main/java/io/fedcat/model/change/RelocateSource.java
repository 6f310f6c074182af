package io.fedcat.model.change;

import io.fedcat.model.Limits;
import io.fedcat.model.table.TableName;

/**
 * Gives a source another location, under a new schema id, and keeps its bounds. The new location must lead to the same
 * data: it may name other hosts or other options, or the place to which the store was moved. It ends the claims under
 * which work may be going to the old location.
 *
 * @param schemaId the current schema
 */
public record RelocateSource(TableName table, long schemaId, String source, String location) implements Change {
    public RelocateSource {
        Limits.identifier("a source name", source);
        SourceSpec.requireLocation(source, location);
    }
}
