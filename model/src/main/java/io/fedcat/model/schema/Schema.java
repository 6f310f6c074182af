package io.fedcat.model.schema;

import io.fedcat.model.codec.Omittable;
import io.fedcat.model.codec.PackedList;
import io.fedcat.model.error.ErrorCode;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A table's columns. Their names differ in more than case, since SQL engines ignore case.
 *
 * @param id the version that last changed the columns, a mapping or the set of sources. So schema ids are ordered, and
 *     a table that is dropped and created again never repeats one.
 * @param upsert absent unless the table is keyed
 * @param layout absent if rows stay in the order in which they came
 */
public record Schema(
        long id,
        List<Column> columns,
        @Omittable @Nullable Upsert upsert,
        @Omittable @Nullable RowLayout layout) {
    public Schema {
        columns = PackedList.of(Column.PACKING, columns);
    }

    public boolean hasNestedColumns() {
        return PackedList.of(Column.PACKING, columns).hasAny(column -> column.type() instanceof NestedType);
    }

    /** That of a table which is not keyed, and has no layout. */
    public Schema(long id, List<Column> columns) {
        this(id, columns, null, null);
    }

    public List<Column> keyColumns() {
        return columns.stream().filter(Column::key).toList();
    }

    /** Those that {@link Upsert#orderBy} names, in its order. */
    public List<Column> orderColumns() {
        return upsert == null
                ? List.of()
                : upsert.orderBy().stream()
                        .flatMap(wanted -> columns.stream().filter(column -> column.id() == wanted))
                        .toList();
    }

    public Upsert.Format recordFormat() {
        return upsert == null ? Upsert.Format.PLAIN : upsert.format();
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
