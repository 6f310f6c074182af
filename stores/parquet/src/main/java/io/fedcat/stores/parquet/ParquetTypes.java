package io.fedcat.stores.parquet;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import java.util.List;
import java.util.UUID;
import org.apache.iceberg.types.TypeUtil;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.ListType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MapType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.UUIDType;

/** Column types as Parquet stores them, by the mapping in Iceberg's specification. */
final class ParquetTypes {
    private static final int MAX_INT32_DIGITS = 9;
    private static final int MAX_INT64_DIGITS = 18;
    private static final int UUID_BYTES = 16;

    private ParquetTypes() {}

    static SchemaElement elementOf(FileField field) {
        ColumnType type = field.type();
        TimeUnit micros = TimeUnit.MICROS(new MicroSeconds());
        SchemaElement element = new SchemaElement(field.nameInFiles())
                .setField_id(field.id())
                .setRepetition_type(FieldRepetitionType.OPTIONAL);
        return switch (type.kind()) {
            case BOOLEAN -> element.setType(Type.BOOLEAN);
            case INT -> element.setType(Type.INT32);
            case LONG -> element.setType(Type.INT64);
            case FLOAT -> element.setType(Type.FLOAT);
            case DOUBLE -> element.setType(Type.DOUBLE);
            case DECIMAL -> asDecimal(element, type);
            case DATE ->
                element.setType(Type.INT32)
                        .setConverted_type(ConvertedType.DATE)
                        .setLogicalType(LogicalType.DATE(new DateType()));
            case TIME ->
                element.setType(Type.INT64)
                        .setConverted_type(ConvertedType.TIME_MICROS)
                        .setLogicalType(LogicalType.TIME(new TimeType(false, micros)));
            case TIMESTAMP, TIMESTAMPTZ ->
                element.setType(Type.INT64)
                        .setConverted_type(ConvertedType.TIMESTAMP_MICROS)
                        .setLogicalType(LogicalType.TIMESTAMP(
                                new TimestampType(type.kind() == ColumnType.Kind.TIMESTAMPTZ, micros)));
            case STRING ->
                element.setType(Type.BYTE_ARRAY)
                        .setConverted_type(ConvertedType.UTF8)
                        .setLogicalType(LogicalType.STRING(new StringType()));
            case UUID ->
                element.setType(Type.FIXED_LEN_BYTE_ARRAY)
                        .setType_length(UUID_BYTES)
                        .setLogicalType(LogicalType.UUID(new UUIDType()));
            case BINARY -> element.setType(Type.BYTE_ARRAY);
            case NESTED -> asGroup(element, type);
        };
    }

    /** Adds a field's element, and then those of all that lies in it. */
    static void addElements(FileField field, List<SchemaElement> schema) {
        schema.add(elementOf(field));
        ColumnType type = field.type();
        List<NestedType.Child> children = type.children();
        if (!children.isEmpty() && Leaf.repeats(type)) {
            schema.add(new SchemaElement(Leaf.groupName(type))
                    .setRepetition_type(FieldRepetitionType.REPEATED)
                    .setNum_children(children.size()));
        }
        for (int i = 0; i < children.size(); i++) {
            NestedType.Child child = children.get(i);
            int place = schema.size();
            addElements(new FileField(child.id(), child.name(), child.type()), schema);
            // DuckDB finds inner fields by their names, so a time keeps its own.
            schema.get(place)
                    .setName(child.name())
                    .setRepetition_type(
                            Leaf.isKey(type, i) ? FieldRepetitionType.REQUIRED : FieldRepetitionType.OPTIONAL);
        }
    }

    private static SchemaElement asGroup(SchemaElement element, ColumnType type) {
        if (type instanceof NestedType.Struct) {
            return element.setNum_children(type.children().size());
        }
        return type instanceof NestedType.ListOf
                ? element.setNum_children(1)
                        .setConverted_type(ConvertedType.LIST)
                        .setLogicalType(LogicalType.LIST(new ListType()))
                : element.setNum_children(1)
                        .setConverted_type(ConvertedType.MAP)
                        .setLogicalType(LogicalType.MAP(new MapType()));
    }

    /** For a type of numbers other than boolean. */
    static int bytesEach(SchemaElement element) {
        return element.getType() == Type.INT32 || element.getType() == Type.FLOAT ? Integer.BYTES : Long.BYTES;
    }

    private static SchemaElement asDecimal(SchemaElement element, ColumnType type) {
        element.setConverted_type(ConvertedType.DECIMAL)
                .setPrecision(type.precision())
                .setScale(type.scale())
                .setLogicalType(LogicalType.DECIMAL(new DecimalType(type.scale(), type.precision())));
        return type.precision() <= MAX_INT64_DIGITS
                ? element.setType(type.precision() <= MAX_INT32_DIGITS ? Type.INT32 : Type.INT64)
                : element.setType(Type.FIXED_LEN_BYTE_ARRAY)
                        .setType_length(TypeUtil.decimalRequiredBytes(type.precision()));
    }
}
