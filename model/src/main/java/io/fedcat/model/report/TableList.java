package io.fedcat.model.report;

import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of tables, in the order of their names.
 *
 * @param more whether others follow the last one
 * @param dropped on the last page, the names whose departed sources may be freed, and that no pool claim can cover
 */
public record TableList(
        long version,
        List<Entry> tables,
        boolean more,
        @Omittable List<Dropped> dropped) {
    /** @param pool the holder of the table's pool claim, if it has one */
    public record Entry(
            TableName name,
            long id,
            long changedAt,
            long schemaId,
            int columns,
            int sources,
            @Omittable @Nullable String pool) {}

    /**
     * A table that was dropped, or that has no source left.
     *
     * @param version with which the last of those sources departed
     */
    public record Dropped(TableName name, long version) {}

    public TableList {
        tables = List.copyOf(tables);
        dropped = List.copyOf(dropped);
    }

    public TableList(long version, List<Entry> tables, boolean more) {
        this(version, tables, more, List.of());
    }
}
