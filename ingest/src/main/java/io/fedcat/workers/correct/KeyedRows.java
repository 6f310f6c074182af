package io.fedcat.workers.correct;

import io.fedcat.stores.Stores;
import io.fedcat.workers.edit.KilledRows;
import io.fedcat.workers.edit.RowChanges;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a batch of corrections does to the rows with their keys, in all of a table's own stores.
 *
 * @param missed the places of the corrections that find no row
 */
record KeyedRows(RowChanges changes, BitSet missed) {
    static KeyedRows of(Stores stores, KeyScan scan, long version, List<KeyScan.Hits> hits) {
        Keys keys = scan.keys();
        RowChanges.Builder changes = new RowChanges.Builder(scan.table(), version);
        BitSet missed = keys.allPlaces();
        List<Integer> keyPlaces = keys.columns().stream()
                .map(scan.table().schema().columns()::indexOf)
                .toList();
        hits.forEach(some -> scan.forEachRow(some, row -> {
            List<@Nullable Object> values = new ArrayList<>(row.values());
            boolean deleted = false;
            for (int place : keys.placesOf(keyPlaces.stream().map(values::get).toList())) {
                if (!deleted) {
                    missed.clear(place);
                    keys.edits().get(place).set().forEach(values::set);
                    deleted = keys.edits().get(place).delete();
                }
            }
            changes.kill(row.origin());
            if (!deleted) {
                changes.addInPlaceOf(row.origin(), values);
            }
        }));
        RowChanges all = changes.build();
        KilledRows.note(
                stores,
                all,
                source -> hits.stream()
                        .map(KeyScan.Hits::split)
                        .filter(split -> split.source().equals(source.name())));
        return new KeyedRows(all, missed);
    }
}
