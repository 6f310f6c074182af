package io.fedcat.workers.correct;

import static java.util.Objects.requireNonNull;

import io.fedcat.engines.splits.Filter;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Table;
import io.fedcat.stores.DataFile;
import io.fedcat.stores.Stores;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.BatchReader;
import io.fedcat.stores.row.Origin;
import io.fedcat.stores.row.Row;
import io.fedcat.workers.edit.RowChanges;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a batch of corrections does to the rows with their keys, in all of a table's own stores.
 *
 * @param missed the places of the corrections that find no row
 * @param elsewhere the places of those that find a row outside one given row store
 */
record KeyedRows(RowChanges changes, BitSet missed, BitSet elsewhere, boolean hasRepeatedKey) {
    /** Beyond this, only the range of the keys rules files out. */
    private static final int MAX_COMPARED_KEYS = 256;

    private record Found(String source, Row row) {}

    static KeyedRows of(
            Stores stores, Table table, long version, List<Correction> corrections, @Nullable String rowStore) {
        List<Edit> edits = corrections.stream()
                .map(correction -> Edit.of(correction, table.schema()))
                .toList();
        Map<List<Object>, List<Integer>> placesByKey = new HashMap<>();
        for (int place = 0; place < edits.size(); place++) {
            placesByKey
                    .computeIfAbsent(comparable(edits.get(place).key()), none -> new ArrayList<>())
                    .add(place);
        }
        RowChanges.Builder changes = new RowChanges.Builder(table, version);
        BitSet missed = new BitSet();
        missed.set(0, edits.size());
        BitSet elsewhere = new BitSet();
        boolean hasRepeatedKey = false;
        List<Column> keys =
                table.schema().columns().stream().filter(Column::key).toList();
        List<Integer> keyPlaces =
                keys.stream().map(table.schema().columns()::indexOf).toList();
        for (Found found : find(stores, table, keys, edits, placesByKey.keySet())) {
            List<@Nullable Object> values = new ArrayList<>(found.row.values());
            boolean deleted = false;
            for (int place : requireNonNull(placesByKey.get(
                    comparable(keyPlaces.stream().map(values::get).toList())))) {
                if (!found.source.equals(rowStore)) {
                    elsewhere.set(place);
                }
                if (!deleted) {
                    hasRepeatedKey |= !missed.get(place);
                    missed.clear(place);
                    edits.get(place).set().forEach(values::set);
                    deleted = edits.get(place).delete();
                }
            }
            changes.kill(found.row.origin());
            if (!deleted) {
                changes.add(values);
            }
        }
        return new KeyedRows(changes.build(), missed, elsewhere, hasRepeatedKey);
    }

    boolean isInRowStore() {
        return elsewhere.isEmpty();
    }

    /** It reads only the keys of a split, unless one is wanted. */
    private static List<Found> find(
            Stores stores, Table table, List<Column> keys, List<Edit> edits, Set<List<Object>> wanted) {
        TableScan all = TableScan.of(table).where(filterOf(keys, edits));
        List<Split> splits;
        try (Stream<Split> listed = all.splitsThroughCache(stores)) {
            splits = listed.filter(split -> !table.source(split.source()).showsAttachedTable())
                    .toList();
        }
        return splits.parallelStream()
                .flatMap(split -> {
                    Set<Origin> origins = new HashSet<>();
                    forEach(all.select(keys).batches(stores, split), (batch, row) -> {
                        if (wanted.contains(comparable(batch.row(row).values()))) {
                            origins.add(batch.origin(row));
                        }
                    });
                    List<Found> found = new ArrayList<>();
                    forEach(origins.isEmpty() ? BatchReader.empty() : all.batches(stores, split), (batch, row) -> {
                        if (origins.contains(batch.origin(row))) {
                            found.add(new Found(split.source(), batch.row(row)));
                        }
                    });
                    return found.stream();
                })
                .toList();
    }

    private static void forEach(BatchReader batches, ObjIntConsumer<Batch> action) {
        try (batches) {
            for (Batch batch = batches.next(); batch != null; batch = batches.next()) {
                for (int row = 0; row < batch.size(); row++) {
                    action.accept(batch, row);
                }
            }
        }
    }

    private static Filter filterOf(List<Column> keys, List<Edit> edits) {
        List<Filter> parts = new ArrayList<>();
        for (int i = 0; i < keys.size(); i++) {
            Column key = keys.get(i);
            int place = i;
            if (DataFile.Range.canRuleOut(key.type())) {
                List<Object> values = edits.stream()
                        .map(edit -> edit.key().get(place))
                        .distinct()
                        .sorted(DataFile.Range::compare)
                        .toList();
                parts.add(
                        values.size() <= MAX_COMPARED_KEYS
                                ? new Filter.Or(values.stream()
                                        .<Filter>map(value -> new Filter.Compare(key, Filter.Operator.EQUAL, value))
                                        .toList())
                                : new Filter.And(List.of(
                                        new Filter.Compare(key, Filter.Operator.AT_LEAST, values.get(0)),
                                        new Filter.Compare(
                                                key, Filter.Operator.AT_MOST, values.get(values.size() - 1)))));
            }
        }
        return new Filter.And(parts);
    }

    private static List<Object> comparable(List<?> key) {
        return KeySearch.comparable(key);
    }
}
