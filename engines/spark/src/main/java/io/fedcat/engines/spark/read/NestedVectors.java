package io.fedcat.engines.spark.read;

import io.fedcat.data.row.BatchColumn;
import io.fedcat.data.row.NestedColumn;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import java.util.List;
import org.apache.spark.sql.execution.vectorized.WritableColumnVector;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;

/** Structs, lists and maps as Spark has them. */
final class NestedVectors {
    private NestedVectors() {}

    static DataType typeOf(ColumnType type) {
        if (type instanceof NestedType.ListOf list) {
            return DataTypes.createArrayType(SparkTypes.of(list.element()));
        }
        if (type instanceof NestedType.MapOf map) {
            return DataTypes.createMapType(SparkTypes.of(map.key()), SparkTypes.of(map.value()));
        }
        return DataTypes.createStructType(type.children().stream()
                .map(field -> DataTypes.createStructField(field.name(), SparkTypes.of(field.type()), true))
                .toList());
    }

    static SparkTypes.Writer writerOf(ColumnType type) {
        List<SparkTypes.Writer> writers = type.children().stream()
                .map(child -> SparkTypes.writerOf(child.type()))
                .toList();
        boolean isStruct = type instanceof NestedType.Struct;
        return (from, row, to, at) -> {
            NestedColumn nested = (NestedColumn) from;
            int count = nested.entries(row);
            // A struct's fields are at its own place, and entries follow those of the rows before.
            int start = isStruct ? at : to.getChild(0).getElementsAppended();
            for (int i = 0; i < writers.size(); i++) {
                WritableColumnVector child = to.getChild(i);
                child.reserve(start + count);
                for (int entry = 0; entry < count; entry++) {
                    put(nested.child(i), nested.firstEntry(row) + entry, writers.get(i), child, start + entry);
                }
                if (!isStruct) {
                    child.addElementsAppended(count);
                }
            }
            if (!isStruct) {
                to.putArray(at, start, count);
            }
        };
    }

    /** Writes a value of any type, or a null. */
    static void put(BatchColumn from, int row, SparkTypes.Writer writer, WritableColumnVector to, int at) {
        if (from.isNull(row)) {
            to.putNull(at);
        } else {
            writer.write(from, row, to, at);
        }
    }
}
