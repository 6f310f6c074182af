package io.fedcat.model.report;

import io.fedcat.model.FormatLevel;
import java.util.List;

/**
 * The health of one page of tables, in the order of their names.
 *
 * @param more whether others follow the last one
 */
public record HealthList(List<TableHealth> tables, boolean more) {
    public HealthList {
        tables = List.copyOf(tables);
    }

    public HealthList readableBy(FormatLevel client) {
        return new HealthList(
                tables.stream().map(table -> table.readableBy(client)).toList(), more);
    }
}
