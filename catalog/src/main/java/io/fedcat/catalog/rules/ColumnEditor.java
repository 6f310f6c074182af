package io.fedcat.catalog.rules;

import io.fedcat.catalog.tables.Columns;
import io.fedcat.model.Limits;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A table's columns while they are being changed. An edit costs the same however many there are. */
final class ColumnEditor {
    /** With the highest field offset, this keeps a file store's field ids well within an int. */
    private static final int MAX_IDS = 1 << 29;

    private final ListEditor<Column> byId;
    private final List<Column> before;

    /** The new nested columns. Their inner fields are numbered last, so that the columns' ids follow one another. */
    private final Set<Integer> unnumbered = new TreeSet<>();

    private boolean hasNewInnerFields;
    private int lastId;

    ColumnEditor(List<Column> columns, int lastId) {
        this.lastId = lastId;
        this.byId = new ListEditor<>(Column.PACKING, columns, Column::id, column -> key(column.name()));
        this.before = columns;
    }

    int lastId() {
        return lastId;
    }

    Column get(String name) {
        Column column = named(name);
        if (column == null) {
            throw ErrorCode.UNKNOWN_COLUMN.exception("expected the name of a column; found '%s'", name);
        }
        return column;
    }

    Column add(String name, ColumnType type, boolean key) {
        requireFree(name);
        Limits.atMost("columns in the life of a table", lastId + 1L, MAX_IDS);
        Column column = new Column(++lastId, name, type, key);
        byId.put(column);
        if (type instanceof NestedType) {
            unnumbered.add(column.id());
        }
        return column;
    }

    void rename(Column column, String name) {
        byId.remove(column.id());
        requireFree(name);
        byId.put(new Column(column.id(), name, column.type(), column.key()));
    }

    void widen(Column column, ColumnType type) {
        if (column.type() instanceof NestedType nested) {
            if (!nested.widensTo(type)) {
                throw ErrorCode.NARROWING_TYPE.exception(
                        "expected for '%s' its type, %.1000s, with more fields at the ends of its structs; found %.1000s",
                        column.name(), nested, type);
            }
            byId.put(new Column(column.id(), column.name(), nested.widenedTo(type, this::nextInnerId), column.key()));
            return;
        }
        if (!column.type().widensTo(type)) {
            throw ErrorCode.NARROWING_TYPE.exception(
                    "expected a type wider than %s for '%s'; found %s. An int can become a long, a float a double,"
                            + " and a decimal can gain precision",
                    column.type(), column.name(), type);
        }
        byId.put(new Column(column.id(), column.name(), type, column.key()));
    }

    void drop(Column column) {
        if (column.key()) {
            throw ErrorCode.BAD_SCHEMA.exception(
                    "expected a column outside the key to drop; found '%s'", column.name());
        }
        byId.remove(column.id());
    }

    List<Column> build() {
        for (int id : unnumbered) {
            byId.find(id)
                    .ifPresent(added -> byId.put(
                            new Column(id, added.name(), added.type().numbered(this::nextInnerId), added.key())));
        }
        unnumbered.clear();
        List<Column> columns = byId.build();
        if (columns.isEmpty()) {
            throw ErrorCode.BAD_SCHEMA.exception("expected a column to remain; found that all are dropped");
        }
        Limits.atMost("columns", columns.size(), Limits.COLUMNS_PER_TABLE);
        if (hasNewInnerFields) {
            Limits.atMost(
                    "inner fields",
                    columns.stream()
                            .flatMap(column -> column.type().descendants())
                            .count(),
                    Limits.COLUMNS_PER_TABLE);
        }
        return columns;
    }

    /** It uses up a column's id, so that none is given twice. */
    private int nextInnerId() {
        Limits.atMost(
                "columns and inner fields in the life of a table",
                lastId + 1L,
                NestedType.LAST_ID - NestedType.FIRST_ID);
        hasNewInnerFields = true;
        return NestedType.FIRST_ID + ++lastId;
    }

    private void requireFree(String name) {
        Column other = named(name);
        if (other != null) {
            throw ErrorCode.COLUMN_EXISTS.exception(
                    "expected a name that differs from every column's in more than case; found '%s' beside '%s'",
                    name, other.name());
        }
    }

    private @Nullable Column named(String name) {
        return byId.find(key(name), () -> Columns.perhapsNamed(before, name)).orElse(null);
    }

    /** The form in which names are compared. */
    static String key(String name) {
        return name.toLowerCase(Locale.ROOT);
    }
}
