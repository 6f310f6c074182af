package io.fedcat.data.row;

import io.fedcat.data.error.MisfitException;
import io.fedcat.data.error.NarrowColumnException;
import io.fedcat.data.error.RoundedException;
import io.fedcat.data.error.RowTooLongException;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LogField;
import io.fedcat.model.table.MarkChain;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Some of a table's columns, with the fields that one source keeps them in. Every row of a log or a row store becomes
 * the table's through {@link #fit}, for movers and queries alike. That is why a hand-off can change no row.
 */
public final class Projection {
    /** No column has the id 0. */
    static final Field WHOLE_RECORD = new Field(0, "fedcat:record", 0, true);

    private static final ColumnType FLOAT = ColumnType.of(ColumnType.Kind.FLOAT);

    private static final int NO_SUCH_ORIGIN = 100;

    /** Stands for a value that a decoder has set in its batch already, because it fits as it is. */
    public static final Object IN_BATCH = new Object();

    private final String stampPrefix;
    private final TableName table;
    private final long schemaId;
    private final String source;
    private final SourceKind kind;
    private final @Nullable Snapshot attached;
    private final boolean mayHaveDeadRows;
    private final List<Column> columns;
    private final List<Field> fields;
    private final List<LogField> logFields;
    private final FirstPositions firstPositions;
    private final List<ColumnType> types;

    /** Whose records it reads, with more columns than the table has. */
    private final @Nullable ChangeRecords changes;

    /** Through which a log of Debezium's envelopes gives these columns. */
    private final @Nullable ChangeRecords through;

    private final boolean looksIntoPayload;
    private final boolean isOfKey;

    /** Absent unless a column reads {@code record_rest()}. */
    private final @Nullable FieldUse rest;

    /** Threads may race to set it, since any of their immutable values will do. */
    private @Nullable JsonRecords json;

    private final Undecodable undecodable;
    private final Consumer<BiConsumer<LogField, ColumnType>> mapped;
    private final boolean refusesRounding;
    private final @Nullable FieldLook look;

    private Projection(Table table, Source source, List<Column> columns, List<Field> fields) {
        this(table, source, columns, fields, null, false);
    }

    Projection(
            Table table,
            Source source,
            List<Column> columns,
            List<Field> fields,
            @Nullable ChangeRecords changes,
            boolean looksIntoPayload) {
        this.changes = changes;
        this.looksIntoPayload = looksIntoPayload;
        this.isOfKey = false;
        this.through = changes == null
                        && source.kind() == SourceKind.LOG
                        && table.schema().recordFormat() == Upsert.Format.DEBEZIUM
                        && columns.stream().allMatch(column -> column.id() != 0)
                ? new ChangeRecords(table, source, columns, fields, false)
                : null;
        this.stampPrefix = Stamp.prefix(table.catalogId(), table.id());
        this.table = table.name();
        this.schemaId = table.schema().id();
        this.source = source.name();
        this.kind = source.kind();
        this.attached = source.showsAttachedTable() ? source.files().snapshot() : null;
        this.mayHaveDeadRows = attached == null && !table.edits().dead().isEmpty();
        this.columns = List.copyOf(columns);
        this.fields = List.copyOf(fields);
        this.logFields = kind == SourceKind.LOG
                ? this.fields.stream().map(field -> LogField.of(table, field)).toList()
                : List.of();
        this.rest = logFields.stream().anyMatch(field -> field.format() == LogField.Format.RECORD_REST)
                ? new FieldUse(table, source)
                : null;
        this.mapped = action -> {
            for (int i = 0; i < source.mapping().size(); i++) {
                action.accept(
                        LogField.of(table, source.mapping().get(i)),
                        table.schema().columns().get(i).type());
            }
        };
        this.firstPositions = new FirstPositions(source.marks(), this.fields);
        this.undecodable = Undecodable.STOP;
        this.refusesRounding = false;
        this.look = null;
        this.types = columns.stream().map(Column::type).toList();
    }

    /** For {@link #inKey}. */
    private Projection(Projection whole, List<Integer> some) {
        this.changes = null;
        this.through = null;
        this.looksIntoPayload = whole.looksIntoPayload;
        this.isOfKey = true;
        this.mapped = whole.mapped;
        this.rest = null;
        this.stampPrefix = whole.stampPrefix;
        this.table = whole.table;
        this.schemaId = whole.schemaId;
        this.source = whole.source;
        this.kind = whole.kind;
        this.attached = null;
        this.mayHaveDeadRows = whole.mayHaveDeadRows;
        this.columns = some.stream()
                .map(whole.columns::get)
                .map(column -> new Column(column.id(), column.name(), column.type(), false))
                .toList();
        this.fields = some.stream().map(whole.fields::get).toList();
        this.logFields = some.stream()
                .map(whole.logFields::get)
                .map(field -> new LogField(LogField.Part.VALUE, field.path(), field.format()))
                .toList();
        this.firstPositions = new FirstPositions(MarkChain.NONE, fields);
        this.undecodable = Undecodable.STOP;
        this.refusesRounding = whole.refusesRounding;
        this.look = null;
        this.types = columns.stream().map(Column::type).toList();
    }

