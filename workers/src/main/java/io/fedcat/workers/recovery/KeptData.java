package io.fedcat.workers.recovery;

import static io.fedcat.client.Blocking.await;

import io.fedcat.client.FedcatClient;
import io.fedcat.engines.restore.Cuts;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.engines.splits.HeldCut;
import io.fedcat.model.Limits;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.RestoreList;
import io.fedcat.model.report.RowCounts;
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
import io.fedcat.stores.NamePlates;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.Store;
import io.fedcat.stores.Stores;
import io.fedcat.stores.error.StoreException;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.ConfirmedRows;
import io.fedcat.workers.turn.TableClient;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What restores and salvages have kept in the stores of a table, and in those of its departed sources. */
final class KeptData implements AutoCloseable {
    private final WorkerContext context;
    private final Optional<HeldCut> cut;
    private final Retention retention;
    private final Optional<Table> table;
    private final Stores stores;
    private final boolean isQuarantined;
    private final List<Place> places = new ArrayList<>();
    private final Map<Long, NamePlates.Plate> lostNamesakes = new HashMap<>();

    /** @param departed is empty for a source that the table has */
    record Place(
            String source, Store store, LaneBounds lanes, List<Field> mapping, Optional<Retention.Departed> departed) {}

    /** It works in quarantine too. */
    static KeptData toRead(WorkerContext context) {
        return new KeptData(context, false);
    }

    /** The catalog refuses it while the table is in quarantine. */
    static KeptData toDiscard(WorkerContext context) {
        return new KeptData(context, true);
    }

