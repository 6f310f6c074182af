package io.fedcat.cli.table;

import static io.fedcat.client.Blocking.await;

import io.fedcat.client.FedcatClient;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.hold.Board;
import io.fedcat.stores.hold.FormerLocation;
import io.fedcat.stores.location.Location;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;

/** What must lie on the copy of a local log before a table's relocation to it is saved. A topic has no copies. */
record LogArrival(FedcatClient catalog, Stores stores, Table table, Source old, String location) {
    /** @throws StoreException if the copy takes no hold, or a collector has begun to trim what the table shows */
    void prepare() {
        if (old.kind() != SourceKind.LOG
                || !new Location(old.location()).isLocal()
                || !new Location(location).isLocal()) {
            return;
        }
        inheritPermit();
        // In quarantine the log may be a living catalog's. The check that lifts it takes the hold.
        if (!old.isUnwritten() && !isInQuarantine()) {
            hold(old.at(location));
        }
        try {
            noteFormerLocations();
        } catch (StoreException outOfReach) {
            // Whoever goes on reading an old location is then told of the hold.
        }
    }

    /** Only the original can tell that no table has begun to read it since the copy was made. */
    private void inheritPermit() {
        try {
            if (old.lanes().identity() != null) {
                stores.log(table, old).allReaders().ifPresent(stores.log(table, old.at(location))::inheritPermit);
            }
        } catch (StoreException perhapsWhyItIsRelocated) {
            // The copy then needs a permit of its own.
        }
    }

    /** Says, for people, what a local log at which a table has arrived needs before it is trimmed, if anything. */
    static Optional<String> adviceFor(Table table, Source relocated) {
        if (relocated.kind() != SourceKind.LOG || !new Location(relocated.location()).isLocal()) {
            return Optional.empty();
        }
        try (Stores stores = new Stores()) {
            LogStore log = stores.log(table, relocated);
            return log.holds().isHeldBy(table.name()) && log.allReaders().isEmpty()
                    ? Optional.of(
                            ("This copy is not trimmed yet, since it may be from before another table began to read the log."
                                            + " Relocate every table that is to read it, in every catalog. Then: fedcat table trim %s %s")
                                    .formatted(table.name(), relocated.name()))
                    : Optional.empty();
        } catch (StoreException outOfReach) {
            // The collector says it too.
            return Optional.empty();
        }
    }

    /** The collectors of the copy's other tables go by the catalog as it was when their rounds began, or by another catalog. */
    private void hold(Source copy) {
        LaneVector floor = stores.join(table, copy, table.schema().id());
        LaneVector start = copy.lanes().start();
        for (int lane = 0; lane < start.size(); lane++) {
            if (floor.get(lane) > start.get(lane) && !wasLetGoAlready(lane, floor.get(lane))) {
                throw new StoreException(
                        "'%s' was not relocated, because another table's collector is trimming lane %d at '%s' to position %d, and this one shows it from %d"
                                .formatted(copy.name(), lane, location, floor.get(lane), start.get(lane)));
            }
        }
    }

    /** A restored table may show records that the lost catalog's collector had let go. The copy has inherited that floor. */
    private boolean wasLetGoAlready(int lane, long floor) {
        try {
            return stores.log(table, old).floor(lane + 1).get(lane) >= floor;
        } catch (StoreException perhapsWhyItIsRelocated) {
            return table.restoredAt() > 0;
        }
    }

    private boolean isInQuarantine() {
        try {
            if (table.restoredAt() > 0) {
                await(catalog.retention(table.name()));
            }
            return false;
        } catch (CatalogException e) {
            if (e.code() != ErrorCode.QUARANTINED) {
                throw e;
            }
            return true;
        }
    }

    private void noteFormerLocations() {
        Board ofTheCopy = stores.log(table, old.at(location)).noticeBoard();
        if (ofTheCopy.read().isEmpty()) {
            return;
        }
        new FormerLocation(table.catalogId(), table.name(), table.schema().id(), old.location()).postOn(ofTheCopy);
        // The copy may have been taken from an earlier location, which knows none of them.
        Set<FormerLocation> earlier =
                new LinkedHashSet<>(formerOn(stores.log(table, old).noticeBoard()));
        earlier.removeAll(formerOn(ofTheCopy));
        earlier.forEach(former -> former.postOn(ofTheCopy));
    }

    private Collection<FormerLocation> formerOn(Board board) {
        return FormerLocation.on(
                        board, table.catalogId(), table.name(), Retention.Sharer.placeOf(location, table.name()))
                .values();
    }
}