    private Projection(Projection same, Undecodable undecodable, @Nullable FieldLook look) {
        this.look = look;
        this.stampPrefix = same.stampPrefix;
        this.table = same.table;
        this.schemaId = same.schemaId;
        this.source = same.source;
        this.kind = same.kind;
        this.attached = same.attached;
        this.mayHaveDeadRows = same.mayHaveDeadRows;
        this.columns = same.columns;
        this.fields = same.fields;
        this.logFields = same.logFields;
        this.firstPositions = same.firstPositions;
        this.types = same.types;
        this.json = same.json();
        this.undecodable = undecodable;
        this.refusesRounding = undecodable.refusesRounding();
        this.changes = same.changes;
        this.through = same.through;
        this.looksIntoPayload = same.looksIntoPayload;
        this.isOfKey = same.isOfKey;
        this.mapped = same.mapped;
        this.rest = same.rest;
    }

    /** Every column, in the schema's order. */
    public static Projection all(Table table, Source source) {
        return new Projection(table, source, table.schema().columns(), source.mapping());
    }

    /** These columns of the table's schema, in this order. There may be none. In a file store they may be {@link OriginColumns} too. */
    public static Projection of(Table table, Source source, List<Column> columns) {
        List<Field> fields = columns.stream()
                .map(column -> OriginColumns.has(column)
                        ? fieldOfOrigin(source, column)
                        : source.mapping().get(table.schema().columns().indexOf(column)))
                .toList();
        return new Projection(table, source, columns, fields);
    }

    /** Columns in fields that the source's mapping may not have for them, as in a file that was written under another schema. */
    public static Projection inFields(Table table, Source files, List<Column> columns, List<Field> fields) {
        return new Projection(table, files, columns, fields);
    }

    /** An attached file may have been another table's, whose origins mean nothing here. So it is asked for a field that no file has. */
    private static Field fieldOfOrigin(Source files, Column column) {
        return new Field(
                column.id(),
                Integer.toString(files.showsAttachedTable() ? column.id() + NO_SUCH_ORIGIN : column.id()),
                0,
                true);
    }

    /** No column, but each record's {@link Stamp} as text, or null if it has none. */
    public static Projection ofStamp(Table table, Source log) {
        Column stamp = new Column(0, Stamp.KEY, ColumnType.of(ColumnType.Kind.STRING), false);
        return new Projection(table, log, List.of(stamp), List.of(new Field(stamp.id(), Stamp.KEY, 0, true)));
    }

    /** No column, but each record that has a {@link Stamp} as its JSON text, and null for any other. */
    public static Projection ofIngested(Table table, Source log) {
        Column whole = new Column(0, Stamp.KEY, ColumnType.of(ColumnType.Kind.STRING), false);
        return new Projection(table, log, List.of(whole), List.of(WHOLE_RECORD));
    }

    /** A key that no record has, so that a reader {@linkplain #asking asks} about each, and gives its bytes. */
    public static Projection fittingNothing(Table table, Source log) {
        Column absent = new Column(0, "fedcat-no-such-key", ColumnType.of(ColumnType.Kind.STRING), true);
        return new Projection(table, log, List.of(absent), List.of(new Field(absent.id(), absent.name(), 0, true)));
    }

    /** No column, but the JSON of some parts of each of Debezium's envelopes. */
    public static Projection ofEnvelopes(Table table, Source log, List<String> paths) {
        return new Projection(
                table,
                log,
                paths.stream()
                        .map(path -> new Column(0, path, ColumnType.of(ColumnType.Kind.STRING), false))
                        .toList(),
                paths.stream()
                        .map(path -> new Field(0, "json_text(%s)".formatted(path), 0, true))
                        .toList(),
                null,
                true);
    }

    /** No column, but the text of each record that is JSON. */
    public static Projection ofJsonText(Table table, Source log) {
        Column whole = new Column(0, "json_text()", ColumnType.of(ColumnType.Kind.STRING), false);
        return new Projection(
                table, log, List.of(whole), List.of(new Field(whole.id(), whole.name(), Long.MAX_VALUE, true)));
    }

    /** The same columns of a log, whose readers ask before they fail on a record. */
    public Projection asking(Undecodable whether) {
        return new Projection(this, whether, look);
    }

    /** The same columns of a log, whose readers show their records to a look. They must be all of the table's. */
    public Projection showing(@Nullable FieldLook toWhom) {
        return toWhom == null ? this : new Projection(this, undecodable, toWhom);
    }

