package io.fedcat.workers.correct;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import io.fedcat.workers.turn.RowWriter;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Which lanes of a row store have the keys of a batch of corrections. The first search takes no claim, so that the other
 * writers need wait only for a search of the rows that have arrived since.
 */
final class KeySearch {
    /** Looking one key up in the index costs about as much as reading so many rows' keys. */
    private static final int ROWS_FOR_A_LOOK_UP = 50;

    private final List<Correction> corrections;
    private final Table table;
    private final Source source;
    private final RowStore store;
    private final Projection keyColumns;
    private final List<List<Object>> keys;

    /** By lane, the places of the corrections whose key it had. No entry is empty. */
    private final SortedMap<Integer, BitSet> found = new TreeMap<>();

    private KeySearch(List<Correction> corrections, Table table, Source source, RowStore store) {
        this.corrections = corrections;
        this.table = table;
        this.source = source;
        this.store = store;
        this.keyColumns = keyColumnsOf(table, source);
        this.keys = IntStream.range(0, corrections.size())
                .mapToObj(i -> keyOf(corrections.get(i), i + 1, table.schema()))
                .toList();
    }

    static KeySearch of(List<Correction> corrections, Table table, Source source, RowStore store) {
        KeySearch search = new KeySearch(corrections, table, source, store);
        for (int lane = 0; lane < source.lanes().count(); lane++) {
            search.record(lane, search.lookUp(LaneRange.shownBy(source, lane)));
        }
        return search;
    }

    /** This search, brought up to the table that a writer sees. It may still name a lane whose row has gone. */
    KeySearch broughtUpTo(RowWriter writer) {
        KeySearch next = new KeySearch(corrections, writer.table(), writer.source(), writer.store());
        found.forEach(next::record);
        boolean keysReadAlike = keyColumns.fields().equals(next.keyColumns.fields());
        for (int lane = 0; lane < next.source.lanes().count(); lane++) {
            LaneRange unseen = LaneRange.shownBy(next.source, lane);
            if (keysReadAlike && lane < source.lanes().count()) {
                LaneRange seen = LaneRange.shownBy(source, lane);
                // Only a salvage can bring a key to a position that was searched.
                if (unseen.revision() == seen.revision() || next.store.lastRepair(lane) <= seen.revision()) {
                    unseen = unseen.onFrom(Math.max(unseen.from(), seen.to()));
                }
            }
            next.record(
                    lane,
                    unseen.length() > (long) ROWS_FOR_A_LOOK_UP * keys.size()
                            ? next.lookUp(unseen)
                            : next.scan(unseen));
            writer.turn().noteProgress();
        }
        return next;
    }

    /** Fails if a key that was found nowhere may be that of a row which the store has lost. An index cannot show such a loss. */
    void requireMissesAreTrue() {
        BitSet anywhere = new BitSet();
        found.values().forEach(anywhere::or);
        if (anywhere.cardinality() < keys.size()) {
            for (int lane = 0; lane < source.lanes().count(); lane++) {
                store.requireHeld(LaneRange.shownBy(source, lane));
            }
        }
    }

    Table table() {
        return table;
    }

    List<Correction> corrections() {
        return corrections;
    }

    /** The lanes that had any of the keys, in order. */
    List<Integer> lanes() {
        return List.copyOf(found.keySet());
    }

    /** The lanes that had the key of the correction at this place. */
    List<Integer> lanesOf(int place) {
        return found.entrySet().stream()
                .filter(lane -> lane.getValue().get(place))
                .map(Map.Entry::getKey)
                .toList();
    }

    private void record(int lane, BitSet places) {
        if (!places.isEmpty()) {
            found.computeIfAbsent(lane, none -> new BitSet()).or(places);
        }
    }

    private BitSet lookUp(LaneRange range) {
        return IntStream.range(0, keys.size())
                .parallel()
                .filter(place -> !store.find(range, keyColumns, keys.get(place)).isEmpty())
                .collect(BitSet::new, BitSet::set, BitSet::or);
    }

    private BitSet scan(LaneRange range) {
        if (range.length() <= 0) {
            return new BitSet();
        }
        Set<List<Object>> absent =
                keys.stream().map(KeySearch::comparable).collect(Collectors.toCollection(HashSet::new));
        try (RowReader rows = store.read(range, keyColumns)) {
            for (Row row = rows.next(); row != null; row = rows.next()) {
                absent.remove(comparable(row.values()));
            }
        }
        return IntStream.range(0, keys.size())
                .filter(place -> !absent.contains(comparable(keys.get(place))))
                .collect(BitSet::new, BitSet::set, BitSet::or);
    }

    static Projection keyColumnsOf(Table table, Source source) {
        return Projection.of(
                table,
                source,
                table.schema().columns().stream().filter(Column::key).toList());
    }

    /** A database takes -0.0 for 0.0, and {@code equals} does not. Adding 0 drops that sign. */
    private static List<Object> comparable(List<?> key) {
        return key.stream()
                .<Object>map(value -> value instanceof Float || value instanceof Double
                        ? Double.valueOf(((Number) value).doubleValue() + 0.0)
                        : value)
                .toList();
    }

    private static List<Object> keyOf(Correction correction, int number, Schema schema) {
        try {
            return Edit.of(correction, schema).key();
        } catch (CatalogException e) {
            throw e.code().exception("in correction %d: %s", number, e.problem().message());
        }
    }
}
