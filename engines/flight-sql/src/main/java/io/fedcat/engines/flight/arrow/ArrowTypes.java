package io.fedcat.engines.flight.arrow;

import io.fedcat.engines.duckdb.QueryResult.ResultColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.arrow.flight.sql.FlightSqlColumnMetadata;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;

/**
 * The Arrow type for each of DuckDB's. Only types that every driver reads are used: an unsigned integer becomes a wider signed
 * one, and a type without a counterpart, such as UUID, INTERVAL or ENUM, becomes text.
 */
public final class ArrowTypes {
    /** Flight SQL's key for a column's type as the engine names it. */
    public static final String TYPE_NAME = "ARROW:FLIGHT:SQL:TYPE_NAME";

    private static final Pattern LIST = Pattern.compile("(.+)\\[\\d*]", Pattern.DOTALL);
    private static final Pattern WITH_ARGUMENTS = Pattern.compile("(\\w+)\\((.*)\\)", Pattern.DOTALL);
    private static final Pattern MEMBER = Pattern.compile("(?:\"((?:[^\"]|\"\")*+)\"|(\\S+)) (.+)", Pattern.DOTALL);

    /** Arrow's readers refuse a schema that is more than 64 deep, and a map counts twice. */
    private static final int MAX_DEPTH = 30;

    private ArrowTypes() {}

    /** @throws ArithmeticException if a type is nested too deeply */
    public static Schema schemaOf(List<ResultColumn> columns) {
        return new Schema(columns.stream()
                .map(column -> field(column.name(), column.type(), 0))
                .toList());
    }

    /** @param timesAsText whether times and timestamps, also nested ones, are to be text. Dates never are. */
    public static Schema schemaOf(List<ResultColumn> columns, boolean timesAsText) {
        Schema schema = schemaOf(columns);
        return timesAsText ? new Schema(asText(schema.getFields(), ArrowTypes::isTime)) : schema;
    }

    /** For the JDBC driver, which shows a date or time inside a list, struct or map as its bare count of days or microseconds. */
    public static Schema withNestedTimesAsText(Schema schema) {
        return new Schema(schema.getFields().stream()
                .map(column -> new Field(
                        column.getName(),
                        column.getFieldType(),
                        asText(column.getChildren(), ArrowTypes::isDateOrTime)))
                .toList());
    }

    /**
     * For fedcat's JDBC driver, which parses dates and times itself. It sees a column only through Arrow's driver, which drops the name
     * of the type and keeps that of the table.
     */
    public static Schema forOwnDriver(Schema schema) {
        return new Schema(asText(schema.getFields(), ArrowTypes::isDateOrTime).stream()
                .map(column -> new Field(
                        column.getName(),
                        new FieldType(true, column.getType(), null, metadataForOwnDriver(column)),
                        column.getChildren()))
                .toList());
    }

    private static Map<String, String> metadataForOwnDriver(Field column) {
        FlightSqlColumnMetadata.Builder metadata = new FlightSqlColumnMetadata.Builder()
                .tableName(column.getMetadata().getOrDefault(TYPE_NAME, ""));
        if (column.getType() instanceof ArrowType.Decimal decimal) {
            metadata.precision(decimal.getPrecision()).scale(decimal.getScale());
        }
        return metadata.build().getMetadataMap();
    }

    /** The reverse of {@link #schemaOf(List)}. */
    public static List<ResultColumn> columnsOf(Schema schema) {
        return schema.getFields().stream()
                .map(field ->
                        new ResultColumn(field.getName(), field.getMetadata().getOrDefault(TYPE_NAME, "")))
                .toList();
    }

    private static boolean isTime(ArrowType type) {
        return type instanceof ArrowType.Time || type instanceof ArrowType.Timestamp;
    }

    private static boolean isDateOrTime(ArrowType type) {
        return isTime(type) || type instanceof ArrowType.Date;
    }

    private static List<Field> asText(List<Field> fields, Predicate<ArrowType> chosen) {
        return fields.stream()
                .map(field -> {
                    ArrowType type = field.getType();
                    return new Field(
                            field.getName(),
                            new FieldType(
                                    field.isNullable(),
                                    chosen.test(type) ? new ArrowType.Utf8() : type,
                                    null,
                                    field.getMetadata()),
                            asText(field.getChildren(), chosen));
                })
                .toList();
    }

