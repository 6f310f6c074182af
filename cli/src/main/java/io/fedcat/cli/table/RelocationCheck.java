package io.fedcat.cli.table;

import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Projection;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.recovery.restore.EveryRow;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.Store;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.SumKeeping;
import java.util.List;
import java.util.stream.Stream;

/** Looks for a source's data at a new location, so that a mistake is refused before it makes queries fail. */
final class RelocationCheck {
    /** Nothing lists an attached table's files. One that was moved has left them all behind, so a few are enough to tell. */
    private static final int SAMPLED_FILES = 16;

    private RelocationCheck() {}

    /** @throws StoreException if the data is not there */
    static void require(Table table, Source relocated) {
        require(table, relocated, table.restoredAt());
    }

    /** @param restoredAt the first version of the catalog's last restore, also if the table is younger */
    static void require(Table table, Source relocated, long restoredAt) {
        // A row store checks only the columns that are read. A log checks a record whole.
        TableScan whole = TableScan.of(table.with(relocated));
        TableScan scan = relocated.kind() == SourceKind.ROWS ? whole : whole.select(List.of());
        try (Stores stores = new Stores()) {
            // Opening checks the form of the location, even if the source shows no rows.
            Store store = stores.open(scan.table(), relocated);
            if (store instanceof LogStore log) {
                log.check(relocated.lanes());
            } else if (store instanceof RowStore rows) {
                // A lane that shows no rows still has the revision on which its next write is built.
                for (int lane = 0; lane < relocated.lanes().count(); lane++) {
                    rows.requireRevision(lane, relocated.lanes().revision().get(lane));
                }
            } else if (store instanceof FileStore files) {
                relocated.files().edits().dead().forEach(files.deadFiles()::read);

                // Manifests name data files by their full paths, which a move of the store does not change.
                if (!relocated.showsAttachedTable()) {
                    files.requireAllFiles(relocated.files());
                    files.badRecords().requireAll();
                }
                if (scan.table().editStore().filter(relocated::equals).isPresent()) {
                    new SumKeeping(stores, scan.table()).requireAll();
                }
                Projection noColumns = Projection.of(scan.table(), relocated, List.of());
                try (Stream<DataFile> listed = files.list(relocated.files(), noColumns)) {
                    listed.limit(SAMPLED_FILES).forEach(file -> files.check(file, noColumns));
                }
            }
            EveryRow.read(stores, scan, relocated);
            LeftBehind.requireNothing(stores, table, relocated);
            LeftBehind.requireLostTables(stores, table, relocated, restoredAt);
        } catch (StoreException e) {
            throw new StoreException("'%s' was not relocated, because %s '%s': %s"
                    .formatted(
                            relocated.name(),
                            OutOfReachException.mayExplain(e)
                                    ? "its data could not be checked at"
                                    : "its data is not at",
                            relocated.location(),
                            e.getMessage()));
        }
    }
}
