package io.fedcat.data.row;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.fedcat.data.error.UnreadableRecordException;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LogField;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads the source's row before and after a change from Debezium's envelopes, as they were sent. A resolver needs that of few records. */
public final class RowImages {
    static final String OLD_KEY_FIELD = "record_header(__debezium.oldkey)";
    static final String NEW_KEY_FIELD = "record_header(__debezium.newkey)";

    private static final String AFTER = Upsert.Format.DEBEZIUM.pathOf("");

    /** What Debezium sends, unless it has a default, for a column that cannot be null and that PostgreSQL left out. */
    private static final Pattern FILLER = Pattern.compile("(1970-01-01)?[-+0:.TZ ]*|false|\\[]|\\{}|AA==");

    private static final JsonMapper TREES = new JsonMapper(JsonRecords.JSON.copy());

    private static final List<String> PARTS =
            List.of("json_text(before)", "json_text(schema)", OLD_KEY_FIELD, NEW_KEY_FIELD, "record_timestamp()");
    private static final List<String> TYPES_OF_PARTS = List.of("string", "string", "binary", "binary", "long");
    private static final int BEFORE = 0;
    private static final int SCHEMA = 1;
    private static final int OLD_KEY = 2;
    private static final int NEW_KEY = 3;
    private static final int TIMESTAMP = 4;

    /** The places, in the table, of the columns that come from the source's row and are not of the key. */
    private final List<Integer> places = new ArrayList<>();

    /** For each of those, its name in the source's row. */
    private final List<String> names = new ArrayList<>();

    private final Set<String> keyFields = new HashSet<>();
    private final Projection decoded;

    public RowImages(Table table, Source log) {
        List<Column> columns = new ArrayList<>();
        List<Field> fields = new ArrayList<>();
        for (int i = 0; i < PARTS.size(); i++) {
            columns.add(new Column(0, PARTS.get(i), ColumnType.parse(TYPES_OF_PARTS.get(i)), false));
            fields.add(new Field(0, PARTS.get(i), 0, true));
        }
        for (int place = 0; place < log.mapping().size(); place++) {
            Column column = table.schema().columns().get(place);
            Field field = log.mapping().get(place);
            String path = ChangeRecords.pathInEnvelope(field);
            if (column.key()) {
                keyFields.add(LogField.parse(field.name()).path().replaceFirst(".*\\.", ""));
            } else if (path.startsWith(AFTER)) {
                places.add(place);
                names.add(path.substring(AFTER.length()));
                columns.addAll(List.of(column, column));
                fields.addAll(List.of(ChangeRecords.movedTo("before." + path.substring(AFTER.length()), field), field));
            }
        }
        this.decoded = new Projection(table, log, columns, fields, null, true).asking(Undecodable.PASS_OVER_MISFITS);
    }

    /** What to read the log with. */
    public Projection decoded() {
        return decoded;
    }

    /** The places of the table's columns that it reads. */
    public List<Integer> places() {
        return places;
    }

    public @Nullable Object before(Batch images, int row, int place) {
        return images.column(PARTS.size() + 2 * places.indexOf(place)).get(row);
    }

    public @Nullable Object after(Batch images, int row, int place) {
        return images.column(PARTS.size() + 2 * places.indexOf(place) + 1).get(row);
    }

    public boolean hasBefore(Batch images, int row) {
        return !images.column(BEFORE).isNull(row);
    }

    /** Whether a header says that it is half of a change of key. */
    public boolean changesAKey(Batch images, int row) {
        return !images.column(OLD_KEY).isNull(row) || !images.column(NEW_KEY).isNull(row);
    }

    /** Whether it lacks such a header in a log that has headers. */
    public boolean changesNoKey(Batch images, int row) {
        return hasHeaders(images, row) && !changesAKey(images, row);
    }

    /** Whether its log has any. */
    public boolean hasHeaders(Batch images, int row) {
        return !images.column(TIMESTAMP).isNull(row);
    }

    /** Whether the row before has no more in these of the table's columns than Debezium fills in. */
    public boolean hasOnlyFillersIn(Batch images, int row, BitSet some) {
        JsonNode before = tree(images, row, BEFORE);
        return IntStream.range(0, places.size())
                .filter(i -> some.get(places.get(i)))
                .allMatch(i -> isFiller(before.path(names.get(i))));
    }

    /** Whether PostgreSQL may have sent only the key of the row before, as it does without a full replica identity. */
    public boolean mayBeOnlyAKey(Batch images, int row) {
        JsonNode schema = tree(images, row, SCHEMA);
        return tree(images, row, BEFORE).properties().stream().allMatch(field -> {
            JsonNode value = field.getValue();
            return keyFields.contains(field.getKey())
                    || isFiller(value)
                    || value.equals(ConnectSchemas.fieldAt(schema, "before." + field.getKey())
                            .path("default"));
        });
    }

    /** Without a schema in the record, any value of a {@code before} that has only the key could be its column's default. */
    public boolean showsDefaults(Batch images, int row) {
        return !images.column(SCHEMA).isNull(row);
    }

    /** The lengths of a row's values, for a batch whose first column has the row as JSON. A number counts as an array's element does. */
    public static LongStream lengthsIn(Batch rows, int row) {
        return tree(rows, row, 0).valueStream().mapToLong(RowImages::lengthOf);
    }

    private static long lengthOf(JsonNode value) {
        if (value.isContainerNode()) {
            return value.valueStream().mapToLong(RowImages::lengthOf).sum();
        }
        return value.isNull() ? 0 : value.isTextual() ? value.asText().length() : RowLength.PER_INNER_VALUE;
    }

    private static boolean isFiller(JsonNode value) {
        return value.isContainerNode()
                ? value.valueStream().allMatch(RowImages::isFiller)
                : value.isNull() || FILLER.matcher(value.asText()).matches();
    }

    private static JsonNode tree(Batch images, int row, int part) {
        try {
            return TREES.readTree(String.valueOf(images.column(part).get(row)));
        } catch (JsonProcessingException e) {
            throw new UnreadableRecordException(images.originLane(row), images.position(row), e);
        }
    }
}
