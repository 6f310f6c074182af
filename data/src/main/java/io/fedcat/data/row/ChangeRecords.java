package io.fedcat.data.row;

import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LogField;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records of a keyed table's log, each of which replaces or deletes the row of its key. To tell which, they are decoded with more
 * columns than were asked for: the {@code op}, and whatever else a resolver needs. It is safe for any number of threads.
 */
public final class ChangeRecords {
    public static final String TO_SHOW_NULLS =
            "Give the connector value.converter.replace.null.with.default=false, or for Avro"
                    + " value.converter.ignore.default.for.nullables=true, and have it send the table again";

    /** A log without tombstones takes a record with the key and {@code "fedcat:op": "d"} for one. */
    private static final String PLAIN_OP = "fedcat:op";

    private static final String AFTER = Upsert.Format.DEBEZIUM.pathOf("");
    private static final String SOURCE = "source.";
    private static final String RECORD_KEY = "record_key()";

    /** As in {@code ["24023128","24023200"]}. The first transaction of a stream has a null there. */
    private static final Pattern LAST_COMMIT = Pattern.compile("\\[(?:\"(\\d{1,18})\"|null)");

    private static final Pattern LSN = Pattern.compile("\"?\\d{1,18}\"?");

    /** The default of {@link StatedFields#SNAPSHOT}, in JSON. */
    private static final String NO_SNAPSHOT = "\"false\"";

    /** Stands for the op of a tombstone. */
    private static final Object TOMBSTONE = new Object();

    private static final int NOWHERE = -1;

    private final Table table;
    private final Source log;
    private final boolean isDebezium;
    private final boolean isByLsn;
    private final boolean resolves;
    private final List<Column> wanted;
    private final List<Column> columns;
    private final List<Field> fields;
    private final int[] keyPlaces;

    /** The order's columns that tell a place in the source's log, and are no data of its row. */
    private final int[] positionPlaces;

    /** The wanted columns that are neither of the key nor of the order. */
    private final int[] otherPlaces;

    /** For each of the {@link #keyPlaces}, where a delete has its value. */
    private final int[] deletedKeyPlaces;

    private final int opPlace;
    private final int sequencePlace;
    private final int unusedLsnPlace;
    private final int defaultPlace;
    private final int snapshotTimePlace;
    private final int leftOutPlace;
    private final int beforePlace;
    private final int snapshotPlace;
    private final int scalarsPlace;
    private final int withoutDefaultsPlace;
    private final int[] otherKeyPlaces;
    private final int recordKeyPlace;
    private final int timestampPlace;
    private final FieldStarts starts;
    private final Projection decoded;

