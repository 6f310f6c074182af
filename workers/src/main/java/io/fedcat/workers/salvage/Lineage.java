package io.fedcat.workers.salvage;

import static io.fedcat.client.Blocking.await;

import io.fedcat.model.report.RestoreList;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.row.Projection;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.ConfirmedRows;
import io.fedcat.workers.turn.Untouched;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/** Tells which of the catalogs that have written to an {@link Untouched} table's stores went on from what its backup shows. */
record Lineage(Stores stores, Table table, long backupVersion) {
    static Lineage of(WorkerContext context, Table table) {
        List<RestoreList.Restore> restores =
                await(context.client().cluster().restores(null)).restores();
        return new Lineage(
                context.stores(), table, restores.get(restores.size() - 1).backupVersion());
    }

    /**
     * Tells the tokens of the catalog that was backed up, and of each that an earlier restore made of the same backup or a later one.
     * A restore of an older backup has rows that were deleted before this one, unless the table did not change between the two.
     */
    List<LongPredicate> catalogsThatWentOn(FileStore store) {
        // The cut's own writer counts too, in case this backup is of a restored catalog that had written nothing.
        List<LongPredicate> catalogs = new ArrayList<>(
                List.of(store.tokensOfCatalogAt(backupVersion), store.tokensOfCatalogAt(Untouched.lastWrite(table))));
        store.restores().headMap(table.restoredAt()).forEach((restoredAt, itsBackup) -> {
            if (itsBackup >= Math.min(backupVersion, table.changedAt())
                    && catalogs.stream().anyMatch(catalog -> catalog.test(itsBackup))) {
                catalogs.add(store.tokensOfCatalogAt(restoredAt));
            }
        });
        return catalogs;
    }

    /** Says, for people, where the fullest snapshots of the other restored catalogs are. */
    List<String> describeOthers() {
        List<String> lines = new ArrayList<>();
        for (Source files : ConfirmedRows.ownFileStores(table)) {
            FileStore store = stores.files(table, files);
            List<LongPredicate> wentOn = catalogsThatWentOn(store);
            store.restores().headMap(table.restoredAt()).keySet().stream()
                    .filter(restoredAt -> restoredAt > backupVersion
                            && wentOn.stream().noneMatch(catalog -> catalog.test(restoredAt)))
                    .flatMap(restoredAt -> store
                            .fullestSnapshot(
                                    store.tokensOfCatalogAt(restoredAt), Projection.of(table, files, List.of()))
                            .stream())
                    .forEach(spare -> lines.add(
                            ("the restore of an older backup wrote %s, in which any Iceberg reader finds %d rows. A salvage takes none"
                                            + " of them, since they may have been corrected or deleted before this backup. Copy any that"
                                            + " the table lacks before you discard")
                                    .formatted(spare.metadata(), spare.remains().rows())));
        }
        return lines;
    }
}
