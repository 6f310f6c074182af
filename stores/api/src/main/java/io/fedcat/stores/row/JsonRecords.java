package io.fedcat.stores.row;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import io.fedcat.model.codec.Utf8;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.schema.ScalarType;
import io.fedcat.stores.error.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A log's records as JSON objects in UTF-8, whose keys are the mapping's fields. A field with dots, such as
 * {@code route.origin}, is the key of exactly that name if the record has one, and otherwise a path through nested
 * objects. A missing field is null, and keys that no column is mapped to are ignored. A value is a JSON number or
 * boolean, or {@link Values text}. An ingest's records also have a {@link Stamp}. It is safe for any number of
 * threads.
 */
public final class JsonRecords {
    /** A record is checked in pieces, since it may be far longer than the columns that are read of it. */
    private static final int CHECKED_AT_ONCE = 1 << 16;

    private static final JsonFactory JSON = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(RowLength.MAX_READ)
                    .build())
            .build();

    /** What a record may hold for a field besides a value. The last two fit no column, and name themselves in errors. */
    private enum Special {
        NULL("null"),
        NESTED("an object or an array"),
        REPEATED("two values under one key");

        private final String description;

        Special(String description) {
            this.description = description;
        }

        @Override
        public String toString() {
            return description;
        }
    }

    /** A longer string would take much more memory as the parser's array of characters. */
    private static final int MAX_COPIED_CHARACTERS = 4096;

    /** Sets a column's row from the parser's token without making an object, if that surely gives what {@link Values} would. */
    private interface Shortcut {
        Shortcut NONE = (json, column, row) -> false;

        boolean trySet(JsonParser json, BatchColumn column, int row) throws IOException;
    }

    /** One record on its way into a batch. */
    private final class Decoding {
        private final int lane;
        private final long position;
        private final Batch.Builder batch;

        /** What the record's own keys hold, by column. */
        private final @Nullable Object[] own = new Object[projection.size()];

        /** What the objects inside it hold. */
        private final @Nullable Object[] nested = parents.isEmpty() ? own : new Object[projection.size()];

        /** Of the strings that have been taken, so that a row which is too long is never held whole. */
        private long length;

        Decoding(int lane, long position, Batch.Builder batch) {
            this.lane = lane;
            this.position = position;
            this.batch = batch;
        }

        /**
         * Reads the object that the parser has just entered.
         *
         * @param prefix the object's path and a dot, or nothing for the record itself
         * @return the object's stamp, if it has one
         */
        @Nullable
        Stamp readObject(JsonParser json, String prefix) throws IOException {
            @Nullable Object[] values = prefix.isEmpty() ? own : nested;
            Stamp stamp = null;
            for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
                String path = prefix.isEmpty() ? key : prefix + key;
                JsonToken token = json.nextToken();
                if (token == JsonToken.VALUE_STRING && path.equals(Stamp.KEY)) {
                    stamp = new Stamp(json.getText());
                }
                Integer column = columnByKey.get(path);
                if (column != null) {
                    values[column] = values[column] == null ? read(json, column, prefix.isEmpty()) : Special.REPEATED;
                }
                if (token == JsonToken.START_OBJECT && parents.contains(path)) {
                    readObject(json, path + ".");
                } else {
                    json.skipChildren();
                }
            }
            return stamp;
        }

        void end(@Nullable Stamp stamp) {
            for (int i = 0; i < own.length; i++) {
                Object found = own[i] == null ? nested[i] : own[i];
                own[i] = found == Special.NULL ? null : found;
            }
            if (stamp != null) {
                projection.hideLaterColumns(stamp, lane, position, own);
            }
            projection.add(lane, position, own, batch);
        }

        /** @param isOwn whether the key is the record's own. One of a nested object must not overwrite that in the batch. */
        private Object read(JsonParser json, int column, boolean isOwn) throws IOException {
            if (json.hasToken(JsonToken.VALUE_STRING)) {
                countString(json);
            }
            return isOwn && shortcuts[column].trySet(json, batch.column(column), batch.row())
                    ? Projection.IN_BATCH
                    : stored(json, projection.types().get(column));
        }

        private void countString(JsonParser json) throws IOException {
            try {
                length += json.getTextLength();
                if (length <= RowLength.MAX_READ) {
                    return;
                }
            } catch (StreamConstraintsException e) {
                // This one string is too long already.
            }
            throw projection.tooLong(lane, position);
        }
    }

    private final Projection projection;
    private final boolean wantsWholeRecords;
    private final Shortcut[] shortcuts;

    private final Map<String, Integer> columnByKey = new HashMap<>();

    /** Each beginning of a field that a dot follows. Only the objects at these paths are looked into. */
    private final Set<String> parents = new HashSet<>();

    public JsonRecords(Projection projection) {
        this.projection = projection;
        this.wantsWholeRecords = projection.fields().equals(List.of(Projection.WHOLE_RECORD));
        this.shortcuts =
                projection.types().stream().map(JsonRecords::shortcutFor).toArray(Shortcut[]::new);
        for (int i = 0; i < projection.size(); i++) {
            String field = projection.fields().get(i).name();
            columnByKey.put(field, i);
            for (int dot = field.indexOf('.'); dot >= 0; dot = field.indexOf('.', dot + 1)) {
                parents.add(field.substring(0, dot));
            }
        }
    }

    /**
     * Adds the record that a log holds at a position to a batch of these columns.
     *
     * @throws io.fedcat.stores.error.MisfitException if it is not one JSON object, or does not fit the columns
     */
    public void decode(int lane, long position, byte[] bytes, int offset, int length, Batch.Builder batch) {
        if (!isUtf8(bytes, offset, length)) {
            throw projection.misfit(lane, position, "expected JSON in UTF-8; found other bytes");
        }
        Decoding record = new Decoding(lane, position, batch);
        Stamp stamp;
        try (JsonParser json = JSON.createParser(bytes, offset, length)) {
            if (json.nextToken() != JsonToken.START_OBJECT) {
                throw projection.misfit(lane, position, "expected a JSON object; found something else");
            }
            stamp = record.readObject(json, "");
            if (json.nextToken() != null) {
                throw projection.misfit(lane, position, "expected one JSON object; found more after it");
            }
        } catch (IOException e) {
            String detail = e instanceof JsonProcessingException syntax ? syntax.getOriginalMessage() : e.toString();
            throw projection.misfit(lane, position, "expected JSON; " + detail);
        }
        if (wantsWholeRecords) {
            record.own[0] = stamp == null ? null : new String(bytes, offset, length, StandardCharsets.UTF_8);
        }
        record.end(stamp);
        batch.countRead(length);
    }

    /** Writes a record with a value, or null, for each column. */
    public byte[] encode(List<?> values) {
        return encode(values, null);
    }

    /** Likewise, with a stamp. */
    public byte[] encode(List<?> values, @Nullable Stamp stamp) {
        if (stamp != null && columnByKey.containsKey(Stamp.KEY) && values.get(columnByKey.get(Stamp.KEY)) != null) {
            throw new StoreException("expected no value for the field '%s', which an ingest sets itself; found one"
                    .formatted(Stamp.KEY));
        }
        RowLength.requireWritable(values);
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
            if (stamp != null) {
                json.writeStringField(Stamp.KEY, stamp.text());
            }
            json.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    /** Jackson turns some invalid UTF-8 into characters, and takes a record that begins with a zero for UTF-16. */
    private static boolean isUtf8(byte[] bytes, int offset, int length) {
        int end = offset + length;
        try {
            for (int from = offset; from < end; ) {
                int to = from + Math.min(end - from, CHECKED_AT_ONCE);
                // A piece ends between characters. Up to three bytes continue one.
                for (int more = 0; more < 3 && to < end && (bytes[to] & 0xC0) == 0x80; more++) {
                    to++;
                }
                String piece = Utf8.decode(bytes, from, to);
                if (from == offset && piece.lastIndexOf(0, 1) >= 0) {
                    return false;
                }
                from = to;
            }
            return true;
        } catch (CatalogException invalid) {
            return false;
        }
    }

    private static Shortcut shortcutFor(ScalarType type) {
        return switch (type.kind()) {
            case INT -> (json, column, row) -> trySetWhole(json, JsonParser.NumberType.INT, column, row);
            case LONG -> (json, column, row) -> trySetWhole(json, JsonParser.NumberType.LONG, column, row);
            case STRING ->
                (json, column, row) -> json.hasToken(JsonToken.VALUE_STRING)
                        && json.getTextLength() <= MAX_COPIED_CHARACTERS
                        && ((BytesColumn) column)
                                .trySetAscii(row, json.getTextCharacters(), json.getTextOffset(), json.getTextLength());
            case BOOLEAN, FLOAT, DOUBLE, DECIMAL, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, UUID, BINARY -> Shortcut.NONE;
        };
    }

    private static boolean trySetWhole(JsonParser json, JsonParser.NumberType widest, BatchColumn column, int row)
            throws IOException {
        boolean fits = json.hasToken(JsonToken.VALUE_NUMBER_INT)
                && (json.getNumberType() == JsonParser.NumberType.INT || json.getNumberType() == widest);
        if (fits) {
            ((NumberColumn) column).setBits(row, json.getLongValue());
        }
        return fits;
    }

    /** The token as {@link Projection#fit} takes it. */
    private static Object stored(JsonParser json, ScalarType type) throws IOException {
        return switch (json.currentToken()) {
            case VALUE_NULL -> Special.NULL;
            case VALUE_TRUE, VALUE_FALSE -> json.getBooleanValue();
            case VALUE_STRING -> json.getText();
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT ->
                switch (type.kind()) {
                    // From the digits themselves, so that nothing is rounded twice.
                    case FLOAT, DOUBLE, DECIMAL -> json.getText();
                    case BOOLEAN, INT, LONG, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, STRING, UUID, BINARY ->
                        json.getNumberValue();
                };
            default -> Special.NESTED;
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
