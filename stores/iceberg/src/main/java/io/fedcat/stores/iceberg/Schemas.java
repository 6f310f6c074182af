package io.fedcat.stores.iceberg;

import io.fedcat.stores.iceberg.parquet.FileField;
import io.fedcat.stores.iceberg.parquet.IcebergTypes;
import io.fedcat.stores.row.Projection;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types.NestedField;

/** The Iceberg schema under which a plain Iceberg reader sees the table's columns. */
final class Schemas {
    private Schemas() {}

    static Schema of(Projection columns) {
        return new Schema(FileField.of(columns).stream()
                .map(field -> NestedField.optional(field.id(), field.name(), IcebergTypes.of(field.type())))
                .toList());
    }
}