    ChangeRecords(Table table, Source log, List<Column> wanted, List<Field> wantedFields, boolean resolves) {
        this.table = table;
        this.log = log;
        this.isDebezium = table.schema().recordFormat() == Upsert.Format.DEBEZIUM;
        this.resolves = resolves;
        this.wanted = List.copyOf(wanted);
        this.columns = new ArrayList<>(wanted);
        this.fields = new ArrayList<>(wantedFields);
        columns.replaceAll(column -> new Column(column.id(), column.name(), column.type(), false));

        int[] orderPlaces = placesOf(table.schema().orderColumns());
        List<Column> deciding = KeyReader.columnsOf(table.schema());
        this.keyPlaces = placesOf(table.schema().keyColumns());
        this.otherPlaces = IntStream.range(0, wanted.size())
                .filter(place -> !deciding.contains(wanted.get(place))
                        && wanted.get(place).id() != 0)
                .toArray();
        this.positionPlaces = IntStream.of(orderPlaces)
                .filter(place ->
                        isDebezium && pathInEnvelope(wantedFields.get(place)).startsWith(SOURCE))
                .toArray();
        this.isByLsn = isDebezium
                && orderPlaces.length == 1
                && pathInEnvelope(fields.get(orderPlaces[0])).equals(SOURCE + "lsn");

        boolean ofEnvelopes = resolves && isDebezium;
        this.opPlace = add(ColumnType.Kind.STRING, isDebezium ? "op" : PLAIN_OP);
        this.deletedKeyPlaces =
                ofEnvelopes ? IntStream.of(keyPlaces).map(this::addFromBefore).toArray() : keyPlaces;
        this.sequencePlace = ofEnvelopes ? add(ColumnType.Kind.STRING, SOURCE + "sequence") : NOWHERE;
        this.unusedLsnPlace =
                (ofEnvelopes && !isByLsn) ? add(ColumnType.Kind.STRING, "json_text(%slsn)".formatted(SOURCE)) : NOWHERE;
        Upsert upsert = table.schema().upsert();
        boolean doubtsSnapshots = ofEnvelopes && upsert != null && upsert.nulls() != Upsert.Nulls.KEPT;
        this.defaultPlace = doubtsSnapshots ? add(ColumnType.Kind.STRING, "fedcat:default") : NOWHERE;
        this.snapshotTimePlace = doubtsSnapshots ? add(ColumnType.Kind.STRING, "fedcat:snapshot-time") : NOWHERE;
        this.leftOutPlace = ofEnvelopes ? add(ColumnType.Kind.BINARY, "fedcat:left-out") : NOWHERE;
        this.beforePlace = ofEnvelopes ? addSignOfBefore(keyPlaces[0], deletedKeyPlaces[0]) : NOWHERE;
        this.snapshotPlace =
                ofEnvelopes ? add(ColumnType.Kind.STRING, "json_text(%s)".formatted(StatedFields.SNAPSHOT)) : NOWHERE;
        this.scalarsPlace = ofEnvelopes ? add(ColumnType.Kind.BINARY, "fedcat:scalars") : NOWHERE;
        this.withoutDefaultsPlace = ofEnvelopes ? add(ColumnType.Kind.BINARY, "fedcat:without-defaults") : NOWHERE;
        this.otherKeyPlaces = resolves && isByLsn
                ? Stream.of(RowImages.OLD_KEY_FIELD, RowImages.NEW_KEY_FIELD)
                        .mapToInt(header -> add(ColumnType.Kind.BINARY, header))
                        .toArray()
                : new int[0];
        this.recordKeyPlace = resolves && !isDebezium && hasOneKeyInTheValue() && takesAnyText(wanted.get(keyPlaces[0]))
                ? add(ColumnType.Kind.BINARY, RECORD_KEY)
                : NOWHERE;
        this.timestampPlace =
                resolves && log.lanes().count() > 1 ? add(ColumnType.Kind.LONG, "record_timestamp()") : NOWHERE;
        this.starts = new FieldStarts(
                isDebezium ? wantedFields : List.of(),
                path -> add(ColumnType.Kind.STRING, "json_text(%s)".formatted(path)));
        this.decoded = new Projection(table, log, columns, fields, this, isDebezium);
    }

    /** All records with all columns, as a resolver needs them. */
    public static ChangeRecords of(Table table, Source log) {
        return new ChangeRecords(table, log, table.schema().columns(), log.mapping(), true);
    }

    /** Likewise, with only the key and the order. */
    public static ChangeRecords ofKeys(Table table, Source log) {
        List<Column> deciding = KeyReader.columnsOf(table.schema());
        return new ChangeRecords(
                table, log, deciding, Projection.of(table, log, deciding).fields(), true);
    }

    /** Reads the bytes of each record's own key, of tombstones too, as its first column. */
    public static Projection ofRecordKeys(Table table, Source log) {
        List<Column> columns = new ArrayList<>(table.schema().keyColumns());
        List<Field> fields = new ArrayList<>(Projection.of(table, log, columns).fields());
        columns.add(0, new Column(0, RECORD_KEY, ColumnType.of(ColumnType.Kind.BINARY), false));
        fields.add(0, new Field(0, RECORD_KEY, 0, true));
        return new ChangeRecords(table, log, columns, fields, true).decoded().asking(Undecodable.PASS_OVER_MISFITS);
    }

    /** What to read the log with. The wanted columns come first. */
    public Projection decoded() {
        return decoded;
    }

    public ChangeOp op(Batch records, int row) {
        return opAt(records.column(opPlace), row);
    }

    /** Whether the order is PostgreSQL's {@code source.lsn}, and nothing else. */
    public boolean isByLsn() {
        return isByLsn;
    }

    /** Whether a column is a field of the source's row, and neither of the key nor of the order. */
    public boolean isOfTheRow(int place) {
        return Arrays.binarySearch(otherPlaces, place) >= 0
                && pathInEnvelope(fields.get(place)).startsWith(AFTER);
    }