    public @Nullable FieldLook look() {
        return look;
    }

    public Undecodable undecodable() {
        return undecodable;
    }

    public long schemaId() {
        return schemaId;
    }

    public String source() {
        return source;
    }

    public SourceKind kind() {
        return kind;
    }

    /** The snapshot of somebody else's table that the source shows, if it does. */
    public @Nullable Snapshot attached() {
        return attached;
    }

    /** If so, a file store lists each file with the ranges of its origins too, under their field ids. */
    public boolean mayHaveDeadRows() {
        return mayHaveDeadRows;
    }

    public List<Column> columns() {
        return columns;
    }

    public List<ColumnType> types() {
        return types;
    }

    /** The codec of a log's records for these columns. It is built once, since a scan may read thousands of short ranges. */
    public JsonRecords json() {
        JsonRecords known = json;
        if (known == null) {
            known = new JsonRecords(this);
            json = known;
        }
        return known;
    }

    /** What a log decodes its records with. It passes the result through {@link #rowsOf}. */
    public Projection decoded() {
        return through == null ? this : through.decoded().asking(undecodable).showing(look);
    }

    public BatchReader rowsOf(BatchReader decoded) {
        return through == null ? decoded : decoded.map(through::rowsOf);
    }

    public @Nullable ChangeRecords changes() {
        return changes;
    }

    /** Whether paths also begin inside {@code payload}, where Kafka Connect puts JSON that it sends with a schema. */
    boolean looksIntoPayload() {
        return looksIntoPayload;
    }

    /** Whether it came from {@link #inKey}. */
    boolean isOfKey() {
        return isOfKey;
    }

    /** One for each column. */
    public List<Field> fields() {
        return fields;
    }

    /** What the names of a log's fields say. */
    public List<LogField> logFields() {
        return logFields;
    }

    /** Gives what each column of the table reads in its log, also those that are left out here. */
    public void forEachMapped(BiConsumer<LogField, ColumnType> action) {
        mapped.accept(action);
    }

    /** Some columns, by their places here, that lie in a record's key. They are read from a key as others are from a value. */
    public Projection inKey(List<Integer> places) {
        return new Projection(this, places);
    }

    /** Whether a log's value that is of the column's type is the column's value, so that a decoder may set it {@linkplain #IN_BATCH at once}. */
    public boolean takesAsItIs(int column) {
        return logFields.get(column).format() == LogField.Format.PLAIN
                && fields.get(column).floatBelow().size() == 0;
    }

    /** The columns that were added after a log's record was published. They are null, whatever it has in their fields. */
    public BitSet addedAfter(int lane, long position) {
        long[] first = firstPositions.in(lane);
        BitSet later = new BitSet();
        for (int i = 0; i < first.length; i++) {
            if (position < first[i]) {
                later.set(i);
            }
        }
        return later;
    }

    public int size() {
        return columns.size();
    }

    /** {@linkplain #fit Fits} a log's record, and adds it to a batch. */
    public void add(int lane, long position, @Nullable Object[] values, Batch.Builder batch) {
        add(lane, position, values, batch, false);
    }

    /** @param areTyped whether a writer's schema gave the values their types */
    public void add(int lane, long position, @Nullable Object[] values, Batch.Builder batch, boolean areTyped) {
        if (changes != null) {
            changes.prepare(lane, position, values, batch);
        }
        fit(lane, position, values, areTyped);
        for (int i = 0; i < values.length; i++) {
            if (values[i] != IN_BATCH) {
                batch.column(i).set(batch.row(), values[i]);
            }
        }
        if (changes != null) {
            changes.require(lane, position, batch);
        }
        batch.endRow(source, lane, position, position);
    }

    /**
     * Turns what a store holds in each field into the value of its column, in place.
     *
     * @throws MisfitException if a value is not of its column's type, a key is null, or the row is {@linkplain RowLength too long}
     */
    public void fit(int lane, long position, @Nullable Object[] values) {
        fit(lane, position, values, false);
    }

