package io.fedcat.recovery;

import static io.fedcat.client.Blocking.await;

import io.fedcat.client.FedcatClient;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.engines.splits.HeldCut;
import io.fedcat.model.Limits;
import io.fedcat.model.change.LaneRange;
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
import io.fedcat.recovery.restore.Cuts;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.NamePlates;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.Store;
import io.fedcat.stores.Stores;
import io.fedcat.stores.Traces;
import io.fedcat.stores.bad.BadRecordFiles;
import io.fedcat.stores.core.DiscardedRanges;
import io.fedcat.stores.location.Tenancy;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.turn.ConfirmedRows;
import io.fedcat.workers.turn.TableClient;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What restores and salvages have kept in the stores of a table, and in those of its departed sources. */
final class KeptData implements AutoCloseable {
    private final WorkerContext context;
    private final Optional<HeldCut> cut;
    private final Retention retention;
    private final Optional<Table> table;
    private final Stores stores;
    private final boolean isQuarantined;
    private final List<Place> places = new ArrayList<>();
    private final long restoredAt;
    private final Set<Long> lostNamesakes = new HashSet<>();
    private final Set<Long> lostWithoutPlates = new TreeSet<>();

    /** The former locations of their file stores that may be another catalog's. */
    private final Set<Source> doubtful = new LinkedHashSet<>();

    /** By the ids of their schemas. */
    private final NavigableMap<Long, NamePlates.Plate> plates = new TreeMap<>();

    /** @param departed is empty for a source that the table has */
    record Place(
            String source, Store store, LaneBounds lanes, List<Field> mapping, Optional<Retention.Departed> departed) {}

    /** It works in quarantine too. */
    static KeptData toRead(WorkerContext context) {
        return toRead(context, TablesWithoutPlates.FOLDED);
    }

    static KeptData toRead(WorkerContext context, TablesWithoutPlates withoutPlates) {
        return new KeptData(context, withoutPlates, false);
    }

    /** The catalog refuses it while the table is in quarantine. */
    static KeptData toDiscard(WorkerContext context) {
        return new KeptData(context, TablesWithoutPlates.FOLDED, true);
    }