    private KeptData(WorkerContext context, boolean toDiscard) {
        FedcatClient catalog = context.client();
        TableName name = context.table();
        this.context = context;
        this.stores = context.stores();
        // Read first, so that it is below the id of any table that gets the name meanwhile.
        long version = await(catalog.clock()).version();
        CatalogTag tag = await(catalog.catalogTag());
        Optional<Retention> known = unless(
                toDiscard ? Set.of(ErrorCode.UNKNOWN_TABLE) : Set.of(ErrorCode.UNKNOWN_TABLE, ErrorCode.QUARANTINED),
                () -> await(catalog.retention(name)));
        this.retention = known.orElse(new Retention(version, version, 0, List.of(), List.of(), List.of(), tag.id()));
        this.cut = unless(
                Set.of(ErrorCode.UNKNOWN_TABLE), () -> CutSource.newest(catalog).take(List.of(name)));
        this.table = cut.map(held -> held.cut().tables().get(0));
        this.isQuarantined = known.isEmpty() && table.isPresent();
        try {
            addPresentSources();
            if (toDiscard) {
                table.ifPresent(this::takeOverLaterStores);
            }
            table.ifPresent(present -> addLostNamesakes(present, tag.restoredAt()));
            for (Retention.Departed source : retention.departed()) {
                // The store of one that was freed may be gone.
                if (!source.freed()) {
                    Store store = stores.openToVacate(retention.catalogId(), name, source, tag.restoredAt());
                    places.add(new Place(source.source(), store, LaneBounds.NONE, List.of(), Optional.of(source)));
                }
            }
            if (known.isEmpty() && table.isEmpty()) {
                addLogsOfOtherTables(catalog, name);
                if (places.isEmpty()) {
                    throw ErrorCode.UNKNOWN_TABLE.exception("expected the name of a table; found %s", name);
                }
            }
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    private void addPresentSources() {
        for (Source source : table.map(Table::sources).orElse(List.of())) {
            if (!source.showsAttachedTable()) {
                LaneBounds lanes = source.kind() == SourceKind.ROWS ? source.lanes() : LaneBounds.NONE;
                Store store = stores.open(table.orElseThrow(), source);
                places.add(new Place(source.name(), store, lanes, source.mapping(), Optional.empty()));
            }
        }
    }

    /** One that was attached again after a restore keeps nothing until then. */
    private void takeOverLaterStores(Table present) {
        present.sources().stream()
                .filter(source -> source.kind() != SourceKind.LOG)
                .forEach(source -> stores.takeOverIfRestored(present, source));
    }

    /** A table that was created after the backup has another id than the one that was created in its place, and so other directories. */
    private void addLostNamesakes(Table present, long restoredAt) {
        if (isQuarantined || restoredAt == 0 || present.editStore().isEmpty()) {
            return;
        }
        Set<Long> known = Stream.concat(
                        retention.stores().stream().map(Retention.Store::tableId),
                        retention.departed().stream().map(Retention.Departed::tableId))
                .collect(Collectors.toSet());
        for (NamePlates.Plate lost :
                stores.files(present, present.editStore().get()).namePlates().all()) {
            // Otherwise it was dropped, and only its departure is forgotten.
            boolean wasLost = lost.tableId() < restoredAt
                    && (lost.tableId() > present.id()
                            || restores().stream()
                                    .anyMatch(restore ->
                                            lost.tableId() < restore.version() && restore.version() < present.id()));
            for (Source source : present.sources()) {
                if (wasLost
                        && !known.contains(lost.tableId())
                        && source.kind() != SourceKind.LOG
                        && !source.showsAttachedTable()) {
                    Retention.Departed gone = new Retention.Departed(
                            retention.version() + 1,
                            restoredAt,
                            lost.tableId(),
                            source.name(),
                            source.kind(),
                            source.location());
                    Store store = stores.openToVacate(retention.catalogId(), present.name(), gone, restoredAt);
                    places.add(new Place(source.name(), store, LaneBounds.NONE, List.of(), Optional.of(gone)));
                    lostNamesakes.put(lost.tableId(), lost);
                }
            }
        }
    }

    /** The ids of the tables of this name that restores have lost. */
    Set<Long> lostNamesakes() {
        return lostNamesakes.keySet();
    }

    /** For a row store of a table that a restore has lost, the names of its columns by their fields. */
    Map<String, String> columnsIn(Place place) {
        return place.departed()
                .map(gone -> lostNamesakes.get(gone.tableId()))
                .map(plate -> plate.columns().get(place.source()))
                .orElse(Map.of());
    }

    private static <T> Optional<T> unless(Set<ErrorCode> refusals, Supplier<T> read) {
        try {
            return Optional.of(read.get());
        } catch (CatalogException e) {
            if (!refusals.contains(e.code())) {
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

    Optional<Table> table() {
        return table;
    }

    Stores stores() {
        return stores;
    }

    TableName name() {
        return context.table();
    }

    boolean isQuarantined() {
        return isQuarantined;
    }

    Retention retention() {
        return retention;
    }

    /** The stores that a discard acts on. */
    List<Place> places() {
        return places;
    }

    /** Those that the catalog has come through. */
    List<RestoreList.Restore> restores() {
        return await(context.client().cluster().restores(null)).restores();
    }

    /** The names of the sources that the table has or had. It is empty for a dropped table. */
    Set<String> knownSources() {
        return Stream.concat(
                        table.stream()
                                .flatMap(present -> present.sources().stream())
                                .map(Source::name),
                        formerSources().stream().map(RowCounts.FormerSource::name))
                .collect(Collectors.toSet());
    }

    List<RowCounts.FormerSource> formerSources() {
        return new TableClient(context)
                .rowCounts()
                .map(RowCounts::formerSources)
                .orElse(List.of());
    }

    /** @param compared what was {@linkplain #list listed} before the rows were read */
    void discard(List<String> compared) {
        if (!list().equals(compared)) {
            throw new RecoveryRefusedException(
                    "nothing was discarded, because what is kept changed while its rows were counted. Run this again");
        }
        List<Place> keeping = places.stream()
                .filter(place -> !keptIn(place).isEmpty())
                // A file store's name plate leads to the others, so it goes last.
                .sorted(Comparator.comparing(place -> place.store() instanceof FileStore))
                .toList();
        if (retention.paused()
                && keeping.stream().anyMatch(place -> place.departed().isPresent())) {
            throw new RecoveryRefusedException(
                    "nothing was discarded, because the newest backup may name a source that the table no longer has. First run: fedcat backup create FILE");
        }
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

    List<String> keptIn(Place place) {
        Optional<String> forgotten =
                place.departed().flatMap(source -> ConfirmedRows.forgottenIn(place.store(), source, retention));
        return Stream.concat(place.store().kept().stream(), forgotten.stream()).toList();
    }

    @Override
    public void close() {
        cut.ifPresent(HeldCut::close);
    }
}