    private void fit(int lane, long position, @Nullable Object[] values, boolean areTyped) {
        if (values.length != size()) {
            throw misfit(lane, position, "expected %d values; found %d".formatted(size(), values.length));
        }
        long[] first = firstPositions.in(lane);
        if (areTyped && refusesRounding) {
            refuseRounding(lane, position, values);
        }
        long length = 0;
        for (int i = 0; i < values.length; i++) {
            // A log's records may have used this key before the column was added, for something else.
            boolean mapped = kind != SourceKind.LOG || position >= first[i];
            Object stored = mapped ? values[i] : null;
            if (stored == IN_BATCH) {
                continue;
            }
            Column column = columns.get(i);
            if (stored == null && column.key()) {
                throw misfit(lane, position, "expected a value for the key '%s'; found none".formatted(column.name()));
            }
            try {
                Object plain = stored instanceof Encoded encoded ? encoded.decode(column.type()) : stored;
                if (rest != null
                        && plain != null
                        && stored instanceof Encoded
                        && logFields.get(i).format() == LogField.Format.RECORD_REST) {
                    plain = rest.restOf(plain, logFields.get(i).path(), lane, position);
                }
                if (plain != null && fields.get(i).wasFloatAt(lane, position)) {
                    values[i] = widenedFloat(plain, column.type());
                } else {
                    values[i] = plain == null ? null : Values.fitStored(plain, column.type());
                }
            } catch (NestedValues.TooLongException e) {
                throw tooLong(lane, position);
            } catch (IllegalArgumentException e) {
                String reason = "in column '%s', %s%s".formatted(column.name(), e.getMessage(), advice(stored, i));
                throw areTyped && isOfAnotherType(stored, e)
                        ? new NarrowColumnException(source, lane, position, reason)
                        : misfit(lane, position, reason);
            }
            length += RowLength.ofValue(values[i]);
        }
        if (length > RowLength.MAX_READ) {
            throw tooLong(lane, position);
        }
    }

    /** Before any value is fitted, since a misfit in another column must not hide it. */
    private void refuseRounding(int lane, long position, @Nullable Object[] values) {
        for (int i = 0; i < values.length; i++) {
            Optional<Number> rounded = Floats.firstRounded(values[i], types.get(i));
            if (rounded.isPresent()) {
                throw new RoundedException(
                        source, lane, position, columns.get(i).name(), rounded.get());
            }
        }
    }

    /**
     * Empties the columns that were added after a record was written. A mark does that only for what had been published by
     * then. A field whose name was chosen on purpose, by a remap or a first attachment, is read all the same.
     * It also empties those that had been dropped by then, and that a restore has brought back.
     */
    void hideLaterColumns(Stamp stamp, int lane, long position, @Nullable Object[] values) {
        long highest = stamp.highestColumn(stampPrefix);
        long writtenUnder = stamp.schemaId(stampPrefix);
        IntPredicate wasDropped = stamp.droppedColumns(stampPrefix);
        for (int i = 0; i < values.length; i++) {
            Field field = fields.get(i);
            Field.Choice choice = field.choice();
            // A float that an earlier release widened has only its mark to say so.
            boolean wasWidened = field.keptFrom() == null && field.wasFloatAt(lane, position);
            boolean isLater = field.column() > highest
                    ? !choice.exposed() || wasWidened
                    : !choice.exposed() && choice.since() > writtenUnder;
            if (isLater || (wasDropped.test(field.column()) && (choice.since() <= writtenUnder || wasWidened))) {
                values[i] = null;
            }
        }
    }

    /** As against a text that cannot be parsed, or a time that no column can hold. */
    private static boolean isOfAnotherType(@Nullable Object stored, Throwable why) {
        for (Throwable cause = why; cause != null; cause = cause.getCause()) {
            if (cause instanceof ClassCastException
                    || (cause instanceof ArithmeticException && !(stored instanceof Encoded))) {
                return true;
            }
        }
        return stored instanceof Number || stored instanceof ByteBuffer || stored instanceof byte[];
    }

    private String advice(@Nullable Object stored, int column) {
        ColumnType.Kind wanted = types.get(column).kind();
        String format = stored instanceof Number && LogField.isTemporal(wanted)
                ? (wanted == ColumnType.Kind.DATE ? "epoch_days" : "epoch_millis")
                : stored instanceof String text && wanted == ColumnType.Kind.DECIMAL && text.endsWith("=")
                        ? "debezium_decimal"
                        : null;
        return format == null || kind != SourceKind.LOG
                ? ""
                : ". A mapping can name the format, as in %s(%s); see docs/tables.md"
                        .formatted(format, fields.get(column).name());
    }

    /** A number that is too large for a float was never readable as a float, so it keeps all its digits. */
    private static Object widenedFloat(Object stored, ColumnType wider) {
        try {
            return ((Float) Values.fit(stored, FLOAT)).doubleValue();
        } catch (IllegalArgumentException notAFloat) {
            return Values.fit(stored, wider);
        }
    }

    public MisfitException misfit(int lane, long position, String reason) {
        return kind == SourceKind.LOG
                ? MisfitException.inLog(table, source, lane, position, reason)
                : new MisfitException(source, lane, position, reason);
    }

    RowTooLongException tooLong(int lane, long position) {
        return new RowTooLongException(
                source,
                lane,
                position,
                "expected values of at most %d characters together; found more, or too many nested ones. It takes a heap (-Xmx) of %d bytes for each"
                        .formatted(RowLength.MAX_READ, RowLength.HEAP_PER_CHARACTER));
    }
}