    /** Whether each column but those of the key and the order is a field of the source's row. */
    public boolean readsOnlyTheRow() {
        return IntStream.of(otherPlaces).allMatch(this::isOfTheRow);
    }

    /** A place in PostgreSQL's log that the record's transaction committed after. No two transactions have the same. */
    public Order committedAfter(Batch records, int row) {
        if (sequencePlace == NOWHERE) {
            return Order.NONE;
        }
        Matcher sequence =
                LAST_COMMIT.matcher(String.valueOf(records.column(sequencePlace).get(row)));
        return sequence.lookingAt()
                ? Order.of(Long.parseLong(Objects.requireNonNullElse(sequence.group(1), "0")))
                : Order.NONE;
    }

    /** Whether it is a record of PostgreSQL's, and the table is not {@linkplain #isByLsn ordered by its place there}. */
    public boolean hasUnusedLsn(Batch records, int row) {
        return unusedLsnPlace != NOWHERE
                && records.column(unusedLsnPlace).get(row) instanceof String lsn
                && LSN.matcher(lsn).matches();
    }

    /** The columns for which Debezium sent a placeholder. They are null in the batch. */
    public BitSet leftOut(Batch records, int row) {
        return bitsAt(leftOutPlace, records, row);
    }

    /** The columns that are no arrays in the source, as far as the record has a schema to say so. */
    public BitSet scalars(Batch records, int row) {
        return bitsAt(scalarsPlace, records, row);
    }

    /** Likewise, those that have no default there. */
    public BitSet withoutDefaults(Batch records, int row) {
        return bitsAt(withoutDefaultsPlace, records, row);
    }

    /** Whether a header says that it is half of a change of key. */
    public boolean changesAKey(Batch records, int row) {
        return IntStream.of(otherKeyPlaces)
                .anyMatch(place -> !records.column(place).isNull(row));
    }

    public boolean hasBefore(Batch records, int row) {
        return beforePlace != NOWHERE && !records.column(beforePlace).isNull(row);
    }

    /** Whether a decoder must pass on what a record's schema says, to {@link #heed}. */
    public boolean heedsSchemas() {
        return scalarsPlace != NOWHERE;
    }

    public StatedFields statedBy(StatedFields.Written schema) {
        return new StatedFields(
                IntStream.of(otherPlaces)
                        .filter(this::isOfTheRow)
                        .boxed()
                        .collect(Collectors.toMap(place -> place, place -> pathInEnvelope(fields.get(place)))),
                schema);
    }

    /**
     * It must come before the record's values are added to the batch.
     *
     * @param whole decodes the record once more. It is seldom asked for.
     * @throws io.fedcat.data.error.MisfitException if one of its values may stand for a null
     */
    public void heed(
            StatedFields stated,
            int lane,
            long position,
            @Nullable Object[] values,
            Supplier<StatedFields.Sent> whole) {
        values[scalarsPlace] = stated.scalars();
        values[withoutDefaultsPlace] = stated.withoutDefaults();
        Object snapshot = values[snapshotPlace] instanceof Encoded json ? json.value() : values[snapshotPlace];
        if (!stated.hasDefaults()) {
            values[snapshotPlace] = null;
        } else if (NO_SNAPSHOT.equals(snapshot)) {
            stated.perhapsNull(whole.get()).findFirst().ifPresent(place -> {
                throw decoded.misfit(
                        lane,
                        position,
                        "expected to tell whether '%s' is null or has its default; found that the converter writes the default for both. %s"
                                .formatted(wanted.get(place).name(), TO_SHOW_NULLS));
            });
        } else if (snapshot != null && defaultPlace != NOWHERE) {
            StatedFields.Sent record = whole.get();
            boolean keptANull = stated.keptANull(record);
            String column = keptANull
                    ? null
                    : stated.perhapsNull(record)
                            .mapToObj(place -> wanted.get(place).name())
                            .findFirst()
                            .orElse(null);
            values[defaultPlace] = column;
            values[snapshotTimePlace] =
                    (keptANull || column != null) ? String.valueOf(record.valueAt(SOURCE + "ts_ms")) : null;
        }
    }

