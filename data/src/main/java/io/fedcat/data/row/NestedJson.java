package io.fedcat.data.row;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import java.io.IOException;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Nested values as JSON, which is their {@linkplain Values#text text}. A struct or a map is an object, and a list an array. */
final class NestedJson {

    private final String text;
    private final JsonParser json;
    private final NestedValues.OtherFields otherFields;
    private final NestedHeap heap = new NestedHeap();

    private NestedJson(String text, JsonParser json, NestedValues.OtherFields otherFields) {
        this.otherFields = otherFields;
        this.text = text;
        this.json = json;
    }

    /** The value as {@link NestedValues} takes it. The type says only how its numbers are kept, and what stays text. */
    static Object parse(String text, ColumnType type, NestedValues.OtherFields otherFields) {
        try (JsonParser json = JsonRecords.parsersFor(text.length()).createParser(text.toCharArray())) {
            Object value = json.nextToken() == null ? null : new NestedJson(text, json, otherFields).read(type);
            return value == null || json.nextToken() != null ? text : value;
        } catch (IOException e) {
            String detail = e instanceof JsonProcessingException syntax ? syntax.getOriginalMessage() : e.toString();
            throw new IllegalArgumentException(
                    "expected %.300s as JSON; found '%.100s'. %.200s".formatted(type, text, detail), e);
        }
    }

    static String text(Object value) {
        StringWriter text = new StringWriter();
        try (JsonGenerator json = JsonRecords.JSON.createGenerator(text)) {
            write(json, value);
        } catch (IOException e) {
            throw new IllegalArgumentException("expected a value that JSON can hold; " + e.getMessage(), e);
        }
        return text.toString();
    }

    static void write(JsonGenerator json, @Nullable Object value) throws IOException {
        if (value == null) {
            json.writeNull();
        } else if (value instanceof String text) {
            json.writeString(text);
        } else if (value instanceof Boolean flag) {
            json.writeBoolean(flag);
        } else if (value instanceof Number number && Double.isFinite(number.doubleValue())) {
            json.writeNumber(number.toString());
        } else if (value instanceof Map<?, ?> entries) {
            json.writeStartObject();
            for (Map.Entry<?, ?> entry : entries.entrySet()) {
                json.writeFieldName(entry.getKey() == null ? "null" : Values.text(entry.getKey()));
                write(json, entry.getValue());
            }
            json.writeEndObject();
        } else if (value instanceof List<?> elements) {
            json.writeStartArray();
            for (Object element : elements) {
                write(json, element);
            }
            json.writeEndArray();
        } else {
            json.writeString(Values.text(value));
        }
    }

    private @Nullable Object read(ColumnType type) throws IOException {
        JsonToken token = json.currentToken();
        if (token == JsonToken.START_ARRAY && type instanceof NestedType.ListOf list) {
            return elements(list.element());
        }
        if (token == JsonToken.START_ARRAY && type instanceof NestedType.MapOf) {
            return elements(new NestedType.Struct(type.children()));
        }
        if (token == JsonToken.START_OBJECT
                && (type instanceof NestedType.Struct || type instanceof NestedType.MapOf)) {
            return entries(type);
        }
        if (token.isStructStart()) {
            int start = (int) json.currentTokenLocation().getCharOffset();
            json.skipChildren();
            return text.substring(start, (int) json.currentLocation().getCharOffset());
        }
        if (token.isNumeric()) {
            // From the digits themselves, so that nothing is rounded twice, and -0 keeps its sign.
            return type.kind() == ColumnType.Kind.FLOAT || type.kind() == ColumnType.Kind.DOUBLE
                    ? json.getText()
                    : json.getNumberValueExact();
        }
        if (token.isBoolean()) {
            return json.getBooleanValue();
        }
        return token == JsonToken.VALUE_NULL ? null : json.getText();
    }

    private List<@Nullable Object> elements(ColumnType type) throws IOException {
        List<@Nullable Object> elements = new ArrayList<>();
        while (json.nextToken() != JsonToken.END_ARRAY) {
            heap.addElement();
            elements.add(read(type));
        }
        return elements;
    }

    /** A field that a struct lacks is listed, but not read. */
    private Map<String, @Nullable Object> entries(ColumnType type) throws IOException {
        Map<String, @Nullable Object> entries = new LinkedHashMap<>();
        for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
            json.nextToken();
            ColumnType inner = type instanceof NestedType.MapOf map ? map.value() : fieldOf(type, key, entries.size());
            if (inner == null) {
                json.skipChildren();
            } else if (entries.containsKey(key)) {
                throw new IllegalArgumentException(
                        "expected one value under the key '%.100s'; found two".formatted(key));
            }
            heap.addEntry(entries.size());
            entries.put(key, inner == null ? null : read(inner));
        }
        return entries.isEmpty() ? Map.of() : entries;
    }

    /** @param likely where the search begins, since records mostly have their fields in order */
    private @Nullable ColumnType fieldOf(ColumnType struct, String name, int likely) {
        List<NestedType.Child> fields = struct.children();
        for (int i = 0; i < fields.size(); i++) {
            NestedType.Child field = fields.get((likely + i) % fields.size());
            if (otherFields.isSame(field.name(), name)) {
                return field.type();
            }
        }
        return null;
    }
}
