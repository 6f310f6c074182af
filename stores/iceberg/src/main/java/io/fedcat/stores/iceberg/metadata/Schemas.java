package io.fedcat.stores.iceberg.metadata;

import io.fedcat.data.row.Projection;
import io.fedcat.stores.parquet.FileField;
import io.fedcat.stores.parquet.IcebergTypes;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types.NestedField;

/** The Iceberg schema under which a plain Iceberg reader sees the table's columns. */
public final class Schemas {
    private Schemas() {}

    public static Schema of(Projection columns) {
        return new Schema(FileField.of(columns).stream()
                .map(field -> NestedField.optional(field.id(), field.name(), IcebergTypes.of(field.type())))
                .toList());
    }
}
