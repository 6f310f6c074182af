package io.fedcat.model.change;

import io.fedcat.model.Limits;
import io.fedcat.model.table.TableName;
import java.util.List;

/**
 * Changes the schema and every mapping together.
 *
 * @param schemaId the current schema
 */
public record Alter(TableName table, long schemaId, List<SchemaEdit> edits) implements Change {
    private static final int MAX_EDITS = 256;

    public Alter {
        edits = Limits.some("edits", edits, MAX_EDITS);
    }
}
