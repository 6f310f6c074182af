package io.fedcat.model.table;

import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.schema.Upsert;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** What a table needs in order to be keyed. */
public final class KeyedDefinition {
    private static final Set<ColumnType.Kind> ORDERED = EnumSet.of(
            ColumnType.Kind.INT,
            ColumnType.Kind.LONG,
            ColumnType.Kind.DATE,
            ColumnType.Kind.TIME,
            ColumnType.Kind.TIMESTAMP,
            ColumnType.Kind.TIMESTAMPTZ);

    private KeyedDefinition() {}

    /** @throws io.fedcat.model.error.CatalogException if the table is keyed, and its columns or sources do not allow that */
    public static void require(Table table) {
        Upsert upsert = table.schema().upsert();
        if (upsert != null) {
            requireKey(table.schema());
            requireOrder(table.schema(), upsert);
            requireSources(table);
        }
    }

    public static boolean canOrder(Column column) {
        return !column.key() && ORDERED.contains(column.type().kind());
    }

    private static void requireKey(Schema schema) {
        List<Column> key = schema.keyColumns();
        if (key.isEmpty()) {
            throw ErrorCode.BAD_SCHEMA.exception(
                    "expected a keyed table to have a column with 'key: true'; found none");
        }
        for (Column column : key) {
            if (column.type().kind() == ColumnType.Kind.FLOAT || column.type().kind() == ColumnType.Kind.DOUBLE) {
                throw ErrorCode.BAD_SCHEMA.exception(
                        "expected a keyed table's key to be exact; found '%s', of the type %s",
                        column.name(), column.type());
            }
        }
    }

    private static void requireOrder(Schema schema, Upsert upsert) {
        List<Column> order = schema.orderColumns();
        if (Set.copyOf(order).size() < upsert.orderBy().size()) {
            throw ErrorCode.BAD_SCHEMA.exception(
                    "expected each column of order_by to stay, and to be named once; found one dropped or repeated");
        }
        if (order.isEmpty() && upsert.format() == Upsert.Format.DEBEZIUM) {
            throw ErrorCode.BAD_SCHEMA.exception(
                    "expected an order_by, since Debezium repeats records after a crash; found none. Name a column that is mapped to the"
                            + " source's position, such as source.lsn");
        }
        for (Column column : order) {
            if (!canOrder(column)) {
                throw ErrorCode.BAD_SCHEMA.exception(
                        "expected in order_by whole numbers, dates or times outside the key; found '%s', of the type %s",
                        column.name(), column.type());
            }
        }
    }

    private static void requireSources(Table table) {
        if (table.editStore().isEmpty()
                || table.sources().stream()
                        .anyMatch(source -> source.kind() == SourceKind.ROWS || source.showsAttachedTable())
                || table.sources().stream()
                                .filter(source -> source.kind() == SourceKind.LOG)
                                .count()
                        > 1) {
            throw ErrorCode.WRONG_SOURCE_KIND.exception(
                    "expected a keyed table to have a file store of its own, at most one log, no row store and no attached table; found %s",
                    table.sources().stream()
                            .map(source -> "'%s' (%s)"
                                    .formatted(source.name(), source.showsAttachedTable() ? "attached" : source.kind()))
                            .toList());
        }
    }
}
