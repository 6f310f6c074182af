package io.fedcat.harness.engines.differential;

import io.fedcat.harness.engines.differential.TableModel.Row;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.table.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.message.BinaryMessageEncoder;
import org.jspecify.annotations.Nullable;

/**
 * Avro's single-object encoding, under a new writer's schema for each of the table's schemas.
 *
 * @param schemas the directory in which readers look for writers' schemas
 */
record AvroFormat(Path schemas) implements RecordFormat {
    @Override
    public Function<Row, byte[]> encoder(Table table) {
        Map<String, String> fields = RecordFormat.logFields(table);
        SchemaBuilder.FieldAssembler<Schema> builder = SchemaBuilder.record(
                        "Table%dSchema%d".formatted(table.id(), table.schema().id()))
                .fields();
        for (Column column : table.schema().columns()) {
            builder.name(fields.get(column.name())).type().optional().type(schemaOf(column.type()));
        }
        Schema schema = builder.endRecord();
        register(schema);
        BinaryMessageEncoder<GenericRecord> encoder = new BinaryMessageEncoder<>(new GenericData(), schema);
        return row -> {
            GenericRecord record = new GenericData.Record(schema);
            row.values()
                    .forEach((column, value) -> record.put(
                            fields.get(column),
                            datum(value, schema.getField(fields.get(column)).schema())));
            try {
                return SqlValues.bytes(encoder.encode(record));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
    }

    private void register(Schema schema) {
        try {
            Path draft = Files.writeString(schemas.resolve(schema.getName()), schema.toString());
            Files.move(draft, schemas.resolve(schema.getName() + ".avsc"), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Schema schemaOf(ColumnType type) {
        return switch (type.kind()) {
            case BOOLEAN, INT, LONG, FLOAT, DOUBLE, STRING ->
                Schema.create(Schema.Type.valueOf(type.kind().name()));
            case DECIMAL ->
                LogicalTypes.decimal(type.precision(), type.scale()).addToSchema(Schema.create(Schema.Type.BYTES));
            case DATE -> LogicalTypes.date().addToSchema(Schema.create(Schema.Type.INT));
            case TIME -> LogicalTypes.timeMicros().addToSchema(Schema.create(Schema.Type.LONG));
            case TIMESTAMP -> LogicalTypes.localTimestampMicros().addToSchema(Schema.create(Schema.Type.LONG));
            case TIMESTAMPTZ -> LogicalTypes.timestampMicros().addToSchema(Schema.create(Schema.Type.LONG));
            case UUID -> LogicalTypes.uuid().addToSchema(Schema.create(Schema.Type.STRING));
            case BINARY -> Schema.create(Schema.Type.BYTES);
            case NESTED -> nestedSchemaOf(type);
        };
    }

    private static Schema nestedSchemaOf(ColumnType type) {
        if (type instanceof NestedType.ListOf list) {
            return Schema.createArray(nullable(list.element()));
        }
        if (type instanceof NestedType.MapOf map) {
            return Schema.createMap(nullable(map.value()));
        }
        return Schema.createRecord(
                "Struct" + type.children().get(0).id(),
                null,
                null,
                false,
                type.children().stream()
                        .map(field -> new Schema.Field(field.name(), nullable(field.type())))
                        .toList());
    }

    private static Schema nullable(ColumnType type) {
        return Schema.createUnion(Schema.create(Schema.Type.NULL), schemaOf(type));
    }

    /** @param nullable a union of null and the value's schema */
    private static @Nullable Object datum(@Nullable Object value, Schema nullable) {
        Schema schema = nullable.getTypes().get(1);
        if (value instanceof List<?> elements) {
            return elements.stream()
                    .map(element -> datum(element, schema.getElementType()))
                    .toList();
        }
        if (!(value instanceof Map<?, ?> entries)) {
            return value == null ? null : underlying(value);
        }
        if (schema.getType() == Schema.Type.MAP) {
            Map<Object, @Nullable Object> map = new LinkedHashMap<>();
            entries.forEach((key, inner) -> map.put(key, datum(inner, schema.getValueType())));
            return map;
        }
        GenericRecord record = new GenericData.Record(schema);
        schema.getFields().forEach(field -> record.put(field.pos(), datum(entries.get(field.name()), field.schema())));
        return record;
    }

    /** Converts as Avro's specification says, and not with the library's conversions, which fedcat reads with. */
    static Object underlying(Object value) {
        if (value instanceof BigDecimal decimal) {
            return ByteBuffer.wrap(decimal.unscaledValue().toByteArray());
        } else if (value instanceof LocalDate date) {
            return (int) date.toEpochDay();
        } else if (value instanceof LocalTime time) {
            return ChronoUnit.MICROS.between(LocalTime.MIDNIGHT, time);
        } else if (value instanceof LocalDateTime time) {
            return underlying(time.toInstant(ZoneOffset.UTC));
        } else if (value instanceof Instant time) {
            return time.getEpochSecond() * 1_000_000 + time.get(ChronoField.MICRO_OF_SECOND);
        }
        return value instanceof UUID ? value.toString() : value;
    }
}
