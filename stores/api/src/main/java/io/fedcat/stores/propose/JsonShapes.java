package io.fedcat.stores.propose;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.ColumnType.Kind;
import io.fedcat.model.schema.ScalarType;
import io.fedcat.model.table.LogField.Format;
import io.fedcat.stores.row.Values;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Guesses the shape of JSON from its values. */
public final class JsonShapes {
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private static final int DIGITS_OF_A_DOUBLE = 17;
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
            return fieldsOf(record);
        } catch (IOException e) {
            throw new IllegalArgumentException(
                    "expected JSON; " + (e instanceof JsonProcessingException syntax ? syntax.getOriginalMessage() : e),
                    e);
        }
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

    /** A number that a long or a double would change is kept as its text. */
    private static Shape number(String name, JsonNode number) {
        if (!number.isIntegralNumber()) {
            return number.decimalValue().precision() <= DIGITS_OF_A_DOUBLE && Double.isFinite(number.doubleValue())
                    ? Shape.of(Kind.DOUBLE)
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
