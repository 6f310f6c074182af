package io.fedcat.workers.edit;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Projection;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import java.util.List;
import java.util.stream.Stream;

/** Tells whether a correction can have changed the rows that an edit kills. It reaches only a row store, and no row returns there from files. */
final class Correctable {
    private Correctable() {}

    /** False if each of the rows was in a file when it was read, or is still in its log in this later cut of the same schema. */
    static boolean anyOf(Stores stores, RowChanges changes, Table now) {
        DeadSet.Builder inLogs = new DeadSet.Builder();
        for (Source log : now.sources()) {
            for (int lane = 0;
                    log.kind() == SourceKind.LOG && lane < log.lanes().count();
                    lane++) {
                inLogs.add(log.name(), LaneRange.shownBy(log, lane));
            }
        }
        DeadSet others = changes.killed().minus(inLogs.build());
        return !others.isEmpty()
                && others.size()
                        != changes.read().sources().stream()
                                .filter(source -> source.kind() == SourceKind.FILES && !source.showsAttachedTable())
                                .mapToLong(source -> countIn(stores, changes.read(), source, others))
                                .sum();
    }

    private static long countIn(Stores stores, Table table, Source source, DeadSet origins) {
        Projection none = Projection.of(table, source, List.of());
        try (Stream<DataFile> files = stores.files(table, source).plan(source.files(), none, none, any -> true)) {
            return files.toList().parallelStream()
                    .mapToLong(file -> stores.deadRows().countIn(table, source, file, origins))
                    .sum();
        }
    }
}
