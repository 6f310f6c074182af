package io.fedcat.stores.kafka;

import io.fedcat.data.row.BatchColumn;
import io.fedcat.data.row.BytesColumn;
import io.fedcat.data.row.ConnectSchemas;
import io.fedcat.data.row.ConnectSchemas.Meaning;
import io.fedcat.data.row.Encoded;
import io.fedcat.data.row.NumberColumn;
import io.fedcat.data.row.Projection;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.table.LogField.Format;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.Decoder;
import org.apache.avro.util.Utf8;
import org.jspecify.annotations.Nullable;

/** What a value of Avro's is in one column. */
final class AvroColumns {

    /** Kafka Connect has this one type for times with and without a zone. */
    private static final String CONNECT_TIMESTAMP = "org.apache.kafka.connect.data.Timestamp";

    /** Reads a value into a column without making an object if it can. It returns the value as {@link Projection#fit} takes it. */
    interface Shortcut {
        Object read(Decoder in, BatchColumn column, int row) throws IOException;
    }

    private AvroColumns() {}

    /** Turns what {@link AvroValues} read under a schema into what {@link Projection#fit} takes. */
    static UnaryOperator<@Nullable Object> adapter(Schema schema, Projection columns, int column, Renames renames) {
        ColumnType type = columns.types().get(column);
        Format mapped = columns.logFields().get(column).format();
        return type instanceof NestedType
                ? new AvroNesting(renames).adapter(schema, type, mapped)
                : adapter(schema, type.kind(), mapped);
    }

    /** Likewise, for a scalar at any depth. */
    static UnaryOperator<@Nullable Object> adapter(Schema schema, ColumnType.Kind kind, Format mapped) {
        String name = nameOf(schema);
        Meaning meaning = ConnectSchemas.meaningOf(name);

        Format format = mapped == Format.PLAIN && meaning != null && meaning.kind() == kind
                ? meaning.format()
                : ConnectSchemas.formatOf(name, mapped);
        boolean dropsZone = name.equals(CONNECT_TIMESTAMP) && kind == ColumnType.Kind.TIMESTAMP;
        boolean isBigDecimal = kind == ColumnType.Kind.DECIMAL
                && format == Format.PLAIN
                && schema.getLogicalType() instanceof LogicalTypes.BigDecimal;
        return value -> {
            if (value == null) {
                return null;
            }
            if (isBigDecimal && value instanceof ByteBuffer bytes) {
                return AvroValues.bigDecimal(bytes);
            }
            if (format == Format.JSON_TEXT || (kind == ColumnType.Kind.STRING && isNested(value))) {
                return AvroValues.json(value);
            }
            if (format == Format.DEBEZIUM_DECIMAL && value instanceof GenericRecord parts) {
                Map<String, Object> byName = new HashMap<>();
                parts.getSchema().getFields().forEach(field -> byName.put(field.name(), parts.get(field.pos())));
                return new Encoded(byName, format);
            }
            if (dropsZone && value instanceof Instant time) {
                return LocalDateTime.ofInstant(time, ZoneOffset.UTC);
            }
            if (value instanceof UUID && kind == ColumnType.Kind.STRING) {
                return value.toString();
            }
            if (format != Format.PLAIN) {
                return Encoded.of(AvroValues.plain(value), format);
            }
            // A registry lets a field gain a logical type.
            boolean wantsRaw =
                    (value instanceof Temporal && Promotions.isNumber(kind)) || kind == ColumnType.Kind.BINARY;
            return Promotions.of(AvroValues.plain(wantsRaw ? AvroValues.raw(value, schema) : value), kind);
        };
    }

    static ColumnType.@Nullable Kind kindNamedByDebezium(Schema schema) {
        Meaning meaning = ConnectSchemas.meaningOf(nameOf(schema));
        return meaning == null ? null : meaning.kind();
    }

    private static String nameOf(Schema schema) {
        return Objects.toString(schema.getProp("connect.name"), schema.getFullName());
    }

    /** It is null where the value needs more than a copy. */
    static @Nullable Shortcut shortcut(Schema schema, Projection columns, int column) {
        if (!columns.takesAsItIs(column)) {
            return null;
        }
        String logical = schema.getLogicalType() == null
                ? ""
                : " " + schema.getLogicalType().getName();
        return switch (schema.getType().getName() + logical + " as "
                + columns.types().get(column)) {
            case "int as int", "int as long" -> (in, into, row) -> set(into, row, in.readInt());
            case "long as long" -> (in, into, row) -> set(into, row, in.readLong());
            case "double as double" -> (in, into, row) -> set(into, row, Double.doubleToRawLongBits(in.readDouble()));
            case "boolean as boolean" -> (in, into, row) -> set(into, row, in.readBoolean() ? 1 : 0);
            case "long timestamp-micros as timestamptz" -> time(ChronoUnit.MICROS, 1);
            case "long timestamp-millis as timestamptz" -> time(ChronoUnit.MILLIS, 1000);
            case "string as string", "string uuid as string" -> text();
            default -> null;
        };
    }

    private static Shortcut time(ChronoUnit unit, long microsEach) {
        return (in, into, row) -> {
            long count = in.readLong();
            boolean isSet = count * microsEach / microsEach == count
                    && ((NumberColumn) into).trySetMicros(row, count * microsEach);
            return isSet ? Projection.IN_BATCH : Instant.EPOCH.plus(count, unit);
        };
    }

    private static Shortcut text() {
        Utf8 reused = new Utf8();
        return (in, into, row) -> {
            Utf8 text = in.readString(reused);
            return ((BytesColumn) into).trySetAscii(row, text.getBytes(), 0, text.getByteLength())
                    ? Projection.IN_BATCH
                    : AvroValues.strictText(text);
        };
    }

    private static Object set(BatchColumn column, int row, long bits) {
        ((NumberColumn) column).setBits(row, bits);
        return Projection.IN_BATCH;
    }

    private static boolean isNested(Object value) {
        return value instanceof GenericRecord || value instanceof Collection || value instanceof Map;
    }
}
