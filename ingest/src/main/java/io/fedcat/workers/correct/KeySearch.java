package io.fedcat.workers.correct;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.engines.splits.Split;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.EachLane;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.workers.turn.RowWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The live rows of a row store that have the keys of a batch of corrections. Each lane is asked once for all the keys. The first search
 * takes no claim, so that the other writers need wait only for a search of what has changed since.
 */
final class KeySearch {
    private final Keys keys;
    private final Table table;
    private final Source source;
    private final RowStore store;
    private final DeadSet dead;
    private final Projection keyColumns;

    /** By lane, the rows that have any of the keys, with only their keys. */
    private final List<List<Row>> found = new ArrayList<>();

    private KeySearch(Keys keys, Table table, Source source, RowStore store, DeadSet dead) {
        this.keys = keys.under(table.schema());
        this.table = table;
        this.source = source;
        this.store = store;
        this.dead = dead;
        this.keyColumns = Projection.of(table, source, this.keys.columns());
    }

    static KeySearch of(Keys keys, Stores stores, Table table, String source) {
        Source rows = table.source(source);
        KeySearch search = new KeySearch(
                keys, table, rows, stores.rows(table, rows), stores.deadRows().of(table));
        search.found.addAll(EachLane.map(search.allLanes(), search::lookUp));
        return search;
    }

    /** This search, for the table that a writer sees. */
    KeySearch broughtUpTo(RowWriter writer) {
        KeySearch next = new KeySearch(keys, writer.table(), writer.source(), writer.store(), writer.deadRows());
        boolean readsAlike = table.schema().id() == next.table.schema().id()
                && table.edits().equals(next.table.edits())
                && source.lanes().count() == next.source.lanes().count();
        next.found.addAll(writer.eachLane(
                next.allLanes(), lane -> readsAlike ? next.lookUpSince(this, lane) : next.lookUp(lane)));
        return next;
    }

    /**
     * Fails if one of these corrections, which found nothing, may name a row that the store has lost. An index cannot show such a loss. The cache can, for the rows that it has, and the others are counted.
     */
    void checkMisses(Stores stores, BitSet missed) {
        if (missed.isEmpty()) {
            return;
        }
        KeyScan scan = new KeyScan(stores, table, keys.at(missed));
        Map<Boolean, List<Split>> cached = scan.splitsOf(source::equals).stream()
                .collect(Collectors.partitioningBy(Split.OfCache.class::isInstance));
        List<LaneRange> inDoubt = Stream.concat(
                        cached.getOrDefault(false, List.of()).stream().map(split -> ((Split.OfLane) split).range()),
                        scan.in(cached.getOrDefault(true, List.of())).stream()
                                .flatMap(hits -> ((Split.OfCache) hits.split()).ranges().stream()))
                .toList();
        EachLane.map(inDoubt, range -> {
            store.requireHeld(range);
            return true;
        });
    }

    /** The places of the corrections that found no row. */
    BitSet missed() {
        BitSet missed = keys.allPlaces();
        found.forEach(rows -> rows.forEach(row -> placesOf(row).forEach(missed::clear)));
        return missed;
    }

    /** Whether a later search has seen all of the rows that this one found, since none has left the store. */
    boolean isCoveredBy(KeySearch later) {
        return allLanes().stream()
                .allMatch(lane -> rowsIn(lane).stream()
                        .allMatch(row -> lane < later.source.lanes().count()
                                && row.position()
                                        >= later.source.lanes().start().get(lane)
                                && !later.dead.contains(row.origin())));
    }

    Keys keys() {
        return keys;
    }

    Table table() {
        return table;
    }

    /** One for each correction. */
    List<Edit> edits() {
        return keys.edits();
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
        return keys.placesOf(row.values());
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
        return store.findAll(range, keyColumns, keys.distinct()).stream()
                .filter(row -> !dead.contains(row.origin()))
                .toList();
    }
}
