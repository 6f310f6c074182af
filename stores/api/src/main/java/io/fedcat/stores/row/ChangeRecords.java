package io.fedcat.stores.row;

import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LogField;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.key.Order;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The records of a keyed table's log, each of which replaces or deletes the row of its key. To tell which, they are decoded with more
 * columns than were asked for: the {@code op}, and for a resolver the key in Debezium's {@code before}. It is safe for any number of threads.
 */
public final class ChangeRecords {
    /** A log without tombstones takes a record with the key and {@code "fedcat:op": "d"} for one. */
    private static final String PLAIN_OP = "fedcat:op";

    private static final String AFTER = Upsert.Format.DEBEZIUM.pathOf("");

    private static final String SOURCE = "source.";

    /** As in {@code ["24023128","24023200"]}. The first transaction of a stream has a null there. */
    private static final Pattern LAST_COMMIT = Pattern.compile("\\[\"(\\d{1,18})\"");

    /** What a record does. */
    public enum Op {
        PUT,
        /** A put of a key that the source did not have. */
        CREATE,
        /** A put from a snapshot. Its place in the source's log is no order, since a transaction that commits later may have an earlier one. */
        READ,
        DELETE,
        TRUNCATE,
        MESSAGE,
        UNKNOWN;

        boolean givesRow() {
            return this == PUT || this == CREATE || this == READ;
        }
    }

    private final Table table;
    private final Source log;
    private final boolean isDebezium;
    private final boolean resolves;
    private final List<Column> wanted;
    private final int[] keyPlaces;

    /** The order's columns that tell a place in the source's log, and are no data of its row. */
    private final int[] positionPlaces;

    /** Where PostgreSQL's {@code source.sequence} is decoded, or -1. */
    private final int sequencePlace;

    /** For each of the {@link #keyPlaces}, where a delete has its value. */
    private final int[] deletedKeyPlaces;

    private final Projection decoded;

    ChangeRecords(Table table, Source log, List<Column> wanted, List<Field> wantedFields, boolean resolves) {
        this.table = table;
        this.log = log;
        this.isDebezium = table.schema().recordFormat() == Upsert.Format.DEBEZIUM;
        this.resolves = resolves;
        this.wanted = List.copyOf(wanted);
        this.keyPlaces = placesOf(table.schema().keyColumns());
        int[] orderPlaces = placesOf(table.schema().orderColumns());
        this.positionPlaces = IntStream.of(orderPlaces)
                .filter(place ->
                        isDebezium && pathInEnvelope(wantedFields.get(place)).startsWith(SOURCE))
                .toArray();
        this.deletedKeyPlaces = keyPlaces.clone();
        List<Column> columns = new ArrayList<>(wanted);
        columns.replaceAll(column -> new Column(column.id(), column.name(), column.type(), false));
        List<Field> fields = new ArrayList<>(wantedFields);
        columns.add(new Column(0, "op", ColumnType.of(ColumnType.Kind.STRING), false));
        fields.add(new Field(0, isDebezium ? "op" : PLAIN_OP, 0, true));
        for (int i = 0; resolves && isDebezium && i < keyPlaces.length; i++) {
            Field field = fields.get(keyPlaces[i]);
            LogField place = LogField.parse(field.name());
            if (place.part() == LogField.Part.VALUE && place.path().startsWith(AFTER)) {
                deletedKeyPlaces[i] = columns.size();
                columns.add(columns.get(keyPlaces[i]));
                fields.add(movedTo("before." + place.path().substring(AFTER.length()), field));
            }
        }
        boolean isByLsn = orderPlaces.length == 1
                && pathInEnvelope(fields.get(orderPlaces[0])).equals(SOURCE + "lsn");
        this.sequencePlace = resolves && isDebezium && isByLsn ? columns.size() : -1;
        if (sequencePlace >= 0) {
            columns.add(new Column(0, "sequence", ColumnType.of(ColumnType.Kind.STRING), false));
            fields.add(new Field(0, SOURCE + "sequence", 0, true));
        }
        this.decoded = new Projection(table, log, columns, fields, this, isDebezium);
    }

    /** All records with all columns, as a resolver needs them. */
    public static ChangeRecords of(Table table, Source log) {
        return new ChangeRecords(table, log, table.schema().columns(), log.mapping(), true);
    }

    /** What to read the log with. The wanted columns come first. */
    public Projection decoded() {
        return decoded;
    }

    public Op op(Batch records, int row) {
        return opAt(records.column(wanted.size()), row);
    }

    /** For a table in the order of PostgreSQL's {@code source.lsn}, a place in its log that the record's transaction committed after. */
    public Order committedAfter(Batch records, int row) {
        Matcher sequence = LAST_COMMIT.matcher(
                sequencePlace < 0
                        ? ""
                        : String.valueOf(records.column(sequencePlace).get(row)));
        return sequence.lookingAt() ? Order.of(Long.parseLong(sequence.group(1))) : Order.NONE;
    }