    /** For a snapshot's row that shows no null, a column in which it has its schema's default. */
    public @Nullable String columnWithItsDefault(Batch records, int row) {
        return defaultPlace == NOWHERE
                ? null
                : (String) records.column(defaultPlace).get(row);
    }

    /** What tells its snapshot from others, for such a row and for one with a null in a column that has a default. */
    public @Nullable String snapshotOf(Batch records, int row) {
        return snapshotTimePlace == NOWHERE
                ? null
                : (String) records.column(snapshotTimePlace).get(row);
    }

    /** Whether a streamed change shows that its converter writes defaults for nulls, and has no schema to say which columns have one. */
    public boolean hidesUnknownNulls(Batch records, int row) {
        return heedsSchemas()
                && records.column(scalarsPlace).isNull(row)
                && NO_SNAPSHOT.equals(records.column(snapshotPlace).get(row))
                && IntStream.of(otherPlaces).anyMatch(this::isOfTheRow);
    }

    /** Whether a streamed change shows that its converter writes defaults for nulls, and that one of the table's columns has one. */
    public boolean hidesNulls(Batch records, int row) {
        return heedsSchemas()
                && !records.column(snapshotPlace).isNull(row)
                && !records.column(scalarsPlace).isNull(row)
                && NO_SNAPSHOT.equals(records.column(snapshotPlace).get(row));
    }

    /** Whether it is a change of PostgreSQL's that came without its earlier row, and so without the long values that it kept. */
    public boolean mayLackValues(Batch records, int row) {
        return beforePlace != NOWHERE
                && records.column(beforePlace).isNull(row)
                && !records.column(sequencePlace).isNull(row)
                && op(records, row) != ChangeOp.READ;
    }

    /** The record's timestamp, or -1 if it has none or the log has one lane. */
    public long sentAtMs(Batch records, int row) {
        return timestampPlace == NOWHERE || records.column(timestampPlace).isNull(row)
                ? -1
                : ((NumberColumn) records.column(timestampPlace)).bits(row);
    }

    /** For a tombstone whose key is JSON, and could also be the key column's text: the key that it has as that text. */
    public @Nullable Key literalKey(Batch records, int row, KeyReader keys) {
        if (recordKeyPlace == NOWHERE || records.column(recordKeyPlace).isNull(row)) {
            return null;
        }
        List<BatchColumn> literal = new ArrayList<>(records.columns());
        literal.set(keyPlaces[0], records.column(recordKeyPlace));
        return keys.key(records.withColumns(literal), row);
    }

    /** Whether a row's key column begins as JSON does, while its record's key is other bytes. */
    public boolean wrapsAKeyLikeJson(Batch records, int row) {
        return recordKeyPlace != NOWHERE
                && records.column(keyPlaces[0]) instanceof BytesColumn key
                && key.length(row) > 0
                && beginsLikeJson(key.data()[key.offset(row)])
                && !records.column(recordKeyPlace).isNull(row)
                && !Arrays.equals(key.copyOf(row), ((BytesColumn) records.column(recordKeyPlace)).copyOf(row));
    }

    public static boolean beginsLikeJson(byte first) {
        return first == '{' || first == '"';
    }

    /**
     * The same records with only the wanted columns, in which a delete has its key. A snapshot's record has no place in the source's log
     * there, since a transaction that commits later may have an earlier one.
     */
    public Batch normalized(Batch records) {
        List<BatchColumn> own = new ArrayList<>(records.columns().subList(0, wanted.size()));
        for (int i = 0; i < keyPlaces.length; i++) {
            if (deletedKeyPlaces[i] != keyPlaces[i]) {
                own.set(
                        keyPlaces[i],
                        replaced(records, keyPlaces[i], ChangeOp.DELETE, records.column(deletedKeyPlaces[i])));
            }
        }
        for (int place : positionPlaces) {
            own.set(place, replaced(records, place, ChangeOp.READ, null));
        }
        return records.withColumns(own);
    }

    /** What any reader of the log gets of these records. */
    public Batch rowsOf(Batch records) {
        return normalized(records).filter(row -> op(records, row).givesRow());
    }

    /** Debezium's follow a delete, which has an order. A tombstone has none, so a repeated one would delete a newer row. */
    public boolean wantsTombstones() {
        return resolves && !isDebezium;
    }

