package io.fedcat.model.change;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.TableName;
import java.util.List;

/**
 * Changes how a table's rows are arranged in its files, under a new schema id. See {@link LayoutSpec}.
 *
 * @param schemaId the current schema
 */
public record SetLayout(
        TableName table,
        long schemaId,
        @Omittable List<String> partitionBy,
        @Omittable List<String> sortBy) implements Change {
    public SetLayout {
        LayoutSpec checked = new LayoutSpec(partitionBy, sortBy);
        partitionBy = checked.partitionBy();
        sortBy = checked.sortBy();
    }

    @Override
    public FormatLevel level() {
        return FormatLevel.LEVEL_13;
    }
}
