package io.fedcat.workers.keyed;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.ChangeOp;
import io.fedcat.data.row.ChangeRecords;
import io.fedcat.data.row.Key;
import io.fedcat.data.row.KeyReader;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.Undecodable;
import io.fedcat.data.row.Version;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.key.KeyMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The deletes that a keyed table's log still holds for it. They matter for rows that were not in the table when they arrived. */
public final class LogDeletes {
    enum Reach {
        PUBLISHED,
        ALL
    }

    interface Action {
        /** @param literal see {@link ChangeRecords#literalKey} */
        void accept(Key key, Version delete, @Nullable Key literal);
    }

    private final Schema schema;

    /** Of each key, the delete with the highest order, and the last without one. */
    private final KeyMap ordered;

    private final KeyMap unordered;

    public LogDeletes(Stores stores, Table table) {
        this.schema = table.schema();
        this.ordered = new KeyMap(schema.orderColumns().size());
        this.unordered = new KeyMap(0);
        forEach(
                stores,
                table,
                Reach.ALL,
                Undecodable.PASS_OVER_MISFITS,
                (key, delete, literal) ->
                        (delete.order().isKnown() ? ordered : unordered).merge(key, delete, LogDeletes::laterOf));
    }

    /** @param row with a value, or null, for each of {@link KeyReader#columnsOf} */
    public boolean mayHaveDeleted(Row row) {
        List<Column> columns = KeyReader.columnsOf(schema);
        Batch.Builder one = Batch.Builder.of(columns.stream().map(Column::type).toList(), 1, 0);
        one.add(row);
        Batch batch = one.build();
        KeyReader keys = new KeyReader(schema, columns);
        Key key = keys.key(batch, 0);
        return Stream.of(ordered, unordered)
                .flatMap(deletes -> Stream.ofNullable(deletes.get(key)))
                .anyMatch(delete -> follows(delete, keys.version(batch, 0)).orElse(true));
    }

    /** Whether a delete came after a row. It is empty if neither their orders nor a shared lane tell. */
    private static Optional<Boolean> follows(Version delete, Version row) {
        if (delete.order().isKnown() && !delete.order().tiesWith(row.order())) {
            return Optional.of(delete.order().isAbove(row.order()));
        }
        return followsInALane(delete.origin(), row.origin());
    }

    /** It is empty unless they share a lane. A record follows itself, since a plain table may show a delete as a row. */
    static Optional<Boolean> followsInALane(Origin at, Origin row) {
        return Optional.of(row)
                .filter(origin -> origin.source().equals(at.source()) && origin.lane() == at.lane())
                .map(origin -> origin.position() <= at.position());
    }

    static void forEach(Stores stores, Table table, Reach reach, Undecodable misfits, Action action) {
        KeyReader keys = new KeyReader(table.schema(), KeyReader.columnsOf(table.schema()));
        read(stores, table, reach, misfits, (format, records) -> {
            Batch decoded = records.filter(row -> format.op(records, row) == ChangeOp.DELETE);
            Batch deletes = format.normalized(decoded);
            for (int row = 0; row < deletes.size(); row++) {
                action.accept(
                        keys.key(deletes, row), keys.version(deletes, row), format.literalKey(decoded, row, keys));
            }
        });
    }

    /** Whether the log still holds every record that the table has published. */
    static boolean areAllHeld(Stores stores, Table table) {
        return table.sources().stream()
                .filter(log -> log.kind() == SourceKind.LOG)
                .allMatch(log -> {
                    LaneVector end = log.lanes().end();
                    long published =
                            IntStream.range(0, end.size()).mapToLong(end::get).sum();
                    return published == 0
                            || published
                                    == heldOf(stores.log(table, log), log.lanes(), Reach.PUBLISHED).stream()
                                            .mapToLong(LaneRange::length)
                                            .sum();
                });
    }

    /** For those of some published records that have one, and that the log still holds. */
    static Map<Origin, Long> timestampsOf(Stores stores, Table table, Set<Origin> wanted) {
        Map<Origin, Long> found = new HashMap<>();
        if (!wanted.isEmpty()) {
            read(
                    stores,
                    table,
                    Reach.PUBLISHED,
                    Undecodable.PASS_OVER_MISFITS,
                    (format, records) -> IntStream.range(0, records.size())
                            .filter(row -> wanted.contains(records.origin(row)) && format.sentAtMs(records, row) >= 0)
                            .forEach(row -> found.put(records.origin(row), format.sentAtMs(records, row))));
        }
        return found;
    }

    private static void read(
            Stores stores, Table table, Reach reach, Undecodable misfits, BiConsumer<ChangeRecords, Batch> action) {
        for (Source log : table.sources()) {
            if (log.kind() != SourceKind.LOG
                    || log.lanes().end().equals(LaneVector.zeros(log.lanes().count()))) {
                continue;
            }
            LogStore store = stores.log(table, log);
            ChangeRecords format = ChangeRecords.ofKeys(table, log);
            for (LaneRange range : heldOf(store, log.lanes(), reach)) {
                ChangeRound.drain(
                        store.batches(range, format.decoded().asking(misfits)),
                        records -> action.accept(format, records));
            }
        }
    }

    private static List<LaneRange> heldOf(LogStore store, LaneBounds shown, Reach reach) {
        LaneVector held = store.heldFrom(shown.count()).orElse(shown.start());
        LaneVector kept = store.keptFrom(shown.count(), true);
        LaneVector first = store.firstPositions(shown.count());
        LaneVector end = reach == Reach.ALL ? store.ends(shown.count()) : shown.end();
        return IntStream.range(0, shown.count())
                .mapToObj(lane -> LaneRange.of(
                        lane, Math.max(first.get(lane), Math.min(held.get(lane), kept.get(lane))), end.get(lane)))
                .filter(range -> range.length() > 0)
                .toList();
    }

    /** Of two that may have come in either order, it gives one whose lane is unknown. */
    private static Version laterOf(Version earlier, Version next) {
        return follows(next, earlier).map(isLater -> isLater ? next : earlier).orElse(Version.deleted(next.order()));
    }
}