    /** If so, no mapping says how a record's key is written. */
    public boolean hasOneKeyInTheValue() {
        return keyPlaces.length == 1
                && LogField.parse(fields.get(keyPlaces[0]).name()).part() == LogField.Part.VALUE;
    }

    /** Of its first key column. */
    public boolean hasBinaryKey() {
        return wanted.get(keyPlaces[0]).type().kind() == ColumnType.Kind.BINARY;
    }

    /** As {@link #decoded}, for a tombstone whose key is the value of the only key column. */
    public Projection ofBareTombstones() {
        return ofTombstones(
                place -> keyPlaces.length == 1 ? "" : wanted.get(place).name());
    }

    /** Likewise, for each way in which a key's fields may be named: as the paths' last parts, as the columns, or as the paths. */
    public List<Projection> ofTombstonesWithFields() {
        IntFunction<String> path = place -> decoded.logFields().get(place).path();
        return Stream.<IntFunction<String>>of(
                        place -> path.apply(place).substring(path.apply(place).lastIndexOf('.') + 1),
                        place -> wanted.get(place).name(),
                        path)
                .filter(naming ->
                        IntStream.of(keyPlaces).mapToObj(naming).distinct().count() == keyPlaces.length)
                .map(this::ofTombstones)
                .toList();
    }

    /**
     * Makes the values of a tombstone those of a delete.
     *
     * @param json its key, if that was read as JSON
     */
    public void markDeleted(@Nullable Object[] values, byte @Nullable [] json) {
        values[opPlace] = TOMBSTONE;
        if (recordKeyPlace != NOWHERE) {
            values[recordKeyPlace] = json;
        }
    }

    /** Whether {@link #literalKey} can give one. */
    public boolean mayHaveLiteralKeys() {
        return recordKeyPlace != NOWHERE;
    }

    /** Before a record's values are fitted, empties those that are no data: all that a delete does not need, a former column's, and placeholders. */
    void prepare(int lane, long position, @Nullable Object[] values, Batch.Builder batch) {
        boolean isTombstone = values[opPlace] == TOMBSTONE;
        if (isTombstone) {
            values[opPlace] = "d";
        }
        ChangeOp op = values[opPlace] == Projection.IN_BATCH
                ? opAt(batch.column(opPlace), batch.row())
                : opNamed(values[opPlace]);
        if (!op.givesRow()) {
            for (int place : otherPlaces) {
                values[place] = null;
            }
            if (recordKeyPlace != NOWHERE && !isTombstone) {
                values[recordKeyPlace] = null;
            }
        }
        if (isDebezium) {
            // An ingest's record has no op, and no place in the source. Its stamp says which columns it knew.
            if (op != ChangeOp.PUT) {
                starts.hideFormerValues(decoded, lane, position, values);
            }
            BitSet leftOut = op == ChangeOp.READ ? new BitSet() : emptyPlaceholders(values, batch);
            if (leftOutPlace != NOWHERE) {
                values[leftOutPlace] = leftOut.isEmpty() ? null : leftOut.toByteArray();
            }
        }
    }

    /** Checks the record that has just been set in a batch. */
    void require(int lane, long position, Batch.Builder batch) {
        int row = batch.row();
        ChangeOp op = opAt(batch.column(opPlace), row);
        if (op == ChangeOp.UNKNOWN) {
            throw decoded.misfit(
                    lane,
                    position,
                    "expected the op c, r, u or d; found '%.20s'"
                            .formatted(batch.column(opPlace).get(row)));
        }
        int[] places = op == ChangeOp.DELETE ? deletedKeyPlaces : keyPlaces;
        for (int i = 0; i < places.length && (op.givesRow() || (op == ChangeOp.DELETE && resolves)); i++) {
            if (batch.column(places[i]).isNull(row)) {
                throw decoded.misfit(
                        lane,
                        position,
                        "expected a value for the key '%s'%s; found none"
                                .formatted(
                                        wanted.get(keyPlaces[i]).name(),
                                        op == ChangeOp.DELETE && !isDebezium
                                                ? " in the key of a tombstone"
                                                : " at " + fields.get(places[i]).name()));
            }
        }
    }

    private static BitSet bitsAt(int place, Batch records, int row) {
        return place != NOWHERE && records.column(place).get(row) instanceof ByteBuffer bits
                ? BitSet.valueOf(bits)
                : new BitSet();
    }