    private KeptData(WorkerContext context, TablesWithoutPlates withoutPlates, boolean toDiscard) {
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
        this.restoredAt = tag.restoredAt();
        this.isQuarantined = known.isEmpty() && table.isPresent();
        try {
            addPresentSources();
            if (toDiscard) {
                table.ifPresent(this::takeOverLaterStores);
            }
            table.ifPresent(present -> addLostNamesakes(present, withoutPlates, toDiscard));
            for (Retention.Departed source : retention.departed()) {
                // The store of one that was freed may be gone.
                if (!source.freed()) {
                    Store store = stores.openToVacate(retention.catalogId(), name, source, tag.restoredAt());
                    places.add(new Place(source.source(), store, LaneBounds.NONE, List.of(), Optional.of(source)));
                }
            }
            if (table.isEmpty()
                    && retention.stores().isEmpty()
                    && retention.departed().isEmpty()) {
                addLogsOfOtherTables(catalog, name);
                if (places.isEmpty()) {
                    throw ErrorCode.UNKNOWN_TABLE.exception(
                            "expected the name of a table; found %s%s",
                            name,
                            restoredAt == 0
                                    ? ""
                                    : ". If it came after the backup, or was dropped in quarantine, create it again with the same sources to find its rows");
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
        logsOfALaterTable(present).forEach(log -> stores.log(present, log).keepHoldsFromBefore(restoredAt));
    }

    /** They may have the hold of a lost table of its name. */
    private Stream<Source> logsOfALaterTable(Table present) {
        return present.sources().stream()
                .filter(source -> source.kind() == SourceKind.LOG && restoredAt > 0 && present.id() > restoredAt);
    }

    /** A collector would give them keep marks again. The table's own hold takes their place. */
    private void endLostHolds(Table present) {
        logsOfALaterTable(present).forEach(source -> {
            LogStore log = stores.log(present, source);
            if (!log.kept().isEmpty() && log.holds().wasHeldBefore(restoredAt, name())) {
                stores.join(present, source, present.schema().id());
                log.holds().release(name(), restoredAt - 1);
            }
        });
    }

    /** A table that was created after the backup has another id than the one that was created in its place, and so other directories. */
    private void addLostNamesakes(Table present, TablesWithoutPlates withoutPlates, boolean toDiscard) {
        if (isQuarantined || restoredAt == 0) {
            return;
        }
        Set<Long> known = Stream.concat(
                        retention.stores().stream().map(Retention.Store::tableId),
                        retention.departed().stream().map(Retention.Departed::tableId))
                .collect(Collectors.toSet());
        List<RestoreList.Restore> restores = restores();
        // Otherwise it was dropped, and only its departure is forgotten.
        LongPredicate wasLost = id -> id < restoredAt
                && !known.contains(id)
                && (id > present.id()
                        || restores.stream()
                                .anyMatch(restore -> id < restore.version() && restore.version() < present.id()));
        plates.putAll(stores.namePlatesAround(present));
        Map<Long, NamePlates.Plate> madeUp = withoutPlates.before(
                present,
                wasLost.or(id -> id < restoredAt && id != present.id() && known.contains(id))
                        .and(id -> plates.values().stream().noneMatch(plate -> plate.tableId() == id)),
                stores);
        plates.putAll(madeUp);
        madeUp.values().stream().mapToLong(NamePlates.Plate::tableId).forEach(lostWithoutPlates::add);
        for (long lost : plates.values().stream()
                .map(NamePlates.Plate::tableId)
                .distinct()
                .toList()) {
            for (Source source : present.sources()) {
                if (wasLost.test(lost) && source.kind() != SourceKind.LOG && !source.showsAttachedTable()) {
                    if (addLost(lost, source, toDiscard) instanceof FileStore files) {
                        List<Source> formers = files.inventory().formerLocations().stream()
                                .map(source::at)
                                .toList();
                        List<Source> own = new LostLocations(
                                        stores, retention.catalogId(), name(), restoredAt, at -> departureOf(lost, at))
                                .ownAmong(formers, source);
                        own.forEach(former -> addLost(lost, former, toDiscard));
                        formers.stream().filter(former -> !own.contains(former)).forEach(doubtful::add);
                    }
                    lostNamesakes.add(lost);
                }
            }
        }
    }

    private Store addLost(long tableId, Source source, boolean toDiscard) {
        Retention.Departed gone = departureOf(tableId, source);
        // An export takes nothing over, since the table may be alive in the catalog that was backed up.
        Store store = toDiscard
                ? stores.openToVacate(retention.catalogId(), name(), gone, restoredAt)
                : stores.open(retention.catalogId(), name(), gone);
        places.add(new Place(source.name(), store, LaneBounds.NONE, List.of(), Optional.of(gone)));
        return store;
    }

    private Retention.Departed departureOf(long tableId, Source source) {
        return new Retention.Departed(
                retention.version() + 1, restoredAt, tableId, source.name(), source.kind(), source.location());
    }

    /** The names of the sources whose locations have rows of a table of this name that a restore has lost. */
    List<String> sourcesWithLostNamesakes() {
        return placesOfLostNamesakes()
                .filter(place ->
                        wasNeverTakenOver(place) || !place.store().kept().isEmpty())
                .map(Place::source)
                .distinct()
                .toList();
    }

    List<BadRecordFiles> badRecordsOfLostNamesakes() {
        return placesOfLostNamesakes()
                // A relocation has copied those of a former location.
                .filter(place -> place.departed()
                        .orElseThrow()
                        .location()
                        .equals(table.orElseThrow().source(place.source()).location()))
                .map(Place::store)
                .filter(FileStore.class::isInstance)
                .map(files -> ((FileStore) files).badRecords())
                .toList();
    }

    private Stream<Place> placesOfLostNamesakes() {
        return places.stream()
                .filter(place -> place.departed()
                        .map(Retention.Departed::tableId)
                        .filter(lostNamesakes::contains)
                        .isPresent());
    }

    /** The ids of the tables of this name that restores have lost. */
    Set<Long> lostNamesakes() {
        return lostNamesakes;
    }

    /** Those of them whose columns' names come from their files. */
    Set<Long> lostWithoutPlates() {
        return lostWithoutPlates;
    }

    /** The version with which the catalog's last restore began, or 0. */
    long restoredAt() {
        return restoredAt;
    }

    /** Whether a store that the table no longer has holds what an earlier catalog wrote, and no restore's check has marked that as kept. */
    boolean wasNeverTakenOver(Place place) {
        if (place.store() instanceof LogStore
                || place.departed()
                        .filter(gone -> gone.tableId() < restoredAt && restoredAt < gone.version())
                        .isEmpty()) {
            return false;
        }
        Traces traces = place.store().traces(restoredAt);
        return traces.lastOlderWrite().isPresent() && traces.highestToken() < restoredAt;
    }

    /** For a store of a table that a restore has lost, or that was dropped in quarantine, the last names of its columns by their fields. */
    Map<String, String> columnsIn(Place place) {
        Retention.Departed gone = place.departed().orElseThrow();
        if (!lostNamesakes.contains(gone.tableId())) {
            if (!wasNeverTakenOver(place)
                    || table.filter(present -> present.id() == gone.tableId()).isPresent()) {
                return Map.of();
            }
            plates.putAll(stores.namePlates(Tenancy.of(retention.catalogId(), name(), gone))
                    .all());
        }
        return plates.descendingMap().values().stream()
                .filter(plate -> plate.tableId() == gone.tableId())
                .flatMap(plate -> Stream.ofNullable(plate.columns().get(place.source())))
                .findFirst()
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
        allTables()
                .flatMap(other -> Cuts.tableUnlessDropped(catalog, other.name()).stream())
                .flatMap(found -> found.sources().stream())
                .filter(source -> source.kind() == SourceKind.LOG && seen.add(source.location()))
                .forEach(log -> addIfItKeeps(name, log));
    }

    /** Those of the catalog. */
    Stream<TableList.Entry> allTables() {
        return Stream.iterate(
                        Optional.of(tablesAfter(null)),
                        Optional::isPresent,
                        last -> last.filter(TableList::more)
                                .map(page -> tablesAfter(page.tables()
                                        .get(page.tables().size() - 1)
                                        .name())))
                .flatMap(page -> page.orElseThrow().tables().stream());
    }

    private TableList tablesAfter(@Nullable TableName name) {
        return await(context.client().tables(null, name, Limits.PAGE_SIZE));
    }

    private void addIfItKeeps(TableName name, Source log) {
        Retention.Departed source =
                new Retention.Departed(retention.version() + 1, 0, 0, log.name(), SourceKind.LOG, log.location());
        try {
            Store store = stores.open(retention.catalogId(), name, source);
            if (!store.kept().isEmpty() || ((LogStore) store).holds().isHeldBy(name)) {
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

    /**
     * @param compared what was {@linkplain #list listed} before the rows were read
     * @param first is run before anything else is changed, unless the discard is refused
     */
    void discard(List<String> compared, Runnable first) {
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
        if (badRecordsOfLostNamesakes().stream().anyMatch(KeptData::hasReadable)) {
            throw new RecoveryRefusedException(
                    "nothing was discarded, because a lost table of this name has bad records, which no export has. First run: fedcat bad-records %s --move-to FILE"
                            .formatted(name()));
        }
        doubtful.forEach(former -> context.report(
                Step.WITHHELD,
                former.name(),
                0,
                "the lost table's files at %s stay, since they may be a living catalog's. If they are not, delete them yourself"
                        .formatted(former.location())));
        first.run();
        table.ifPresent(this::endLostHolds);
        boolean isSalvaged = keeping.stream().anyMatch(place -> place.store().isSalvaged());
        if (isSalvaged) {
            table.ifPresent(this::giveUpMovedRecords);
        }
        for (Place place : places) {
            if (place.departed().isEmpty() && place.store() instanceof RowStore rows) {
                DiscardedRanges.note(rows, retention.version(), isSalvaged ? movedOf(place.lanes()) : rows.uncopied());
            }
        }
        for (Place place : keeping) {
            if (place.store() instanceof RowStore rows) {
                rows.discardKept(retention.version(), place.lanes(), place.mapping());
            } else if (place.store() instanceof FileStore files) {
                if (place.departed().isEmpty()) {
                    files.noteDiscarded(
                            table.orElseThrow().source(place.source()).files());
                }
                // A restore's mark carries a version, and a salvage's a token.
                files.discardKept(Math.max(retention.version(), retention.lastToken()));
            } else if (place.store() instanceof LogStore log) {
                log.discardKept(retention.version());
                if (table.isPresent() || !retention.stores().isEmpty()) {
                    // The table may have attached the log again, so its hold is left to the collector.
                    continue;
                }
            }
            place.departed().ifPresent(gone -> stores.vacate(retention.catalogId(), name(), gone));
        }
    }

    /** The collector would otherwise miss the rows that a salvage gave up, and keep their records again. */
    private void giveUpMovedRecords(Table present) {
        present.sources().stream()
                .filter(source -> source.kind() == SourceKind.LOG && !source.isUnwritten())
                .forEach(log -> stores.log(present, log).noteCheckedForCopies(log.lanes()));
    }

    private static boolean hasReadable(BadRecordFiles files) {
        for (String name : files.names()) {
            try {
                if (!files.read(name).isEmpty()) {
                    return true;
                }
            } catch (MissingDataException halfWritten) {
                // No command could move it.
            }
        }
        return false;
    }

    private static List<LaneRange> movedOf(LaneBounds lanes) {
        return IntStream.range(0, lanes.count())
                .mapToObj(lane -> LaneRange.of(lane, 0, lanes.start().get(lane)))
                .filter(range -> range.length() > 0)
                .toList();
    }

    List<String> keptIn(Place place) {
        if (place.departed().filter(log -> log.tableId() == 0).isPresent()
                && place.store().kept().isEmpty()) {
            return List.of(
                    "the log is not trimmed, because this table holds it, though the catalog does not have the table");
        }
        Optional<String> forgotten =
                place.departed().flatMap(source -> ConfirmedRows.forgottenIn(place.store(), source, retention));
        return Stream.concat(place.store().kept().stream(), forgotten.stream()).toList();
    }

    @Override
    public void close() {
        cut.ifPresent(HeldCut::close);
    }
}
