package io.fedcat.workers.fold;

import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.DataFile;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.row.Projection;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/** How much of a file must be dead before it is written again. */
public enum DeadShare {
    /** A row is then written about five times for each that dies, and a scan reads at most a quarter more than it shows. */
    A_FIFTH,
    /** One row, as for a purge. */
    ANY;

    /** The first such files of a snapshot, up to about so many bytes. */
    List<DataFile> filesOf(Stores stores, Table table, Source source, Snapshot snapshot, long targetBytes) {
        DeadSet dead = stores.deadRows().of(table);
        List<DataFile> chosen = new ArrayList<>();
        if (dead.isEmpty()) {
            return chosen;
        }
        Projection none = Projection.of(table, source, List.of());
        try (Stream<DataFile> listed =
                stores.files(table, source).plan(new FileBounds(snapshot, List.of()), none, none, any -> true)) {
            long bytes = 0;
            for (Iterator<DataFile> files = listed.iterator(); bytes < targetBytes && files.hasNext(); ) {
                DataFile file = files.next();
                long enough = this == ANY ? 1 : Math.max(1, (file.rows() + 4) / 5);
                if (dead.mostIn(file) >= enough
                        && stores.deadRows().mask(table, source, file).getLongCardinality() >= enough) {
                    chosen.add(file);
                    bytes += file.bytes();
                }
            }
        }
        return chosen;
    }
}