    /** The same records with only the wanted columns, in which a delete has its key, and a snapshot's record no place in the source's log. */
    public Batch normalized(Batch records) {
        List<BatchColumn> columns = new ArrayList<>(records.columns().subList(0, wanted.size()));
        for (int i = 0; i < keyPlaces.length; i++) {
            if (deletedKeyPlaces[i] != keyPlaces[i]) {
                columns.set(
                        keyPlaces[i], replaced(records, keyPlaces[i], Op.DELETE, records.column(deletedKeyPlaces[i])));
            }
        }
        for (int place : positionPlaces) {
            columns.set(place, replaced(records, place, Op.READ, null));
        }
        return records.withColumns(columns);
    }

    /** What any reader of the log gets of these records. */
    public Batch rowsOf(Batch records) {
        return normalized(records).filter(row -> op(records, row).givesRow());
    }

    /** Debezium's follow a delete, which has an order. A tombstone has none, so a repeated one would delete a newer row. */
    public boolean wantsTombstones() {
        return resolves && !isDebezium;
    }

    /**
     * As {@link #decoded}, but the key columns that lie in the value of other records are read from the record's key.
     *
     * @param hasFields whether that has fields, named as the last part of their paths. If not, it is the value of the only key column.
     */
    public Projection ofTombstones(boolean hasFields) {
        List<Field> fields = new ArrayList<>(decoded.fields());
        for (int place : keyPlaces) {
            LogField field = decoded.logFields().get(place);
            String name = field.path().substring(field.path().lastIndexOf('.') + 1);
            if (field.part() == LogField.Part.VALUE) {
                fields.set(
                        place,
                        movedTo(
                                "record_key(%s)".formatted(hasFields || keyPlaces.length > 1 ? name : ""),
                                fields.get(place)));
            }
        }
        return new Projection(table, log, decoded.columns(), fields, this, true);
    }

    /** Makes the values of a record those of a delete. */
    public void markDeleted(@Nullable Object[] values) {
        values[wanted.size()] = "d";
    }

    /** Checks the record that has just been set in a batch. */
    void require(int lane, long position, Batch.Builder batch) {
        int row = batch.row();
        Op op = opAt(batch.column(wanted.size()), row);
        if (op == Op.UNKNOWN || (op == Op.TRUNCATE && resolves)) {
            throw decoded.misfit(
                    lane,
                    position,
                    "expected the op c, r, u or d; found '%.20s'%s"
                            .formatted(
                                    batch.column(wanted.size()).get(row),
                                    op == Op.TRUNCATE
                                            ? ", a truncation, which is not followed. Delete the earlier rows with a statement"
                                            : ""));
        }
        int[] places = op == Op.DELETE ? deletedKeyPlaces : keyPlaces;
        for (int i = 0; i < places.length && (op.givesRow() || (op == Op.DELETE && resolves)); i++) {
            if (batch.column(places[i]).isNull(row)) {
                throw decoded.misfit(
                        lane,
                        position,
                        "expected a value for the key '%s'%s; found none"
                                .formatted(
                                        wanted.get(keyPlaces[i]).name(),
                                        op == Op.DELETE && !isDebezium
                                                ? " in the key of a tombstone"
                                                : " at "
                                                        + decoded.fields()
                                                                .get(places[i])
                                                                .name()));
            }
        }
    }

    /** A record without one is a put, as an ingest's is. */
    private Op opAt(BatchColumn column, int row) {
        BytesColumn ops = (BytesColumn) column;
        if (ops.isNull(row)) {
            return Op.PUT;
        }
        Op op = switch (ops.length(row) == 1 ? ops.data()[ops.offset(row)] : 0) {
            case 'u' -> Op.PUT;
            case 'c' -> Op.CREATE;
            case 'r' -> Op.READ;
            case 'd' -> Op.DELETE;
            case 't' -> Op.TRUNCATE;
            case 'm' -> Op.MESSAGE;
            default -> Op.UNKNOWN;
        };
        return isDebezium || op == Op.DELETE ? op : Op.UNKNOWN;
    }

    /** A column in which the records of one op have another's values, or nulls. */
    private BatchColumn replaced(Batch records, int place, Op op, @Nullable BatchColumn other) {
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

    private int[] placesOf(List<Column> columns) {
        return columns.stream()
                .mapToInt(wanted::indexOf)
                .filter(place -> place >= 0)
                .toArray();
    }

    private static String pathInEnvelope(Field field) {
        LogField place = LogField.parse(field.name());
        return place.part() == LogField.Part.VALUE ? place.path().replaceFirst("^payload\\.", "") : "";
    }

    /** A field of the same format at another place. */
    private static Field movedTo(String place, Field field) {
        LogField.Format format = LogField.parse(field.name()).format();
        String name = format == LogField.Format.PLAIN
                ? place
                : "%s(%s)".formatted(format.name().toLowerCase(Locale.ROOT), place);
        return new Field(field.column(), name, field.since(), true);
    }
}
