package io.fedcat.cli.table;

import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.DataFile;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.Store;
import io.fedcat.stores.Stores;
import io.fedcat.stores.error.MisfitException;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.RowReader;
import java.util.List;
import java.util.stream.Stream;

/** Looks for a source's data at a new location, so that a mistake is refused before it makes queries fail. */
final class RelocationCheck {
    /** A store that was moved has left all its data files behind, so a few are enough to tell. */
    private static final int SAMPLED_FILES = 16;

    private RelocationCheck() {}

    /** @throws StoreException if the data is not there */
    static void require(Table table, Source relocated) {
        // A row store checks only the columns that are read. A log checks a record whole.
        TableScan whole = TableScan.of(table.with(relocated));
        TableScan scan = relocated.kind() == SourceKind.ROWS ? whole : whole.select(List.of());
        try (Stores stores = new Stores();
                Stream<Split> splits = scan.splits(stores, relocated)) {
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
                badRecordsIn(stores, table, relocated.name())
                        .forEach(name -> files.badRecords().read(name));
                // Manifests name data files by their full paths, which a move of the store does not change.
                Projection noColumns = Projection.of(scan.table(), relocated, List.of());
                try (Stream<DataFile> listed = files.list(relocated.files(), noColumns)) {
                    listed.limit(SAMPLED_FILES).forEach(file -> files.check(file, noColumns));
                }
            }
            if (!relocated.showsAttachedTable()
                    && wasSalvaged(stores, table, relocated.name())
                    && !store.isSalvaged()) {
                throw new StoreException(
                        ("expected the mark by which a salvage keeps the sources of the rows that it gave up; found it only at the old location."
                                        + " Copy all of the store, or first run: fedcat backup discard %s --yes")
                                .formatted(table.name()));
            }
            // Listing a file store reads its manifests.
            splits.forEach(split -> {
                if (split instanceof Split.OfLane one) {
                    readAll(scan, stores, one);
                } else if (split instanceof Split.OfLanes many) {
                    many.ranges().forEach(range -> readAll(scan, stores, new Split.OfLane(many.source(), range)));
                }
            });
        } catch (StoreException e) {
            throw new StoreException("'%s' was not relocated, because its data is not at '%s': %s"
                    .formatted(relocated.name(), relocated.location(), e.getMessage()));
        }
    }

    private static boolean wasSalvaged(Stores stores, Table table, String name) {
        Source old = table.source(name);
        try {
            return old.kind() != SourceKind.LOG && stores.open(table, old).isSalvaged();
        } catch (StoreException perhapsWhyItIsRelocated) {
            return false;
        }
    }

    private static List<String> badRecordsIn(Stores stores, Table table, String name) {
        Source old = table.source(name);
        try {
            return old.showsAttachedTable()
                    ? List.of()
                    : stores.files(table, old).badRecords().names();
        } catch (StoreException perhapsWhyItIsRelocated) {
            return List.of();
        }
    }

    /** An interrupted copy may lack any part, and once the new location has been written to there is no way back. */
    private static void readAll(TableScan scan, Stores stores, Split.OfLane split) {
        LaneRange unread = split.range();
        while (unread.length() > 0) {
            try (RowReader rows = scan.stored(stores, new Split.OfLane(split.source(), unread))
                    .rows()) {
                while (rows.next() != null) {
                    // Reading a row checks it.
                }
                return;
            } catch (MisfitException e) {
                // The record is there, and it fits no better at the old location.
                unread = unread.onFrom(e.position() + 1);
            }
        }
    }
}
