package io.fedcat.stores.propose;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.fedcat.data.row.Values;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.ColumnType.Kind;
import io.fedcat.model.schema.ScalarType;
import io.fedcat.model.table.LogField.Format;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Guesses the shape of JSON from its values. */
public final class JsonShapes {
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    /** Half of what {@link Shape#FRACTION} takes. A number with more is no price, and later ones may have any count. */
    private static final int MOST_SEEN_SCALE = 9;

    private static final int MOST_SEEN_WHOLE_DIGITS = 18;
    private static final int MOST_DIGITS = 38;

    private static final int BITS_OF_A_DOUBLE = 53;
    private static final List<Kind> IN_TEXT = List.of(Kind.DATE, Kind.TIMESTAMPTZ, Kind.TIMESTAMP, Kind.UUID);

    private static final Pattern NAME_OF_A_TIME = Pattern.compile(
            "((?i:(.*[_.-])?(ts|time|timestamp|at|date))|.*[a-z](Ts|Time|Timestamp|At|Date))(?i:_?(ms|us|ns))?");

    /** Each counts a thousand times as fast as the one before. */
    private static final List<Format> EPOCHS =
            List.of(Format.EPOCH_SECONDS, Format.EPOCH_MILLIS, Format.EPOCH_MICROS, Format.EPOCH_NANOS);

    private static final long SECOND_OF_2000 = 946_684_800L;
    private static final long SECOND_OF_2100 = 4_102_444_800L;

    private JsonShapes() {}

    /** @throws IllegalArgumentException if the bytes are not one JSON object */
    public static Map<String, Shape> fieldsOf(byte[] bytes, int start, int length) {
        try {
            JsonNode record = JSON.readTree(bytes, start, length);
            if (!record.isObject()) {
                throw new IllegalArgumentException("expected a JSON object; found something else");
            }
            Map<String, Shape> fields = fieldsOf(record);
            if (record.size() == 2 && record.path("schema").has("type")) {
                fields.computeIfPresent("payload", (name, payload) -> stated(payload, record.get("schema")));
            }
            return fields;
        } catch (IOException e) {
            throw new IllegalArgumentException(
                    "expected JSON; " + (e instanceof JsonProcessingException syntax ? syntax.getOriginalMessage() : e),
                    e);
        }
    }

    /** Kafka Connect's schema says which numbers are doubles, and which strings are decimals. */
    private static Shape stated(Shape seen, JsonNode schema) {
        String name = schema.path("name").asText();
        if (name.equals("org.apache.kafka.connect.data.Decimal")) {
            int scale = schema.at("/parameters/scale").asInt(-1);
            return scale < 0 || scale > MOST_DIGITS ? seen : encoded(ColumnType.decimal(MOST_DIGITS, scale));
        }
        if (name.equals("io.debezium.data.VariableScaleDecimal")) {
            return encoded(Shape.FRACTION.type());
        }
        if (seen instanceof Shape.Elements list) {
            return new Shape.Elements(stated(list.element(), schema.path("items")));
        }
        if (seen instanceof Shape.Fields fields && schema.has("fields")) {
            Map<String, Shape> byName = new LinkedHashMap<>(fields.byName());
            schema.get("fields")
                    .forEach(field -> byName.computeIfPresent(
                            field.path("field").asText(), (key, inner) -> stated(inner, field)));
            return new Shape.Fields(byName, fields.declared());
        }
        return schema.path("type").asText().matches("double|float(32|64)?") ? Shape.of(Kind.DOUBLE) : seen;
    }

    private static Shape encoded(ScalarType decimal) {
        return new Shape.Scalar(decimal, Format.DEBEZIUM_DECIMAL, Shape.TEXT.type(), false);
    }

    private static Map<String, Shape> fieldsOf(JsonNode object) {
        Map<String, Shape> fields = new LinkedHashMap<>();
        object.properties().forEach(field -> fields.put(field.getKey(), of(field.getKey(), field.getValue())));
        return fields;
    }

    private static Shape of(String name, JsonNode value) {
        return switch (value.getNodeType()) {
            case NULL, MISSING -> Shape.Vague.ONLY_NULLS;
            case BOOLEAN -> Shape.of(Kind.BOOLEAN);
            case NUMBER -> number(name, value);
            case STRING, BINARY, POJO -> text(value.asText());
            case OBJECT -> new Shape.Fields(fieldsOf(value), false);
            case ARRAY -> {
                Shape element = Shape.Vague.ONLY_NULLS;
                for (JsonNode each : value) {
                    element = Shape.or(element, of(name, each));
                }
                yield new Shape.Elements(element);
            }
        };
    }

    /** A number that a long or a decimal may not take is kept as its text. */
    private static Shape number(String name, JsonNode number) {
        if (!number.isIntegralNumber()) {
            BigDecimal exact = number.decimalValue();
            return exact.scale() <= MOST_SEEN_SCALE
                            && (long) exact.precision() - exact.scale() <= MOST_SEEN_WHOLE_DIGITS
                    ? Shape.FRACTION
                    : Shape.Vague.MIXED;
        }
        if (!number.canConvertToLong()) {
            return Shape.Vague.MIXED;
        }
        ScalarType whole = ColumnType.of(Kind.LONG);
        boolean outgrowsADouble = number.bigIntegerValue().bitLength() > BITS_OF_A_DOUBLE;
        long seconds = number.longValue();
        for (Format epoch : EPOCHS) {
            if (seconds >= SECOND_OF_2000
                    && seconds < SECOND_OF_2100
                    && NAME_OF_A_TIME.matcher(name).matches()) {
                return new Shape.Scalar(ColumnType.of(Kind.TIMESTAMPTZ), epoch, whole, outgrowsADouble);
            }
            seconds /= 1000;
        }
        return new Shape.Scalar(whole, Format.PLAIN, whole, outgrowsADouble);
    }

    private static Shape text(String text) {
        return IN_TEXT.stream()
                .filter(kind -> text.contains("-") && fits(text, kind))
                .map(kind -> new Shape.Scalar(ColumnType.of(kind), Format.PLAIN, Shape.TEXT.type(), false))
                .findFirst()
                .orElse(Shape.TEXT);
    }

    private static boolean fits(String text, Kind kind) {
        try {
            Values.fitStored(text, ColumnType.of(kind));
            return true;
        } catch (IllegalArgumentException misfit) {
            return false;
        }
    }
}
