package io.fedcat.stores.iceberg;

import io.fedcat.model.schema.Column;
import io.fedcat.stores.DataFile;
import io.fedcat.stores.iceberg.parquet.FileField;
import io.fedcat.stores.iceberg.parquet.IcebergTypes;
import io.fedcat.stores.row.Projection;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;

/** Reads the bounds that manifests keep of their files' fields as ranges of the table's columns. */
final class Ranges {
    private final List<Bounded> columns = new ArrayList<>();

    private record Bounded(Column column, int fieldId, Type type) {
        Object value(ByteBuffer bound) {
            return IcebergTypes.toValue(Conversions.fromByteBuffer(type, bound), column.type());
        }
    }

    /** @param written every schema that the files may have been written under */
    Ranges(Projection projection, List<Schema> written) {
        List<FileField> fields = FileField.of(projection);
        for (int i = 0; i < projection.size(); i++) {
            FileField field = fields.get(i);
            if (IcebergTypes.hasRange(field.type())
                    && written.stream().anyMatch(schema -> schema.findType(field.id()) != null)
                    && written.stream().allMatch(schema -> agrees(schema, field))) {
                columns.add(new Bounded(projection.columns().get(i), field.id(), IcebergTypes.of(field.type())));
            }
        }
    }

    /** A column can be mapped to a field that once had another type, whose bounds would mislead. */
    static boolean agrees(Schema schema, FileField field) {
        Type stored = schema.findType(field.id());
        return stored == null
                || IcebergTypes.toColumnType(stored)
                        .filter(type -> type.equals(field.type()) || type.widensTo(field.type()))
                        .isPresent();
    }

    boolean isEmpty() {
        return columns.isEmpty();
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
