package io.fedcat.workers.edit;

import io.fedcat.model.change.Edit;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.BatchReader;
import io.fedcat.stores.row.Origin;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/** Writes the files of an {@link Edit}. Nothing shows them until it has been saved. */
public final class StagedEdit {
    private StagedEdit() {}

    /**
     * @param table as read under the edit claim
     * @param killed none of which is dead in the table
     * @param added with all of the table's columns. Their origins are replaced.
     * @param readAt see {@link Edit#readAt}
     */
    public static Edit of(Stores stores, Table table, long token, DeadSet killed, List<Batch> added, long readAt) {
        Source home = table.editStore().orElseThrow();
        FileStore store = stores.files(table, home);
        // An empty mount point would take the files, and every query would then fail.
        stores.requireMarker(table, home);
        store.requireSameStore(home.files());
        Edits edits = table.edits();
        List<DeadFile> absorbed = absorbedBy(killed.size(), edits.dead());
        DeadFile dead = killed.isEmpty()
                ? null
                : store.deadFiles().write(token, killed.plus(stores.deadRows().of(table, absorbed)));
        Optional<Manifest> manifest = added.isEmpty()
                ? Optional.empty()
                : store.write(token, Projection.all(table, home), numbered(added, edits.written()));
        return new Edit(
                table.name(),
                home.name(),
                token,
                table.schema().id(),
                edits.count(),
                readAt,
                absorbed.stream().map(DeadFile::path).toList(),
                dead,
                manifest.map(Manifest::path).orElse(null),
                manifest.map(Manifest::rows).orElse(0L),
                false,
                null);
    }

    private static List<DeadFile> absorbedBy(long origins, List<DeadFile> listed) {
        return absorbedAmong(
                origins, listed.stream().filter(file -> !file.wasScreened()).toList());
    }

    /** Each file stays at least twice as large as the next, so there are few, and an origin is written again only a few times. */
    public static List<DeadFile> absorbedAmong(long origins, List<DeadFile> listed) {
        int kept = listed.size();
        for (long size = origins; kept > 0 && listed.get(kept - 1).origins() < 2 * size; kept--) {
            size += listed.get(kept - 1).origins();
        }
        return listed.subList(kept, listed.size());
    }

    private static RowReader numbered(List<Batch> batches, long first) {
        Iterator<Batch> waiting = batches.iterator();
        BatchReader all = () -> waiting.hasNext() ? waiting.next() : null;
        RowReader rows = all.rows();
        AtomicLong next = new AtomicLong(first);
        return () -> {
            Row row = rows.next();
            if (row == null) {
                return null;
            }
            long position = next.getAndIncrement();
            return Row.of(
                    new Origin(Edits.SOURCE, 0, position),
                    position,
                    row.values().toArray());
        };
    }
}
