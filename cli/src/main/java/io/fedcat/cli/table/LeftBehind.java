package io.fedcat.cli.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.KeptRows;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.NamePlates;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.Store;
import io.fedcat.stores.Stores;
import io.fedcat.stores.Traces;
import io.fedcat.stores.location.Location;
import java.util.Arrays;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Compares a store with its copy in what no cut names: bad and unpublished records, and all that a restore, a salvage or a collector has kept. */
record LeftBehind(Table table, Source old, Store original, Store copy, long keptBelow) {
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
        LeftBehind pair = new LeftBehind(table, old, stores.open(table, old), stores.open(table, relocated), 0);
        pair.requireBadRecords();
        pair.requireLaterRecords();
        if (keeps) {
            pair.requireKept();
        }
    }

    /**
     * The same for the earlier tables of this name that have a name plate at the old location.
     *
     * @param restoredAt the first version of the catalog's last restore, or 0
     */
    static void requireLostTables(Stores stores, Table table, Source relocated, long restoredAt) {
        Source old = table.source(relocated.name());
        if (restoredAt == 0 || old.kind() == SourceKind.LOG || old.showsAttachedTable()) {
            return;
        }
        Set<Long> namesakes;
        try {
            stores.requireMarker(table, old);
            namesakes = namesakesOf(stores, table);
        } catch (StoreException perhapsWhyItIsRelocated) {
            return;
        }
        for (long id : namesakes) {
            Function<Source, Store> open = at -> stores.open(
                    table.catalogId(),
                    table.name(),
                    new Retention.Departed(0, 0, id, at.name(), at.kind(), at.location()));
            if (id < restoredAt) {
                Source showingNothing = old.with(old.kind() == SourceKind.ROWS ? LaneBounds.NONE : FileBounds.NONE);
                LeftBehind pair =
                        new LeftBehind(table, showingNothing, open.apply(old), open.apply(relocated), restoredAt);
                pair.requireKept();
                if (!pair.original.traces(restoredAt).equals(Traces.NONE)
                        && !namesakesOf(stores, table.with(relocated)).contains(id)) {
                    throw pair.lacks("the name plate in 'fedcat-tables' that leads to a lost table's rows");
                }
            }
        }
    }

    private static Set<Long> namesakesOf(Stores stores, Table table) {
        return stores.namePlatesAround(table).values().stream()
                .map(NamePlates.Plate::tableId)
                .filter(id -> id != table.id())
                .collect(Collectors.toSet());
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
            files.readKept(old.files(), keptBelow, into);
            files.keptDeaths(keptBelow, into::unreadable)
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
