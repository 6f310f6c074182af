package io.fedcat.model.report;

import io.fedcat.model.table.TableName;
import java.util.List;

/**
 * One page of tables, in the order of their names.
 *
 * @param more whether others follow the last one
 */
public record TableList(long version, List<Entry> tables, boolean more) {
    public record Entry(TableName name, long id, long changedAt, int columns, int sources) {}

    public TableList {
        tables = List.copyOf(tables);
    }
}
