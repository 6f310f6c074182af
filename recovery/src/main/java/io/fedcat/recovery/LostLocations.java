package io.fedcat.recovery;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.Notices;
import io.fedcat.stores.location.Tenancy;
import io.fedcat.workers.turn.NoticedChanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Tells at which former locations a lost table's files are this catalog's to free. The catalog may be a trial on a copy of the store, whose
 * manifests name the files of the original.
 *
 * @param ofLostTable gives the lost table's store at a source's location
 */
record LostLocations(
        Stores stores,
        CatalogId catalogId,
        TableName name,
        long restoredAt,
        Function<Source, Retention.Departed> ofLostTable) {
    /** Those that this catalog has used itself, and those from which the lost table was relocated to where it is known to have ended. */
    List<Source> ownAmong(List<Source> formers, Source present) {
        List<Source> used =
                formers.stream().filter(this::wasUsedSinceTheRestore).toList();
        List<Source> way = new ArrayList<>(Stream.concat(Stream.of(present), used.stream())
                .filter(own -> departureFrom(own).isEmpty())
                .toList());
        for (int next = 0; next < way.size(); next++) {
            Source to = way.get(next);
            way.addAll(formers.stream()
                    .filter(from -> !way.contains(from))
                    .filter(from -> knownDepartureFrom(from)
                            .filter(left -> NoticedChanges.leadsTo(left, to))
                            .isPresent())
                    .toList());
        }
        return formers.stream()
                .filter(former -> used.contains(former) || way.contains(former))
                .toList();
    }

    private boolean wasUsedSinceTheRestore(Source former) {
        try {
            return stores.namePlates(Tenancy.of(catalogId, name, ofLostTable.apply(former))).all().values().stream()
                    .anyMatch(plate -> plate.tableId() > restoredAt);
        } catch (StoreException outOfReach) {
            // The store whose manifests lead there reports it as unreadable.
            return false;
        }
    }

    /** A former location that cannot say where the table went stays in doubt, and so is not freed. */
    private Optional<Notices.Notice> knownDepartureFrom(Source former) {
        try {
            return departureFrom(former);
        } catch (StoreException outOfReach) {
            return Optional.empty();
        }
    }

    private Optional<Notices.Notice> departureFrom(Source source) {
        Retention.Departed lost = ofLostTable.apply(source);
        return new Notices(stores.open(catalogId, name, lost), catalogId, lost.tableId()).departure();
    }
}
