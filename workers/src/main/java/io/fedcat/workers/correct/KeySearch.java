package io.fedcat.workers.correct;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.EachLane;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.Row;
import io.fedcat.workers.turn.RowWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The live rows of a row store that have the keys of a batch of corrections. Each lane is asked once for all the keys. The first search
 * takes no claim, so that the other writers need wait only for a search of what has changed since.
 */
final class KeySearch {
    /** So many positions of the whole store are counted before a correction is reported as missed. */
    private static final long COUNTED_FOR_A_MISS = 1_000_000;

    private final List<Correction> corrections;
    private final Table table;
    private final Source source;
    private final RowStore store;
    private final DeadSet dead;
    private final Projection keyColumns;
    private final List<Edit> edits;

    /** By {@linkplain #comparable key}, the places of its corrections, in order. */
    private final Map<List<Object>, List<Integer>> places = new HashMap<>();

    private final List<List<Object>> keys = new ArrayList<>();

    /** By lane, the rows that have any of the keys, with only their keys. */
    private final List<List<Row>> found = new ArrayList<>();

    private KeySearch(List<Correction> corrections, Table table, Source source, RowStore store, DeadSet dead) {
        this.corrections = corrections;
        this.table = table;
        this.source = source;
        this.store = store;
        this.dead = dead;
        this.keyColumns = keyColumnsOf(table, source);
        this.edits = IntStream.range(0, corrections.size())
                .mapToObj(i -> editOf(corrections.get(i), i + 1, table.schema()))
                .toList();
        for (int place = 0; place < edits.size(); place++) {
            List<Object> key = edits.get(place).key();
            List<Integer> same = places.computeIfAbsent(comparable(key), none -> new ArrayList<>());
            if (same.isEmpty()) {
                keys.add(key);
            }
            same.add(place);
        }
    }

    static KeySearch of(List<Correction> corrections, Table table, Source source, RowStore store, DeadSet dead) {
        KeySearch search = new KeySearch(corrections, table, source, store, dead);
        search.found.addAll(EachLane.map(search.allLanes(), search::lookUp));
        return search;
    }

    /** This search, for the table that a writer sees. */
    KeySearch broughtUpTo(RowWriter writer) {
        KeySearch next = new KeySearch(corrections, writer.table(), writer.source(), writer.store(), writer.deadRows());
        boolean readsAlike = table.schema().id() == next.table.schema().id()
                && table.edits().equals(next.table.edits())
                && source.lanes().count() == next.source.lanes().count();
        next.found.addAll(writer.eachLane(
                next.allLanes(), lane -> readsAlike ? next.lookUpSince(this, lane) : next.lookUp(lane)));
        return next;
    }

    /** Fails if a key that was found nowhere may be that of a row which the store has lost. An index cannot show such a loss. */
    void checkMisses() {
        BitSet anywhere = new BitSet();
        found.forEach(rows -> rows.forEach(row -> placesOf(row).forEach(anywhere::set)));
        if (anywhere.cardinality() < edits.size()) {
            EachLane.map(allLanes(), lane -> {
                store.spotCheck(LaneRange.shownBy(source, lane), COUNTED_FOR_A_MISS / found.size());
                return true;
            });
        }
    }

    Table table() {
        return table;
    }

    /** One for each correction. */
    List<Edit> edits() {
        return edits;
    }

    /** The lanes that have any of the keys, in order. */
    List<Integer> lanes() {
        return allLanes().stream().filter(lane -> !found.get(lane).isEmpty()).toList();
    }

    /** A lane's rows that have any of the keys, in order. */
    List<Row> rowsIn(int lane) {
        return found.get(lane);
    }

    /** The places of the corrections that name one of those rows, in order. */
    List<Integer> placesOf(Row row) {
        return Objects.requireNonNull(places.get(comparable(row.values())));
    }

    private List<Integer> allLanes() {
        return IntStream.range(0, source.lanes().count()).boxed().toList();
    }

    /** A row keeps its key, so only new rows, and those that were found and have changed, need another look. */
    private List<Row> lookUpSince(KeySearch earlier, int lane) {
        LaneRange now = LaneRange.shownBy(source, lane);
        LaneRange seen = LaneRange.shownBy(earlier.source, lane);
        List<Row> known = earlier.rowsIn(lane).stream()
                .filter(row -> row.position() >= now.from())
                .toList();
        if (now.revision() == seen.revision()) {
            return known;
        }
        Set<Long> changed;
        try {
            changed = Set.copyOf(store.differences(now, seen.revision()));
        } catch (MissingDataException salvagedOrCollected) {
            return lookUp(lane);
        }
        return known.stream().anyMatch(row -> changed.contains(row.position()))
                ? lookUp(lane)
                : Stream.concat(known.stream(), lookUp(now.onFrom(seen.to())).stream())
                        .toList();
    }

    private List<Row> lookUp(int lane) {
        return lookUp(LaneRange.shownBy(source, lane));
    }

    private List<Row> lookUp(LaneRange range) {
        return store.findAll(range, keyColumns, keys).stream()
                .filter(row -> !dead.contains(row.origin()))
                .toList();
    }

    private static Projection keyColumnsOf(Table table, Source source) {
        return Projection.of(
                table,
                source,
                table.schema().columns().stream().filter(Column::key).toList());
    }

    /** A database takes -0.0 for 0.0, and {@code equals} does not. Adding 0 drops that sign. */
    static List<Object> comparable(List<?> key) {
        return key.stream()
                .<Object>map(value -> value instanceof Float || value instanceof Double
                        ? Double.valueOf(((Number) value).doubleValue() + 0.0)
                        : value)
                .toList();
    }

    private static Edit editOf(Correction correction, int number, Schema schema) {
        try {
            return Edit.of(correction, schema);
        } catch (CatalogException e) {
            throw e.code().exception("in correction %d: %s", number, e.problem().message());
        }
    }
}
