package io.fedcat.model.report;

import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of tables, in the order of their names.
 *
 * @param more whether others follow the last one
 */
public record TableList(long version, List<Entry> tables, boolean more) {
    /** @param pool the holder of the table's pool claim, if it has one */
    public record Entry(
            TableName name,
            long id,
            long changedAt,
            long schemaId,
            int columns,
            int sources,
            @Omittable @Nullable String pool) {}

    public TableList {
        tables = List.copyOf(tables);
    }
}
