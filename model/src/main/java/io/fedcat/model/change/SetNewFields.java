package io.fedcat.model.change;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.NewFields;
import io.fedcat.model.table.TableName;
import java.util.List;

/**
 * Changes what becomes of the fields of a log that no column reads, under a new schema id. It counts the added columns from 0 again.
 *
 * @param schemaId the current schema
 * @param knownFields take the place of the log's {@linkplain NewFields#known known} ones
 */
public record SetNewFields(
        TableName table,
        long schemaId,
        String source,
        NewFields.Policy newFields,
        @Omittable List<String> knownFields) implements Change {
    public SetNewFields {
        Limits.identifier("a source name", source);
        knownFields = NewFields.requirePaths(knownFields);
    }

    @Override
    public FormatLevel level() {
        return FormatLevel.LEVEL_18;
    }
}
