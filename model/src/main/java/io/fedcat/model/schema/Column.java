package io.fedcat.model.schema;

import io.fedcat.model.codec.Packing;

/**
 * One column of a schema.
 *
 * @param id what the column goes by. It survives renames and is never reused in its table.
 * @param key whether it is part of the row key. Key columns are never null and cannot be dropped; all others may be null.
 */
public record Column(int id, String name, ScalarType type, boolean key) {
    public static final Packing<Column> PACKING = new ColumnPacking();

    /** @throws io.fedcat.model.error.CatalogException {@code malformed} for a nested type */
    public Column(int id, String name, ColumnType type, boolean key) {
        this(id, name, ScalarType.require(type), key);
    }
}
