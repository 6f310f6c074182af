package io.fedcat.stores.iceberg;

import io.fedcat.stores.iceberg.parquet.FileField;
import io.fedcat.stores.iceberg.parquet.IcebergTypes;
import io.fedcat.stores.row.Projection;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;

/** The Iceberg schema under which a plain Iceberg reader sees the table's columns. */
final class Schemas {
    private Schemas() {}

    static Schema of(Projection columns) {
        return new Schema(FileField.of(columns).stream()
                .map(field -> NestedField.optional(field.id(), field.name(), IcebergTypes.of(field.type())))
                .toList());
    }

    /** As {@link #of}, but keeps the fields that an attached table is partitioned by. Its manifests need them. */
    static Schema succeeding(TableMetadata table, Projection columns) {
        Schema wanted = of(columns);
        Set<Integer> partitioning = new HashSet<>();
        table.specs().forEach(spec -> spec.fields().forEach(field -> partitioning.add(field.sourceId())));
        List<NestedField> fields = new ArrayList<>(wanted.columns());
        for (NestedField field : TypeUtil.select(table.schema(), partitioning).columns()) {
            if (wanted.findField(field.fieldId()) == null) {
                fields.add(NestedField.optional(field.fieldId(), "partition-" + field.fieldId(), field.type()));
            }
        }
        return new Schema(fields);
    }
}
