package io.fedcat.workers.keyed;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.UpsertSpec;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.KeyedDefinition;
import io.fedcat.model.table.LogField;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.bad.Undecodable;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.key.GraveFiles;
import io.fedcat.stores.key.Graves;
import io.fedcat.stores.key.Key;
import io.fedcat.stores.key.KeyMap;
import io.fedcat.stores.key.KeyReader;
import io.fedcat.stores.key.NotedDelete;
import io.fedcat.stores.key.Order;
import io.fedcat.stores.key.Version;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.BatchReader;
import io.fedcat.stores.row.ChangeOp;
import io.fedcat.stores.row.ChangeRecords;
import io.fedcat.stores.row.Projection;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.edit.EditTurn;
import io.fedcat.workers.edit.StagedEdit;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A table that is no longer keyed applies no delete, and its log may be trimmed before it is keyed again. So its publishers note each
 * delete among its graves. A first such file, which holds none, tells them to.
 */
public final class PlainDeletes {
    /** How a keyed table takes the records of one round that lie in different lanes. */
    private static final Comparator<Version> AS_PUBLISHED = Comparator.comparing(Version::order)
            .thenComparingInt(record -> record.origin().lane())
            .thenComparingLong(record -> record.origin().position());

    private PlainDeletes() {}

    /**
     * It must come before a plain table publishes these ranges. A note of a record that is not published counts for nothing.
     *
     * @return why the catalog refused the notes
     */
    public static Optional<Problem> note(WorkerContext context, Table table, Source log, List<LaneRange> ranges) {
        if (!areNoted(table)) {
            return Optional.empty();
        }
        Graves notes = find(context.stores().log(table, log), table, log, ranges);
        if (notes.size() == 0) {
            return Optional.empty();
        }
        try (EditTurn turn = EditTurn.await(context.withListener(event -> {}), table)) {
            StagedEdit staged = turn.begin();
            if (staged.table().schema().id() != table.schema().id()) {
                return Optional.of(new Problem(
                        ErrorCode.SCHEMA_CHANGED,
                        "expected the table as it was when its deletes were read; found it changed"));
            }
            return turn.commit(List.of(staged.of(DeadSet.NONE, Optional.empty(), 0, notes)), 0, "noted deletes");
        }
    }

    /** Writes the first file, for a table with the schema that it is to have. */
    static @Nullable String begin(Stores stores, Table plain, long token, FormatLevel level) {
        Graves none = Graves.of(plain.schema());
        DeleteNotes.addBeginning(none, plain);
        return GraveFiles.of(stores, plain).write(token, none, level);
    }

    public static boolean areNoted(Table table) {
        return !table.keyed() && !filesOf(table).isEmpty();
    }

    static List<DeadFile> filesOf(Table table) {
        return table.edits().dead().stream().filter(DeadFile::holdsNotedDeletes).toList();
    }

    /** Those that could order the table, and for which a tombstone can have a value. */
    static List<Column> columnsOfTombstones(Table table, Source log) {
        List<LogField> fields = Projection.all(table, log).logFields();
        List<Column> columns = table.schema().columns();
        return IntStream.range(0, columns.size())
                .filter(place -> KeyedDefinition.canOrder(columns.get(place))
                        && fields.get(place).part() != LogField.Part.VALUE)
                .mapToObj(columns::get)
                .toList();
    }

    private static Graves find(LogStore store, Table table, Source log, List<LaneRange> ranges) {
        Graves notes = Graves.of(table.schema());
        KeyMap lastSent = new KeyMap(1);
        DeadSet.Builder tombstones = new DeadSet.Builder();
        ChangeRecords format = ChangeRecords.ofKeys(table, log);
        KeyReader keys = new KeyReader(table.schema(), KeyReader.columnsOf(table.schema()));
        read(store, format, ranges, (records, row) -> {
            if (format.op(records, row) == ChangeOp.DELETE) {
                Key key = keys.key(records, row);
                boolean isARow = !format.isTombstone(records, row);
                notes.add(
                        key,
                        NotedDelete.of(records.origin(row), table.edits().written(), isARow)
                                .asGrave());
                lastSent.merge(key, sent(format, records, row), BinaryOperator.maxBy(AS_PUBLISHED));
                if (!isARow) {
                    tombstones.add(records.origin(row));
                }
            }
        });
        if (notes.size() > 0 && log.lanes().count() > 1) {
            DeleteNotes.addRound(notes, log, ranges);
            read(store, format, ranges.size() > 1 ? ranges : List.of(), (records, row) -> {
                Key key = keys.key(records, row);
                Version delete = format.op(records, row).givesRow() ? lastSent.get(key) : null;
                if (delete != null
                        && delete.origin().lane() != records.originLane(row)
                        && AS_PUBLISHED.compare(sent(format, records, row), delete) < 0) {
                    DeleteNotes.addEarlier(notes, key, records.origin(row), delete.origin());
                }
            });
        }
        findOrders(store, table, log, ranges, tombstones.build(), notes);
        return notes;
    }

    /** Each column is read as the only order, so that a value which does not fit it hides no other. */
    private static void findOrders(
            LogStore store, Table table, Source log, List<LaneRange> ranges, DeadSet tombstones, Graves notes) {
        List<LaneRange> withSome = ranges.stream()
                .filter(range -> tombstones.countIn(log.name(), range) > 0)
                .toList();
        for (Column column : withSome.isEmpty() ? List.<Column>of() : columnsOfTombstones(table, log)) {
            Table ordered = Rekeying.with(
                    table, new Upsert(List.of(column.id()), Upsert.Format.PLAIN, UpsertSpec.USUALLY_REMEMBERED));
            KeyReader keys = new KeyReader(ordered.schema(), KeyReader.columnsOf(ordered.schema()));
            read(store, ChangeRecords.ofKeys(ordered, log), withSome, (records, row) -> {
                if (tombstones.contains(records.origin(row))) {
                    DeleteNotes.addOrder(
                            notes, keys.key(records, row), records.origin(row), column, keys.order(records, row));
                }
            });
        }
    }

    /** With its timestamp in place of an order. */
    private static Version sent(ChangeRecords format, Batch records, int row) {
        return new Version(records.origin(row), Order.of(format.sentAtMs(records, row)));
    }

    private static void read(
            LogStore store, ChangeRecords format, List<LaneRange> ranges, ObjIntConsumer<Batch> action) {
        Projection columns = format.decoded().asking(Undecodable.PASS_OVER_MISFITS);
        ChangeRound.drain(
                BatchReader.concat(ranges, range -> store.batches(range, columns)),
                records -> IntStream.range(0, records.size()).forEach(row -> action.accept(records, row)));
    }
}
