package io.fedcat.cli.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.KeptRows;
import io.fedcat.stores.Location;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.Store;
import io.fedcat.stores.Stores;
import io.fedcat.stores.error.StoreException;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Compares a store with its copy in what no cut names: bad and unpublished records, and all that a restore, a salvage or a collector has kept. */
record LeftBehind(Table table, Source old, Store original, Store copy) {
    /** @throws StoreException if the copy lacks any of it */
    static void requireNothing(Stores stores, Table table, Source relocated) {
        Source old = table.source(relocated.name());
        // A topic's new address leads to the same topic.
        if (old.showsAttachedTable() || (old.kind() == SourceKind.LOG && !new Location(old.location()).isLocal())) {
            return;
        }
        boolean keeps;
        try {
            stores.requireMarker(table, old);
            if (old.kind() == SourceKind.LOG) {
                stores.log(table, old).check(old.lanes());
            }
            keeps = !stores.open(table, old).kept().isEmpty();
        } catch (StoreException perhapsWhyItIsRelocated) {
            return;
        }
        LeftBehind pair = new LeftBehind(table, old, stores.open(table, old), stores.open(table, relocated));
        pair.requireBadRecords();
        pair.requireLaterRecords();
        if (keeps) {
            pair.requireKept();
        }
    }

    private void requireBadRecords() {
        if (original instanceof FileStore from && copy instanceof FileStore to) {
            from.badRecords().names().forEach(to.badRecords()::read);
        }
    }

    private void requireLaterRecords() {
        if (original instanceof LogStore from
                && copy instanceof LogStore to
                && !(old.isUnwritten() && from.kept().isEmpty())) {
            // In this order, since both may be names of one log that grows.
            LaneVector ends = from.ends(old.lanes().count());
            if (!to.ends(ends.size()).hasReached(ends)) {
                throw new StoreException(
                        "expected the records that are yet to be published; found some only at the old location. Stop the log's producers, and copy it again");
            }
        }
    }

    private void requireKept() {
        if (original.isSalvaged() && !copy.isSalvaged()) {
            throw lacks("the mark by which a salvage keeps the sources of the rows that it gave up");
        }
        if (original instanceof LogStore from && copy instanceof LogStore to) {
            int lanes = old.lanes().count();
            if (!from.keptFrom(lanes, false).hasReached(to.keptFrom(lanes, false))) {
                throw lacks("the records that are kept");
            }
            return;
        }
        long[] copied = digestsIn(copy).sorted().toArray();
        if (digestsIn(original).anyMatch(digest -> Arrays.binarySearch(copied, digest) < 0)) {
            throw lacks("the rows and deletions that are kept");
        }
    }

    private LongStream digestsIn(Store store) {
        LongStream.Builder digests = LongStream.builder();
        Consumer<String> add =
                text -> digests.add(UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).getLeastSignificantBits());
        KeptRows into = new KeptRows() {
            @Override
            public void add(Kept row) {
                // Reading it has checked its values.
                add.accept(row.origin() + " " + row.token() + " " + row.deleted());
            }

            @Override
            public void unreadable(String place, String why) {
                // It is no better at the old location, or else its rows are missed.
            }
        };
        if (store instanceof RowStore rows) {
            rows.readKept(old.lanes(), false, into);
        } else if (store instanceof FileStore files) {
            files.readKept(old.files(), 0, into);
            files.keptDeaths(0, into::unreadable)
                    .values()
                    .forEach(deaths -> deaths.saved().forEach(origin -> add.accept(origin.toString())));
        }
        return digests.build();
    }

    private StoreException lacks(String what) {
        return new StoreException(
                ("expected %1$s; found that only at the old location. Copy all of the store, or first run"
                                + " 'fedcat backup export %2$s DIR' and 'fedcat backup discard %2$s --yes'")
                        .formatted(what, table.name()));
    }
}
