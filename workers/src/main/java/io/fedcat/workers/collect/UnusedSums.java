package io.fedcat.workers.collect;

import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.attach.FileSums;
import io.fedcat.stores.attach.ManifestListPointer;
import java.util.Set;
import java.util.stream.Collectors;

/** Frees the lists of attached files' checksums that no retained version names. A table that has none is looked at only once. */
final class UnusedSums {
    private long freedUnder;
    private Set<String> kept = Set.of();

    /** @param table whose schema is no newer than the retention, so that no list of an earlier schema can still be committed */
    long free(Stores stores, Table table, Retention retention) {
        Set<String> named = retention.stores().stream()
                .flatMap(store -> store.snapshots().stream())
                .map(Snapshot::metadata)
                .filter(Snapshot::namesFileOfSums)
                .flatMap(metadata ->
                        ManifestListPointer.parse(metadata).map(ManifestListPointer::sums).map(FileSums::file).stream())
                .collect(Collectors.toSet());
        if (table.editStore().isEmpty() || (freedUnder == table.schema().id() && named.equals(kept))) {
            return 0;
        }
        long bytes = stores.files(table, table.editStore().orElseThrow())
                .sumFiles()
                .deleteAllBut(named, table.schema().id(), retention.lastToken());
        freedUnder = table.schema().id();
        kept = named;
        return bytes;
    }
}
