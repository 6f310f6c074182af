package io.fedcat.recovery.salvage;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.Stores;
import io.fedcat.workers.origin.Origins;
import io.fedcat.workers.turn.ConfirmedRows;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** The rows that a table has outside its row stores. It reads each file once, however many lanes it is asked for. */
final class RowsElsewhere {
    private final Stores stores;
    private final Set<String> filesRead = new HashSet<>();
    private final Origins inFiles = new Origins();

    RowsElsewhere(Stores stores) {
        this.stores = stores;
    }

    Predicate<Origin> of(Table table) {
        for (Source source : ConfirmedRows.ownFileStores(table)) {
            FileStore store = stores.files(table, source);
            for (DataFile file : store.remains(source.files()).files()) {
                if (!filesRead.contains(file.path())) {
                    inFiles.addAll(store.read(file, Projection.of(table, source, List.of())));
                    filesRead.add(file.path());
                }
            }
        }
        return origin -> inFiles.contains(origin) || isInItsLog(table, origin);
    }

    private static boolean isInItsLog(Table table, Origin origin) {
        return table.find(origin.source())
                .filter(source -> source.kind() == SourceKind.LOG)
                .map(Source::lanes)
                .filter(lanes -> origin.lane() < lanes.count()
                        && origin.position() >= lanes.start().get(origin.lane()))
                .isPresent();
    }
}
