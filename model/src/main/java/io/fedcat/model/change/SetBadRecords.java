package io.fedcat.model.change;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.table.BadRecords;
import io.fedcat.model.table.TableName;

/**
 * Changes what becomes of the bad records that a log has yet to publish, under a new schema id.
 *
 * @param schemaId the current schema
 */
public record SetBadRecords(TableName table, long schemaId, String source, BadRecords badRecords) implements Change {
    public SetBadRecords {
        Limits.identifier("a source name", source);
    }

    @Override
    public FormatLevel level() {
        return FormatLevel.LEVEL_12;
    }
}
