package io.fedcat.workers.collect;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.workers.WorkerContext;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the stores that a salvage has given rows of up. It makes the survey pass by leaving those rows out, so the stores that they had
 * moved from are kept until a discard. That lasts when the salvaged store is detached, or its table is dropped.
 */
final class Salvages {
    private record Place(long tableId, String source, SourceKind kind, String location) {
        /** It is enough to open the store by. */
        Retention.Departed asDeparted() {
            return new Retention.Departed(0, 0, tableId, source, kind, location);
        }
    }

    /**
     * @param salvaged the stores that say so
     * @param silent the former stores that could not be asked
     */
    record Found(Set<Place> salvaged, Set<Place> silent) {
        /** Whether a store of this table may have the only copy of rows that were given up. */
        boolean keeps(long tableId, SourceKind kind) {
            return salvaged.stream().anyMatch(place -> takesRowsFrom(place, tableId, kind));
        }

        /**
         * A store may have been removed because it is dead. That stops no other store of a living table, and keeps no hold, but a
         * departed row store can wait.
         */
        boolean keeps(Retention.Departed source) {
            return keeps(source.tableId(), source.kind())
                    || (source.kind() == SourceKind.ROWS
                            && silent.stream()
                                    .anyMatch(place -> takesRowsFrom(place, source.tableId(), source.kind())));
        }

        private static boolean takesRowsFrom(Place place, long tableId, SourceKind kind) {
            return place.tableId() == tableId && kind != SourceKind.FILES && kind != place.kind();
        }
    }

    private final WorkerContext context;

    /** Nothing salvages a store that no table has, so each needs to say only once that it was not salvaged. */
    private final Set<Place> formerAndWhole = new HashSet<>();

    Salvages(WorkerContext context) {
        this.context = context;
    }

    /** @throws StoreException if a store that the table has cannot be asked */
    Found find(Optional<Table> table, Retention retention) {
        Set<Place> salvaged = new HashSet<>();
        Set<Place> silent = new HashSet<>();
        table.ifPresent(present -> present.sources().stream()
                .filter(source -> !source.showsAttachedTable()
                        && context.stores().open(present, source).isSalvaged())
                .forEach(source ->
                        salvaged.add(new Place(present.id(), source.name(), source.kind(), source.location()))));
        Set<Place> former = new HashSet<>(everUsed(retention).toList());
        table.ifPresent(present -> former.removeIf(place ->
                place.tableId() == present.id() && present.find(place.source()).isPresent()));
        formerAndWhole.retainAll(former);
        former.removeAll(formerAndWhole);
        for (Place place : former) {
            try {
                (isSalvaged(place, retention) ? salvaged : formerAndWhole).add(place);
            } catch (StoreException reportedWhenItIsVacated) {
                silent.add(place);
            }
        }
        return new Found(salvaged, silent);
    }

    private boolean isSalvaged(Place place, Retention retention) {
        return context.stores()
                .open(retention.catalogId(), context.table(), place.asDeparted())
                .isSalvaged();
    }

    /** The row stores that were detached from a table, and that its retention still names. */
    static List<Retention.Departed> formerRowStores(Table table, Retention retention) {
        return everUsed(retention)
                .filter(place -> place.tableId() == table.id()
                        && place.kind() == SourceKind.ROWS
                        && table.find(place.source()).isEmpty())
                .distinct()
                .map(Place::asDeparted)
                .toList();
    }

    /** The row and file stores, also those that the horizon has not passed yet, and without attached tables and those that were freed, which may be gone. */
    private static Stream<Place> everUsed(Retention retention) {
        return Stream.concat(
                retention.stores().stream()
                        .filter(store -> store.kind() != SourceKind.LOG
                                && store.snapshots().stream().noneMatch(Snapshot::wasAttached))
                        .map(store -> new Place(store.tableId(), store.source(), store.kind(), store.location())),
                retention.departed().stream()
                        .filter(source -> source.shown() != null && !source.freed())
                        .map(source -> new Place(source.tableId(), source.source(), source.kind(), source.location())));
    }
}
