package io.fedcat.data.row;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.codec.Utf8;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.LogField.Format;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A log's records as JSON objects in UTF-8, whose keys are the mapping's fields. A field is the key of exactly its name if the record
 * has one, as an ingest's records do, and otherwise what the {@linkplain LogField name says}, such as the path {@code route.origin}.
 * A missing field is null, and keys that no column is mapped to are ignored. A value is a JSON number or boolean, or
 * {@link Values text}, and an object or array is its own text in a column of strings. An ingest's records also have a {@link Stamp}.
 * It is safe for any number of threads.
 */
public final class JsonRecords {
    /** A record is checked in pieces, since it may be far longer than the columns that are read of it. */
    private static final int CHECKED_AT_ONCE = 1 << 16;

    static final JsonFactory JSON = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(RowLength.MAX_READ)
                    .maxNameLength(RowLength.MAX_READ)
                    .build())
            .build();

    private static final JsonMapper TREES = new JsonMapper();
    private static final byte[] BOM = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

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

    /** One record on its way into a batch. */
    private final class Decoding {
        private final int lane;
        private final long position;
        private final byte[] bytes;
        private final int offset;
        private final Batch.Builder batch;

        /** By column, what the key of exactly its field's name holds. */
        private final @Nullable Object[] own = new Object[shortcuts.length];

        /** What its path leads to, if that is another place. */
        private @Nullable Object @Nullable [] derived;

        private @Nullable BitSet derivedFromOwnKeys;

        /** Of the strings that have been taken, so that a row which is too long is never held whole. */
        private long length;

        private @Nullable Stamp stamp;
        private @Nullable ByteBuffer schema;

        private final @Nullable FieldLook look;

        /** It is null unless the look must see the record, which it also must for any struct. */
        private @Nullable List<Map.Entry<String, String>> newKeys;

        Decoding(int lane, long position, byte[] bytes, int offset, Batch.Builder batch, @Nullable FieldLook look) {
            this.look = look;
            this.lane = lane;
            this.position = position;
            this.bytes = bytes;
            this.offset = offset;
            this.batch = batch;
        }

        /** Reads the value that the parser has just come to. */
        void read(JsonParser json, JsonToken token, JsonPath place, boolean isOwnKey) throws IOException {
            int named = isOwnKey ? place.named() : -1;
            if (token.isStructStart()) {
                readNested(json, token, place, named, isOwnKey);
                return;
            }
            if (named >= 0) {
                own[named] = own[named] == null ? scalar(json, token, named, Format.PLAIN, true) : Special.REPEATED;
            }
            for (int column : place.derived()) {
                if (column != named) {
                    // What the record's own key holds must not be overwritten in the batch.
                    derive(column, scalar(json, token, column, formatOf(column), own[column] == null), isOwnKey);
                }
            }
        }

        private void readNested(JsonParser json, JsonToken token, JsonPath place, int named, boolean isOwnKey)
                throws IOException {
            boolean isWanted = named >= 0 || place.derived().length > 0;
            long start = isWanted ? json.currentTokenLocation().getByteOffset() : 0;
            if (token == JsonToken.START_OBJECT && place.isParent()) {
                readFields(json, place);
            } else {
                json.skipChildren();
            }
            int count = isWanted ? (int) (json.currentLocation().getByteOffset() - start) : 0;
            if (named >= 0) {
                own[named] = own[named] == null ? nested(named, Format.PLAIN, (int) start, count) : Special.REPEATED;
            }
            for (int column : place.derived()) {
                if (column != named) {
                    derive(column, nested(column, formatOf(column), (int) start, count), isOwnKey);
                }
            }
        }

        @SuppressWarnings("ReferenceEquality") // There is one root.
        private void readFields(JsonParser json, JsonPath object) throws IOException {
            for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
                JsonToken token = json.nextToken();
                JsonPath place = object.child(key);
                boolean isSchema =
                        schemas.matter() && object == root && token == JsonToken.START_OBJECT && key.equals("schema");
                int start = isSchema ? (int) json.currentTokenLocation().getByteOffset() : 0;
                if (place == ofStamp && token == JsonToken.VALUE_STRING) {
                    stamp = new Stamp(json.getText());
                }
                if (place == null) {
                    if (look != null && token != JsonToken.VALUE_NULL && look.isNew(object.prefix(), key)) {
                        showLater().add(Map.entry(object.prefix(), key));
                    }
                    json.skipChildren();
                } else {
                    read(json, token, place, object == root);
                }
                if (isSchema) {
                    schema = ByteBuffer.wrap(
                            bytes, offset + start, (int) json.currentLocation().getByteOffset() - start);
                }
            }
        }

        private List<Map.Entry<String, String>> showLater() {
            if (newKeys == null) {
                newKeys = new ArrayList<>();
            }
            return newKeys;
        }

        void end(@Nullable Object @Nullable [] outside) {
            for (int i = 0; i < own.length; i++) {
                Object found = own[i] == null && derived != null ? derived[i] : own[i];
                found = found == null && outside != null ? outside[i] : found;
                own[i] = found == Special.NULL ? null : found;
            }
            if (stamp != null) {
                projection.hideLaterColumns(stamp, lane, position, own);
            }
            projection.add(lane, position, own, batch);
        }

        /** Under a format too, the key of exactly a path's name goes before that path. */
        private void derive(int column, Object value, boolean isOwnKey) {
            if (derived == null) {
                derived = new Object[own.length];
            }
            if (isOwnKey && derivedFromOwnKeys == null) {
                derivedFromOwnKeys = new BitSet();
            }
            boolean hasOwnKey = derivedFromOwnKeys != null && derivedFromOwnKeys.get(column);
            if (isOwnKey == hasOwnKey) {
                derived[column] = derived[column] == null ? value : Special.REPEATED;
            } else if (isOwnKey) {
                derived[column] = value;
                requireNonNull(derivedFromOwnKeys).set(column);
            }
        }

        private Object scalar(JsonParser json, JsonToken token, int column, Format format, boolean maySet)
                throws IOException {
            if (token == JsonToken.VALUE_NULL) {
                return Special.NULL;
            }
            if (token == JsonToken.VALUE_STRING) {
                countString(json);
            }
            if (maySet && shortcuts[column].trySet(json, token, batch.column(column), batch.row())) {
                return Projection.IN_BATCH;
            }
            return format == Format.PLAIN
                    ? stored(json, projection.types().get(column))
                    : new Encoded(inFormat(json, token, format), format);
        }

        private Object nested(int column, Format format, int start, int count) throws IOException {
            ColumnType.Kind kind = projection.types().get(column).kind();
            if (format == Format.DEBEZIUM_DECIMAL
                    && kind != ColumnType.Kind.NESTED
                    && count <= BytesColumn.MAX_SHORTCUT) {
                return new Encoded(TREES.readValue(bytes, offset + start, count, Object.class), format);
            }
            if (kind != ColumnType.Kind.STRING && kind != ColumnType.Kind.NESTED) {
                return Special.NESTED;
            }
            if (look != null
                    && FieldUse.structIn(projection.types().get(column)).isPresent()) {
                showLater();
            }
            length += count;
            if (length > RowLength.MAX_READ) {
                throw projection.tooLong(lane, position);
            }
            String text = new String(bytes, offset + start, count, UTF_8);
            return format == Format.PLAIN ? text : new Encoded(text, format);
        }

        private Format formatOf(int column) {
            return projection.logFields().get(column).format();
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
    private final JsonShortcut[] shortcuts;
    private final boolean wantsWholeRecords;

    /** A key may be any value, while a record that is no object would be a row of nulls. */
    private final boolean wantsWholeKeys;

    private final JsonPath root;
    private final JsonPath ofStamp;
    private final ConnectSchemas schemas;

    public JsonRecords(Projection projection) {
        this.projection = projection;
        this.wantsWholeRecords = projection.fields().equals(List.of(Projection.WHOLE_RECORD));
        this.wantsWholeKeys = projection.isOfKey()
                && projection.logFields().stream()
                        .allMatch(field -> field.path().isEmpty());
        this.shortcuts = new JsonShortcut[projection.size()];
        Arrays.setAll(shortcuts, column -> JsonShortcut.of(projection, column));
        this.schemas = new ConnectSchemas(projection.logFields(), projection.changes());
        this.root = JsonPath.rootOf(projection);
        this.ofStamp = requireNonNull(root.child(Stamp.KEY));
    }

    /**
     * Adds the record that a log holds at a position to a batch of these columns.
     *
     * @throws io.fedcat.data.error.MisfitException if it is not one JSON object, or does not fit the columns
     */
    public void decode(int lane, long position, byte[] bytes, int offset, int length, Batch.Builder batch) {
        decode(lane, position, bytes, offset, length, null, null, batch);
    }

    /** @param outside by column, what the record has outside its value, as {@link Projection#fit} takes it */
    public void decode(
            int lane,
            long position,
            byte[] bytes,
            int offset,
            int length,
            @Nullable Object @Nullable [] outside,
            @Nullable FieldLook look,
            Batch.Builder batch) {
        if (!isUtf8(bytes, offset, length)) {
            throw projection.misfit(lane, position, "expected JSON in UTF-8; found other bytes");
        }
        // The parser would skip a byte order mark too, but count its places from before it.
        int skipped = Arrays.equals(bytes, offset, offset + Math.min(length, BOM.length), BOM, 0, BOM.length)
                ? BOM.length
                : 0;
        Decoding record = new Decoding(lane, position, bytes, offset + skipped, batch, look);
        try (JsonParser json = parsersFor(length).createParser(bytes, offset + skipped, length - skipped)) {
            JsonToken first = json.nextToken();
            if (first == null || (first != JsonToken.START_OBJECT && !wantsWholeKeys)) {
                throw projection.misfit(lane, position, "expected a JSON object; found something else");
            }
            record.read(json, first, root, false);
            if (record.schema != null && record.derived != null) {
                schemas.applyTo(record.derived, record.schema, ByteBuffer.wrap(bytes, offset, length), lane, position);
            }
            if (json.nextToken() != null) {
                throw projection.misfit(lane, position, "expected one JSON object; found more after it");
            }
        } catch (IOException | UncheckedIOException e) {
            String detail = e instanceof JsonProcessingException syntax ? syntax.getOriginalMessage() : e.toString();
            throw projection.misfit(lane, position, "expected JSON; " + detail);
        }
        if (wantsWholeRecords) {
            record.own[0] = record.stamp == null ? null : new String(bytes, offset, length, UTF_8);
        }
        record.end(outside);
        if (look != null && record.newKeys != null && record.stamp == null) {
            look.see(new String(bytes, offset + skipped, length - skipped, UTF_8), record.newKeys);
        }
        batch.countRead(length);
    }

    /** Writes a record with a value, or null, for each column. */
    public byte[] encode(List<?> values) {
        return encode(values, null);
    }

    /** Likewise, with a stamp. */
    public byte[] encode(List<?> values, @Nullable Stamp stamp) {
        if (stamp != null && ofStamp.named() >= 0 && values.get(ofStamp.named()) != null) {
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
                    NestedJson.write(json, value);
                } else if (!projection.logFields().get(i).isPath()
                        || projection.logFields().get(i).path().contains(".")) {
                    // Otherwise it would be read from what its name says, which may be another column's key.
                    json.writeNullField(projection.fields().get(i).name());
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

    /** A factory remembers the keys that it has seen, so a text that may have long ones gets its own. */
    static JsonFactory parsersFor(int length) {
        return length > StreamReadConstraints.DEFAULT_MAX_NAME_LEN
                ? JSON.rebuild().disable(JsonFactory.Feature.INTERN_FIELD_NAMES).build()
                : JSON;
    }

    /** Jackson turns some invalid UTF-8 into characters, and takes a record that begins with a zero for UTF-16. */
    private static boolean isUtf8(byte[] bytes, int offset, int length) {
        int end = offset + length;
        if (length >= 2 && BytesColumn.isAscii(bytes, offset, length)) {
            return bytes[offset] != 0 && bytes[offset + 1] != 0;
        }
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

    /** The token as an {@link Encoded} takes it. A fraction keeps all its digits. */
    private static Object inFormat(JsonParser json, JsonToken token, Format format) throws IOException {
        if (format == Format.JSON_TEXT && token == JsonToken.VALUE_STRING) {
            return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(json.getText())) + '"';
        }
        if (format == Format.JSON_TEXT || token == JsonToken.VALUE_STRING) {
            return json.getText();
        }
        return token.isBoolean() ? json.getBooleanValue() : json.getNumberValueExact();
    }

    /** The token as {@link Projection#fit} takes it. */
    private static Object stored(JsonParser json, ColumnType type) throws IOException {
        return switch (json.currentToken()) {
            case VALUE_NULL -> Special.NULL;
            case VALUE_TRUE, VALUE_FALSE -> json.getBooleanValue();
            case VALUE_STRING -> json.getText();
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT ->
                switch (type.kind()) {
                    // From the digits themselves, so that nothing is rounded twice.
                    case FLOAT, DOUBLE, DECIMAL -> json.getText();
                    case BOOLEAN, INT, LONG, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, STRING, UUID, BINARY, NESTED ->
                        json.getNumberValue();
                };
            default -> Special.NESTED;
        };
    }
}