    private static Field field(String name, String type, int depth) {
        if (depth > MAX_DEPTH) {
            throw new ArithmeticException("Its type is nested more than %d deep".formatted(MAX_DEPTH));
        }
        Matcher list = LIST.matcher(type);
        if (list.matches()) {
            return field(name, type, new ArrowType.List(), List.of(field("item", list.group(1), depth + 1)));
        }
        Matcher applied = WITH_ARGUMENTS.matcher(type);
        if (!applied.matches()) {
            return field(name, type, simple(type), List.of());
        }
        List<String> arguments = split(applied.group(2));
        return switch (applied.group(1)) {
            case "DECIMAL" ->
                field(
                        name,
                        type,
                        new ArrowType.Decimal(
                                Integer.parseInt(arguments.get(0)), Integer.parseInt(arguments.get(1)), 128),
                        List.of());
            case "STRUCT" ->
                field(
                        name,
                        type,
                        new ArrowType.Struct(),
                        arguments.stream()
                                .map(member -> member(member, depth + 1))
                                .toList());
            case "TUPLE" -> {
                List<Field> members = new ArrayList<>();
                arguments.forEach(member -> members.add(field("element" + (members.size() + 1), member, depth + 1)));
                yield field(name, type, new ArrowType.Struct(), members);
            }
            case "MAP" -> field(name, type, new ArrowType.Map(false), List.of(entries(arguments, depth + 1)));
            default -> field(name, type, new ArrowType.Utf8(), List.of());
        };
    }

    private static Field field(String name, String type, ArrowType arrowType, List<Field> children) {
        return new Field(name, new FieldType(true, arrowType, null, Map.of(TYPE_NAME, type)), children);
    }

    private static ArrowType simple(String type) {
        return switch (type) {
            case "BOOLEAN" -> new ArrowType.Bool();
            case "TINYINT" -> new ArrowType.Int(8, true);
            case "SMALLINT", "UTINYINT" -> new ArrowType.Int(16, true);
            case "INTEGER", "USMALLINT" -> new ArrowType.Int(32, true);
            case "BIGINT", "UINTEGER" -> new ArrowType.Int(64, true);
            case "UBIGINT", "HUGEINT", "UHUGEINT" -> new ArrowType.Decimal(38, 0, 128);
            case "FLOAT" -> new ArrowType.FloatingPoint(FloatingPointPrecision.SINGLE);
            case "DOUBLE" -> new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE);
            case "BLOB" -> new ArrowType.Binary();
            case "DATE" -> new ArrowType.Date(DateUnit.DAY);
            case "TIME" -> new ArrowType.Time(TimeUnit.MICROSECOND, 64);
            case "TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_MS" -> new ArrowType.Timestamp(TimeUnit.MICROSECOND, null);
            case "TIMESTAMP_NS" -> new ArrowType.Timestamp(TimeUnit.NANOSECOND, null);
            case "TIMESTAMP WITH TIME ZONE", "TIMESTAMPTZ" -> new ArrowType.Timestamp(TimeUnit.MICROSECOND, "UTC");
            default -> new ArrowType.Utf8();
        };
    }

    private static Field member(String nameAndType, int depth) {
        Matcher member = MEMBER.matcher(nameAndType);
        if (!member.matches()) {
            throw new IllegalArgumentException("expected a struct's member as a name and a type; found " + nameAndType);
        }
        return field(
                member.group(1) == null ? member.group(2) : member.group(1).replace("\"\"", "\""),
                member.group(3),
                depth);
    }

    private static Field entries(List<String> keyAndValue, int depth) {
        Field key = field("key", keyAndValue.get(0), depth);
        return new Field(
                "entries",
                FieldType.notNullable(new ArrowType.Struct()),
                List.of(
                        new Field("key", FieldType.notNullable(key.getType()), key.getChildren()),
                        field("value", keyAndValue.get(1), depth)));
    }

    /** Splits at the commas that are outside parentheses and quotes. */
    private static List<String> split(String arguments) {
        List<String> parts = new ArrayList<>();
        int depth = 0;
        int start = 0;
        char quote = 0;
        for (int at = 0; at < arguments.length(); at++) {
            char next = arguments.charAt(at);
            if (quote != 0) {
                quote = next == quote ? 0 : quote;
            } else if (next == '"' || next == '\'') {
                quote = next;
            } else if (next == '(' || next == ')') {
                depth += next == '(' ? 1 : -1;
            } else if (next == ',' && depth == 0) {
                parts.add(arguments.substring(start, at).strip());
                start = at + 1;
            }
        }
        parts.add(arguments.substring(start).strip());
        return parts;
    }
}
