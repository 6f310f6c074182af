package io.fedcat.stores.iceberg;

import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.stores.DataFile;
import io.fedcat.stores.iceberg.parquet.FileField;
import io.fedcat.stores.iceberg.parquet.IcebergTypes;
import io.fedcat.stores.row.Projection;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;

/** Reads the bounds that one manifest keeps of its files' fields as ranges of the table's columns. */
final class Ranges {
    private final List<Bounded> columns = new ArrayList<>();

    private record Bounded(Column column, int fieldId, Type type) {
        Object value(ByteBuffer bound) {
            return IcebergTypes.toValue(Conversions.fromByteBuffer(type, bound), column.type());
        }
    }

    Ranges(Projection projection, Schema written) {
        List<FileField> fields = FileField.of(projection);
        for (int i = 0; i < projection.size(); i++) {
            FileField field = fields.get(i);
            Optional<ColumnType> stored =
                    Optional.ofNullable(written.findType(field.id())).flatMap(IcebergTypes::toColumnType);
            // Bounds of another type would mislead. After a remap, a manifest may not even say what type they have.
            boolean comparable = stored.filter(type -> type.equals(field.type()) || type.widensTo(field.type()))
                    .isPresent();
            if (comparable && !projection.fields().get(i).exposed() && IcebergTypes.hasRange(field.type())) {
                columns.add(new Bounded(projection.columns().get(i), field.id(), IcebergTypes.of(field.type())));
            }
        }
    }

    Map<Integer, DataFile.Range> of(org.apache.iceberg.DataFile file) {
        Map<Integer, DataFile.Range> ranges = new HashMap<>();
        if (file.lowerBounds() != null && file.upperBounds() != null) {
            for (Bounded bounded : columns) {
                ByteBuffer least = file.lowerBounds().get(bounded.fieldId());
                ByteBuffer most = file.upperBounds().get(bounded.fieldId());
                if (least != null && most != null) {
                    ranges.put(bounded.column().id(), new DataFile.Range(bounded.value(least), bounded.value(most)));
                }
            }
        }
        return ranges;
    }
}
