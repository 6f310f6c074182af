package io.fedcat.stores.row;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import io.fedcat.model.schema.ColumnType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A log's records as JSON objects, whose keys are the mapping's fields. A missing key is null, and keys that no column
 * is mapped to are ignored. A value is a JSON number or boolean, or {@link Values text}. It is safe for any number of
 * threads.
 */
public final class JsonRecords {
    private static final JsonFactory JSON = new JsonFactory();

    /** Stands for an object or an array, which fits no column. */
    private static final Object NESTED = List.of("...");

    private final Projection projection;

    private final Map<String, Integer> columnByKey = new HashMap<>();

    public JsonRecords(Projection projection) {
        this.projection = projection;
        for (int i = 0; i < projection.size(); i++) {
            columnByKey.put(projection.fields().get(i).name(), i);
        }
    }

    /**
     * Reads the record that a log holds at a position.
     *
     * @throws io.fedcat.stores.error.MisfitException if it is not one JSON object, or does not fit the columns
     */
    public Row decode(int lane, long position, byte[] bytes, int offset, int length) {
        @Nullable Object[] values = new Object[projection.size()];
        try (JsonParser json = JSON.createParser(bytes, offset, length)) {
            if (json.nextToken() != JsonToken.START_OBJECT) {
                throw projection.misfit(lane, position, "expected a JSON object; found something else");
            }
            for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
                json.nextToken();
                Integer column = columnByKey.get(key);
                if (column != null) {
                    values[column] = read(json, projection.columns().get(column).type());
                }
                json.skipChildren();
            }
            if (json.nextToken() != null) {
                throw projection.misfit(lane, position, "expected one JSON object; found more after it");
            }
        } catch (IOException e) {
            String detail = e instanceof JsonProcessingException syntax ? syntax.getOriginalMessage() : e.toString();
            throw projection.misfit(lane, position, "expected JSON; " + detail);
        }
        projection.fit(lane, position, values);
        return Row.of(new Origin(projection.source(), lane, position), position, values);
    }

    /** Writes a record with a value, or null, for each column. */
    public byte[] encode(List<?> values) {
        ByteArrayBuilder bytes = new ByteArrayBuilder();
        try (JsonGenerator json = JSON.createGenerator(bytes)) {
            json.writeStartObject();
            for (int i = 0; i < projection.size(); i++) {
                Object value = values.get(i);
                if (value != null) {
                    json.writeFieldName(projection.fields().get(i).name());
                    write(json, value);
                }
            }
            json.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    private static @Nullable Object read(JsonParser json, ColumnType type) throws IOException {
        return switch (json.currentToken()) {
            case VALUE_NULL -> null;
            case VALUE_TRUE, VALUE_FALSE -> json.getBooleanValue();
            case VALUE_STRING -> json.getText();
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT ->
                switch (type.kind()) {
                    // From the digits themselves, so that nothing is rounded twice.
                    case FLOAT, DOUBLE, DECIMAL -> json.getText();
                    default -> json.getNumberValue();
                };
            default -> NESTED;
        };
    }

    private static void write(JsonGenerator json, Object value) throws IOException {
        if (value instanceof Boolean flag) {
            json.writeBoolean(flag);
        } else if (value instanceof Number number && Double.isFinite(number.doubleValue())) {
            json.writeNumber(number.toString());
        } else {
            json.writeString(Values.text(value));
        }
    }
}
