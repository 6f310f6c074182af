package io.fedcat.model.table;

import io.fedcat.model.codec.Packing;

/**
 * Where one source keeps one column. A source's fields, one for each column in the schema's order, are its mapping.
 *
 * @param column the column's id
 * @param name the store's own name for it: a key in a log's records, a row store's SQL column, or a file store's
 *     Iceberg field id in decimal
 * @param since the id of the schema that last set this field
 * @param exposed whether setting it may have changed what rows already in the source read as. A remap does, and so
 *     does attaching the source; adding a column does not.
 */
public record Field(int column, String name, long since, boolean exposed) {
    public static final Packing<Field> PACKING = new FieldPacking();
}
