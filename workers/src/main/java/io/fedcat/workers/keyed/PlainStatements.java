package io.fedcat.workers.keyed;

import io.fedcat.model.schema.Schema;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.key.Graves;
import io.fedcat.stores.key.Key;
import io.fedcat.stores.key.KeyReader;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A plain table shows the rows that its {@linkplain PlainDeletes noted deletes} will take. So a statement that writes one of their keys
 * notes which row it updates, or that it inserts one. An update then keeps no deleted key, and an insert outlasts the delete.
 */
final class PlainStatements {
    private record Written(Key key, Origin row, @Nullable Origin replaced) {}

    private PlainStatements() {}

    /** Call it under the edit claim, under which deletes are noted too. */
    static Graves notesOf(Stores stores, RowChanges changes, StagedEdit staged) {
        Graves notes = Graves.of(staged.table().schema());
        List<Written> written = ofDeletedKeys(stores, changes, staged);
        DeadSet.Builder replaced = new DeadSet.Builder();
        written.stream().flatMap(row -> Stream.ofNullable(row.replaced)).forEach(replaced::add);
        Map<Origin, Key> formerKeys = new ConcurrentHashMap<>();
        LiveRows live = LiveRows.keysOf(stores, changes.read());
        live.forThose(replaced.build(), live.eachKey((key, row) -> formerKeys.put(row.origin(), key)));
        for (Written row : written) {
            if (row.replaced != null || changes.killed().isEmpty()) {
                boolean keepsItsKey = row.replaced != null && row.key.equals(formerKeys.get(row.replaced));
                DeleteNotes.addWritten(notes, row.key, row.row, keepsItsKey ? row.replaced : null);
            }
        }
        return notes;
    }

    private static List<Written> ofDeletedKeys(Stores stores, RowChanges changes, StagedEdit staged) {
        Schema schema = changes.read().schema();
        KeyReader keys = new KeyReader(schema, schema.columns());
        List<Written> written = new ArrayList<>();
        for (Batch batch : changes.added()) {
            for (int row = 0; row < batch.size(); row++) {
                int number = written.size();
                written.add(new Written(
                        keys.key(batch, row),
                        staged.originOf(number),
                        changes.replaced().get(number)));
            }
        }
        Set<Key> undeleted = written.stream().map(Written::key).collect(Collectors.toCollection(HashSet::new));
        try {
            DeleteNotes.forEach(stores, staged.table(), (key, note) -> undeleted.remove(key));
        } catch (MissingDataException keyingReportsIt) {
            return List.of();
        }
        written.removeIf(row -> undeleted.contains(row.key));
        return written;
    }
}
