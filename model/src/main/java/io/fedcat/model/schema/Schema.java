package io.fedcat.model.schema;

import io.fedcat.model.codec.PackedList;
import io.fedcat.model.error.ErrorCode;
import java.util.List;
import java.util.Optional;

/**
 * A table's columns. Their names differ in more than case, since SQL engines ignore case.
 *
 * @param id the version that last changed the columns, a mapping or the set of sources. So schema ids are ordered, and
 *     a table that is dropped and created again never repeats one.
 */
public record Schema(long id, List<Column> columns) {
    public Schema {
        columns = PackedList.of(Column.PACKING, columns);
    }

    public boolean hasNestedColumns() {
        return PackedList.of(Column.PACKING, columns).hasAny(column -> column.type() instanceof NestedType);
    }

    public Optional<Column> find(String name) {
        return columns.stream()
                .filter(column -> column.name().equalsIgnoreCase(name))
                .findFirst();
    }

    public Column column(String name) {
        return find(name)
                .orElseThrow(() ->
                        ErrorCode.UNKNOWN_COLUMN.exception("expected a column of schema %d; found '%s'", id, name));
    }
}