    private BitSet emptyPlaceholders(@Nullable Object[] values, Batch.Builder batch) {
        BitSet emptied = new BitSet();
        for (int place : otherPlaces) {
            if (values[place] == Projection.IN_BATCH
                    ? Placeholders.isOne(batch.column(place), batch.row())
                    : Placeholders.isOne(values[place])) {
                values[place] = null;
                emptied.set(place);
            }
        }
        return emptied;
    }

    private Projection ofTombstones(IntFunction<String> naming) {
        List<Field> inKey = new ArrayList<>(fields);
        for (int place : keyPlaces) {
            if (decoded.logFields().get(place).part() == LogField.Part.VALUE) {
                inKey.set(place, movedTo("record_key(%s)".formatted(naming.apply(place)), fields.get(place)));
            }
        }
        return new Projection(table, log, columns, inKey, this, true);
    }

    private ChangeOp opAt(BatchColumn column, int row) {
        BytesColumn ops = (BytesColumn) column;
        return ops.isNull(row) ? ChangeOp.PUT : opOf(ops.length(row) == 1 ? ops.data()[ops.offset(row)] : 0);
    }

    private ChangeOp opNamed(@Nullable Object name) {
        return name == null
                ? ChangeOp.PUT
                : opOf(name instanceof String text && text.length() == 1 ? text.charAt(0) : 0);
    }

    private ChangeOp opOf(int letter) {
        ChangeOp op = ChangeOp.ofLetter(letter);
        return isDebezium || op == ChangeOp.DELETE ? op : ChangeOp.UNKNOWN;
    }

    /** A column in which the records of one op have another's values, or nulls. */
    private BatchColumn replaced(Batch records, int place, ChangeOp op, @Nullable BatchColumn other) {
        BatchColumn own = records.column(place);
        if (IntStream.range(0, records.size()).noneMatch(row -> op(records, row) == op)) {
            return own;
        }
        BatchColumn mixed = BatchColumn.of(own.type(), records.size());
        for (int row = 0; row < records.size(); row++) {
            BatchColumn from = op(records, row) == op ? other : own;
            if (from == null) {
                mixed.setNull(row);
            } else {
                mixed.copy(row, from, row);
            }
        }
        return mixed;
    }

    private int[] placesOf(List<Column> some) {
        return some.stream()
                .mapToInt(wanted::indexOf)
                .filter(place -> place >= 0)
                .toArray();
    }

    /** Has one more column decoded, and gives its place. */
    private int add(ColumnType.Kind kind, String field) {
        columns.add(new Column(0, field, ColumnType.of(kind), false));
        fields.add(new Field(0, field, 0, true));
        return columns.size() - 1;
    }

    /** Gives the place at which a delete has a key column. */
    private int addFromBefore(int keyPlace) {
        Field field = fields.get(keyPlace);
        String path = pathInEnvelope(field);
        if (!path.startsWith(AFTER)) {
            return keyPlace;
        }
        columns.add(columns.get(keyPlace));
        fields.add(movedTo("before." + path.substring(AFTER.length()), field));
        return columns.size() - 1;
    }

    /** Gives the place of a column that is null only if {@code before} is. */
    private int addSignOfBefore(int keyPlace, int deletedKeyPlace) {
        return deletedKeyPlace != keyPlace
                ? deletedKeyPlace
                : add(
                        ColumnType.Kind.STRING,
                        "json_text(before.%s)"
                                .formatted(LogField.parse(fields.get(keyPlace).name())
                                        .path()));
    }

    private static boolean takesAnyText(Column key) {
        return key.type().kind() == ColumnType.Kind.STRING || key.type().kind() == ColumnType.Kind.BINARY;
    }

    static String pathInEnvelope(Field field) {
        LogField place = LogField.parse(field.name());
        return place.part() == LogField.Part.VALUE ? ConnectSchemas.withinPayload(place.path()) : "";
    }

    /** A field of the same format at another place. */
    static Field movedTo(String place, Field field) {
        LogField.Format format = LogField.parse(field.name()).format();
        String name = format == LogField.Format.PLAIN
                ? place
                : "%s(%s)".formatted(format.name().toLowerCase(Locale.ROOT), place);
        return new Field(field.column(), name, field.since(), true);
    }
}
