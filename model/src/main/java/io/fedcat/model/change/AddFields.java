package io.fedcat.model.change;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.TableName;
import java.util.List;

/**
 * Gives columns to fields that a log's producers have begun to send. A pool may make it, so it is refused unless the log has
 * {@code new_fields: add}, and for any field that is left out on purpose.
 *
 * @param schemaId the current schema
 */
public record AddFields(TableName table, long schemaId, String source, List<Added> fields) implements Change {
    /** @param field from which the log reads the column, in the records that it has yet to publish */
    public record Added(String column, ColumnType type, String field) {
        public Added {
            Limits.identifier("a column name", column);
            Limits.text("a field", field);
        }
    }

    public AddFields {
        Limits.identifier("a source name", source);
        fields = Limits.some("fields", fields, Limits.COLUMNS_PER_TABLE);
    }

    @Override
    public FormatLevel level() {
        return FormatLevel.LEVEL_18;
    }
}
