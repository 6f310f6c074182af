package io.fedcat.workers.keyed;

import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.change.UpsertSpec;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.key.GraveFiles;
import io.fedcat.stores.key.Graves;
import io.fedcat.stores.key.Key;
import io.fedcat.stores.key.KeyReader;
import io.fedcat.stores.key.Order;
import io.fedcat.stores.key.Version;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.Origin;
import io.fedcat.workers.edit.RowChanges;
import io.fedcat.workers.edit.StagedEdit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A plain table shows the rows that its {@linkplain PlainDeletes noted deletes} will take, and replays of those that it remembers. So a statement that writes one of their keys
 * notes which row it updates, or that it inserts one. An update then keeps no deleted key, and an insert outlasts the delete.
 */
final class PlainStatements {
    private record Written(Key key, Version row, @Nullable Origin replaced) {}

    private PlainStatements() {}

    /** Call it under the edit claim, under which deletes are noted too. */
    static Graves notesOf(Stores stores, RowChanges changes, StagedEdit staged) {
        Graves notes = Graves.of(staged.table().schema());
        GraveFiles files = GraveFiles.of(stores, staged.table());
        Schema ordered = inTheOrderOfItsGraves(changes.read(), files);
        List<Written> written = ofDeletedKeys(ordered, files, changes, staged);
        DeadSet.Builder replaced = new DeadSet.Builder();
        written.stream().flatMap(row -> Stream.ofNullable(row.replaced)).forEach(replaced::add);
        Map<Origin, Map.Entry<Key, Order>> former = new ConcurrentHashMap<>();
        List<Column> deciding = KeyReader.columnsOf(ordered);
        new LiveRows(stores, TableScan.of(changes.read()).select(deciding)).forThose(replaced.build(), batch -> {
            KeyReader keys = new KeyReader(ordered, deciding);
            IntStream.range(0, batch.size())
                    .forEach(row ->
                            former.put(batch.origin(row), Map.entry(keys.key(batch, row), keys.order(batch, row))));
        });
        for (Written each : written) {
            Map.Entry<Key, Order> old = each.replaced == null ? null : former.get(each.replaced);
            if (old != null && old.getKey().equals(each.key)) {
                boolean keepsItsOrder =
                        !ordered.orderColumns().isEmpty() && old.getValue().tiesWith(each.row.order());
                DeleteNotes.addWritten(notes, each.key, each.row.origin(), each.replaced, keepsItsOrder);
            } else if (each.replaced != null || changes.killed().isEmpty()) {
                DeleteNotes.addWritten(notes, each.key, each.row.origin(), null, false);
            }
        }
        return notes;
    }

    /** It is the plain schema if the table remembers no deletes, or no longer has their order's columns. */
    private static Schema inTheOrderOfItsGraves(Table plain, GraveFiles files) {
        List<Integer> ids = plain.schema().columns().stream().map(Column::id).toList();
        return files.table().edits().ofGraves().stream()
                .flatMap(file -> files.store().orderOfGraves(file).stream())
                .filter(order -> !order.isEmpty() && ids.containsAll(order))
                .findFirst()
                .map(order ->
                        Rekeying.with(plain, new Upsert(order, Upsert.Format.PLAIN, UpsertSpec.USUALLY_REMEMBERED)))
                .orElse(plain)
                .schema();
    }

    private static List<Written> ofDeletedKeys(
            Schema ordered, GraveFiles files, RowChanges changes, StagedEdit staged) {
        KeyReader keys = new KeyReader(ordered, ordered.columns());
        List<Written> written = new ArrayList<>();
        for (Batch batch : changes.added()) {
            for (int row = 0; row < batch.size(); row++) {
                int number = written.size();
                written.add(new Written(
                        keys.key(batch, row),
                        new Version(staged.originOf(number), keys.order(batch, row)),
                        changes.replaced().of(number)));
            }
        }
        Set<Key> undeleted = written.stream().map(Written::key).collect(Collectors.toCollection(HashSet::new));
        try {
            for (DeadFile file : staged.table().edits().ofGraves()) {
                files.store()
                        .orderOfGraves(file)
                        .ifPresent(order ->
                                files.store().readGraves(file, order.size(), (key, grave) -> undeleted.remove(key)));
            }
        } catch (MissingDataException keyingReportsIt) {
            return List.of();
        }
        written.removeIf(row -> undeleted.contains(row.key));
        return written;
    }
}
