package io.fedcat.cli.backup;

import static io.fedcat.client.Blocking.await;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.client.FedcatClient;
import io.fedcat.engines.restore.Cuts;
import io.fedcat.engines.restore.StoreCheck;
import io.fedcat.model.Limits;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.TableList;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.CatalogTag;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.Store;
import io.fedcat.stores.Stores;
import io.fedcat.stores.error.StoreException;
import io.fedcat.workers.turn.ConfirmedRows;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** What restores and salvages have kept in the stores of a table, and in those of its departed sources. */
final class KeptData {
    private final Retention retention;
    private final Optional<Table> table;
    private final Stores stores;
    private final List<Place> places = new ArrayList<>();

    /** @param departed is empty for a source that the table has */
    private record Place(
            String source, Store store, LaneBounds lanes, List<Field> mapping, Optional<Retention.Departed> departed) {}

    /** The catalog refuses it while the table is in quarantine. */
    KeptData(FedcatClient catalog, Stores stores, TableName name) {
        // Read first, so that it is below the id of any table that gets the name meanwhile.
        long version = await(catalog.clock()).version();
        CatalogTag tag = await(catalog.catalogTag());
        Optional<Retention> known = retentionOf(catalog, name);
        this.retention = known.orElse(new Retention(version, version, 0, List.of(), List.of(), List.of(), tag.id()));
        this.table = Cuts.tableUnlessDropped(catalog, name);
        this.stores = stores;
        long restoredAt = tag.restoredAt();
        for (Source source : table.map(Table::sources).orElse(List.of())) {
            if (!source.showsAttachedTable()) {
                LaneBounds lanes = source.kind() == SourceKind.ROWS ? source.lanes() : LaneBounds.NONE;
                Store store = stores.open(table.orElseThrow(), source);
                places.add(new Place(source.name(), store, lanes, source.mapping(), Optional.empty()));
            }
        }
        for (Retention.Departed source : retention.departed()) {
            if (source.freed()) {
                // Its store may be gone.
                continue;
            }
            Store store = stores.openToVacate(retention.catalogId(), name, source, restoredAt);
            places.add(new Place(source.source(), store, LaneBounds.NONE, List.of(), Optional.of(source)));
        }
        if (known.isEmpty()) {
            addLogsOfOtherTables(catalog, name);
            if (places.isEmpty()) {
                throw ErrorCode.UNKNOWN_TABLE.exception("expected the name of a table; found %s", name);
            }
        }
    }

    private static Optional<Retention> retentionOf(FedcatClient catalog, TableName name) {
        try {
            return Optional.of(await(catalog.retention(name)));
        } catch (CatalogException e) {
            if (e.code() != ErrorCode.UNKNOWN_TABLE) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** The catalog forgets where a dropped table's logs were, but its keep mark still stops the tables that share one. */
    private void addLogsOfOtherTables(FedcatClient catalog, TableName name) {
        Set<String> seen = new HashSet<>();
        TableName after = null;
        for (boolean more = true; more; ) {
            TableList page = await(catalog.tables(null, after, Limits.PAGE_SIZE));
            for (TableList.Entry other : page.tables()) {
                Cuts.tableUnlessDropped(catalog, other.name()).stream()
                        .flatMap(found -> found.sources().stream())
                        .filter(source -> source.kind() == SourceKind.LOG && seen.add(source.location()))
                        .forEach(log -> addIfItKeeps(name, log));
                after = other.name();
            }
            more = page.more();
        }
    }

    private void addIfItKeeps(TableName name, Source log) {
        Retention.Departed source =
                new Retention.Departed(retention.version() + 1, 0, 0, log.name(), SourceKind.LOG, log.location());
        try {
            Store store = stores.open(retention.catalogId(), name, source);
            if (!store.kept().isEmpty()) {
                places.add(new Place(log.location(), store, LaneBounds.NONE, List.of(), Optional.of(source)));
            }
        } catch (StoreException e) {
            // Most of these logs were never this table's, and it need not be allowed to open them.
        }
    }

    List<String> list() {
        return places.stream()
                .flatMap(place -> keptIn(place).stream().map(what -> "'%s': %s".formatted(place.source(), what)))
                .distinct()
                .toList();
    }

    /** Whether the table was dropped so recently that its sources have not departed yet. */
    boolean awaitsHorizon() {
        return table.isEmpty() && !retention.stores().isEmpty();
    }

    void discard() {
        List<Place> keeping =
                places.stream().filter(place -> !keptIn(place).isEmpty()).toList();
        if (keeping.isEmpty()) {
            return;
        }
        table.ifPresent(this::requireReadable);
        if (keeping.stream().anyMatch(place -> place.store().isSalvaged())) {
            table.ifPresent(this::giveUpMovedRecords);
        }
        for (Place place : keeping) {
            if (place.store() instanceof RowStore rows) {
                rows.discardKept(retention.version(), place.lanes(), place.mapping());
            } else if (place.store() instanceof FileStore files) {
                // A restore's mark carries a version, and a salvage's a token.
                files.discardKept(Math.max(retention.version(), retention.lastToken()));
            } else if (place.store() instanceof LogStore log) {
                log.discardKept(retention.version());
                if (table.isPresent() || !retention.stores().isEmpty()) {
                    // The table may have attached the log again, so its hold is left to the collector.
                    continue;
                }
            }
            place.departed().ifPresent(place.store()::vacate);
        }
    }

    /** The collector would otherwise miss the rows that a salvage gave up, and keep their records again. */
    private void giveUpMovedRecords(Table present) {
        present.sources().stream()
                .filter(source -> source.kind() == SourceKind.LOG && !source.isUnwritten())
                .forEach(log -> stores.log(present, log).noteCheckedForCopies(log.lanes()));
    }

    private List<String> keptIn(Place place) {
        Optional<String> forgotten =
                place.departed().flatMap(source -> ConfirmedRows.forgottenIn(place.store(), source, retention));
        return Stream.concat(place.store().kept().stream(), forgotten.stream()).toList();
    }

    /** While the table lacks rows, what is kept may be where they are. */
    private void requireReadable(Table present) {
        List<String> missing = StoreCheck.ofRows(stores, present).missing();
        if (!missing.isEmpty()) {
            throw ExitCode.REFUSED.failure(
                    "nothing was discarded, because %s cannot be read, and what is kept may be the only copy of its rows:\n  %s"
                            .formatted(present.name(), String.join("\n  ", missing)));
        }
    }
}
