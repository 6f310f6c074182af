package io.fedcat.workers.collect;

import static io.fedcat.client.Blocking.await;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.Concern;
import io.fedcat.model.report.TableHealth;
import io.fedcat.model.request.ForgetDeparture;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.Store;
import io.fedcat.stores.core.cache.TableCache;
import io.fedcat.stores.hold.ForeignReaders;
import io.fedcat.stores.location.Location;
import io.fedcat.stores.location.Tenancy;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.ingest.IngestNotes;
import io.fedcat.workers.turn.ConfirmedRows;
import io.fedcat.workers.turn.TableClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Frees what no version from the horizon on needs: moved records, old revisions, dropped columns, replaced files,
 * orphans, and the stores of dropped tables and detached sources. It needs no claim, because what a retention lets go is
 * never needed again, however late it is acted on. While the retention is {@linkplain Retention#paused paused}, it frees only the cache.
 */
public final class Collector extends Worker {
    public static final Duration DEFAULT_EVERY = Duration.ofSeconds(30);

    private static final String WHOLE_TABLE = "";
    private static final String DEAD_FILES = "dead files";

    /** How a round has ended. */
    enum Outcome {
        /** It has freed all that its retention lets go. */
        FINISHED,
        PAUSED,
        UNFINISHED
    }

    private final TableClient catalog;
    private final SurveyScope scope;
    private final Salvages salvages;
    private final CopyCheck copies;
    private final CacheUpkeep cache;
    private final StrandedHolds stranded;
    private final DeadCopies deadCopies = new DeadCopies();
    private final UnusedSums sums = new UnusedSums();

    private final Set<Retention.Departed> vacated = new HashSet<>();

    /** By source, so that each reason is reported once and not in every round. */
    private final Map<String, List<String>> lastWithheld = new HashMap<>();

    /** In this round. */
    private final Set<String> collected = new HashSet<>();

    private boolean hasLeftWork;
    private Outcome outcome = Outcome.UNFINISHED;

    public Collector(WorkerContext context, Duration every) {
        this(context, every, SurveyScope.usual());
    }

    public Collector(WorkerContext context, Duration every, SurveyScope scope) {
        this(context, every, scope, new CacheUpkeep());
    }

    Collector(WorkerContext context, Duration every, SurveyScope scope, CacheUpkeep cache) {
        super(context, every);
        this.scope = scope;
        this.catalog = new TableClient(context);
        this.salvages = new Salvages(context);
        this.copies = new CopyCheck(context, cache::latelyListed);
        this.cache = cache;
        this.stranded = new StrandedHolds(context);
    }

    @Override
    public boolean round() {
        try {
            return collectAll();
        } catch (CopyCheck.Outdated e) {
            return true;
        }
    }

    @Override
    public List<Concern> concerns() {
        return lastWithheld.entrySet().stream()
                // The nodes know of a pause by themselves.
                .filter(reasons -> !reasons.getKey().equals(WHOLE_TABLE))
                .flatMap(reasons -> reasons.getValue().stream()
                        .limit(1)
                        .map(reason -> Concern.of(
                                TableHealth.Status.PAUSED,
                                "The collector, in '%s': %s".formatted(reasons.getKey(), reason))))
                .toList();
    }

    private boolean collectAll() {
        boolean wasWithholding = !concerns().isEmpty();
        collected.clear();
        hasLeftWork = false;
        outcome = Outcome.UNFINISHED;
        Retention retention = catalog.retention();
        context.report(Step.SURVEYED, "", 0, "the horizon is at version " + retention.horizon());
        Optional<Table> found = catalog.tableUnlessDropped();
        if (found.filter(table -> Math.max(table.schema().id(), table.restoredAt()) > retention.version())
                .isPresent()) {
            // The retention may be of other sources than these, of an earlier table of this name, or from before a
            // restore.
            return true;
        }
        lastWithheld.keySet().removeIf(source -> isForgotten(source, retention));
        reportWithheld(WHOLE_TABLE, retention.paused() ? List.of(Retention.PAUSE) : List.of());
        if (retention.paused()) {
            found.ifPresent(table -> tendWhilePaused(table, retention));
            return false;
        }
        if (found.isPresent() && !surveyAndCollectFiles(found.get(), retention)) {
            return false;
        }
        Salvages.Found salvaged = salvages.find(found, retention);
        found.ifPresent(table -> collectLanesAndCache(table, retention, salvaged));
        vacated.retainAll(Set.copyOf(retention.departed()));
        for (Retention.Departed source : retention.departed()) {
            if (vacated.contains(source) || isLogStillRead(source, retention)) {
                continue;
            }
            if (salvaged.keeps(source)
                    || found.filter(table -> isNeededBySearch(source, table, retention))
                            .isPresent()) {
                hasLeftWork |= !source.freed();
            } else if (!source.freed()) {
                free(source.source(), retention, () -> vacateAndReport(source, retention));
            } else if (found.isEmpty() && !isTableRetained(source, retention)) {
                vacateAgain(source, retention);
            }
        }
        if (found.isPresent()
                && !hasLeftWork
                && found.get().sources().stream().map(Source::name).allMatch(collected::contains)) {
            // What is withheld may be let go at any time, and its freeing then relies on files of any age.
            if (!wasWithholding && concerns().isEmpty()) {
                scope.settle(found.get(), retention);
            }
            outcome = Outcome.FINISHED;
        }
        return false;
    }

    Outcome outcome() {
        return outcome;
    }

    /** Whether the last round has freed all that it may of a source that the table has. */
    public boolean hasCollected(String source) {
        return collected.contains(source);
    }

    /** No backup names the cache. The survey goes on too, since it finds damaged stores and guards against a catalog that goes back. */
    private void tendWhilePaused(Table table, Retention retention) {
        if (Survey.of(context, table, retention, scope).filter(Survey::confirm).isPresent()) {
            scope.noteListed();
            collectCache(table, retention);
            keepRoom(table, retention);
            try {
                table.sources().stream()
                        .filter(source -> source.kind() == SourceKind.LOG)
                        .forEach(log -> checkForeignReaders(table, log));
                outcome = hasLeftWork ? Outcome.UNFINISHED : Outcome.PAUSED;
            } catch (StoreException e) {
                context.reportFailure(e);
            }
        }
    }

    private void collectCache(Table table, Retention retention) {
        TableCache.homeOf(table)
                .ifPresent(home -> hasLeftWork |= !cache.collect(context, catalog, table, home, retention.horizon()));
    }

    private void keepRoom(Table table, Retention retention) {
        table.sources().forEach(source -> context.stores().keepRoomToCollect(table, source));
        table.editStore().ifPresent(home -> mendDeadFiles(table, home, retention));
    }

    private void mendDeadFiles(Table table, Source home, Retention retention) {
        try {
            deadCopies.mend(context.stores().files(table, home).deadFiles(), retention.lastToken(), table.edits());
            reportWithheld(DEAD_FILES, List.of());
        } catch (StoreException e) {
            // The survey reports a file that has no copy left.
            reportWithheld(DEAD_FILES, List.of(String.valueOf(e.getMessage())));
        }
    }

    /** Returns false if the table's rows are not known to be safe, so that nothing more may be freed. */
    private boolean surveyAndCollectFiles(Table table, Retention retention) {
        Optional<Survey> survey = Survey.of(context, table, retention, scope);
        if (survey.isEmpty()) {
            return false;
        }
        // The files come first, since a full disk may have no room for a confirmation until some are gone.
        collectEach(table, retention, source -> source.kind() == SourceKind.FILES);
        if (!hasLeftWork) {
            scope.noteListed();
        }
        table.editStore()
                .ifPresent(home -> free(home.name(), retention, () -> sums.free(context.stores(), table, retention)));
        return survey.get().confirm();
    }

    private void collectLanesAndCache(Table table, Retention retention, Salvages.Found salvaged) {
        // A backlog of checks must not hold it up, and they read the files that it finds.
        collectCache(table, retention);
        // The logs come before the row stores, since the search for their records needs the deleted rows that a row
        // store is about to
        // free.
        if (!salvaged.keeps(table.id(), SourceKind.LOG)) {
            copies.keepUncopiedInFormerLogs(table, retention);
        }
        for (SourceKind kind : List.of(SourceKind.LOG, SourceKind.ROWS)) {
            if (salvaged.keeps(table.id(), kind)) {
                table.sources().stream()
                        .filter(source -> source.kind() == kind)
                        .forEach(source -> copies.skip(table, source, retention));
            } else if (kind == SourceKind.LOG || copies.hasCheckedLogs(table, retention)) {
                collectEach(table, retention, source -> source.kind() == kind);
            }
        }
        keepRoom(table, retention);
    }

    private void collectEach(Table table, Retention retention, Predicate<Source> wanted) {
        table.sources().stream()
                .filter(wanted)
                .forEach(source -> free(source.name(), retention, () -> collect(table, source, retention)));
    }

    private long collect(Table table, Source source, Retention retention) {
        if (source.kind() != SourceKind.LOG) {
            Store store = context.stores().open(table, source);
            if (source.kind() == SourceKind.ROWS) {
                copies.keepUncopied(table, source, retention);
            }
            long bytes = store instanceof RowStore rows
                    ? rows.collect(retention, field -> mayBeMappedAgain(table, source, field))
                    : scope.isWhole(source) ? store.collect(retention) : ((FileStore) store).collectReplaced(retention);
            collected.add(source.name());
            reportKept(source.name(), store);
            return bytes;
        }
        LogStore log = context.stores().log(table, source);
        // If the log was truncated since the survey, the retention's positions name records that never moved.
        // The cut is read again, because another collector may have trimmed past the survey's.
        Optional<Table> now = catalog.tableUnlessDropped()
                .filter(same -> same.id() == table.id() && same.restoredAt() == table.restoredAt())
                .filter(same -> same.find(source.name())
                        .filter(later -> isSameLog(source, later))
                        .isPresent());
        if (now.isEmpty()) {
            return 0;
        }
        LaneBounds published = now.get().source(source.name()).lanes();
        log.check(published);
        copies.keepUncopied(table, source, retention);
        LaneVector start = Tenancy.of(table, source).lowest(retention, Retention.Store::start);
        if (!IngestNotes.read(context).settleBeforeTrim(table, source, start, IngestNotes.LIFE_OF_A_BATCH)) {
            context.report(Step.WITHHELD, source.name(), 0, "it is trimmed once an ingest's last batch is settled");
            return 0;
        }
        keepOlderHolds(log, table.id());
        Retention believed = new FalseSharers(context).removeFrom(retention, source, log);

        Optional<String> forgotten = checkForeignReaders(table, source);
        long bytes = log.collect(believed, published);
        collected.add(source.name());
        stranded.releaseAtFormerLocations(
                log, source.name(), source.location(), table.schema().id(), retention);
        List<String> withheld = log.withheld(believed);
        reportWithheld(
                source.name(),
                Stream.concat(
                                forgotten.isPresent() && !withheld.isEmpty() ? forgotten.stream() : withheld.stream(),
                                stranded.describe(log, source, start, retention).stream())
                        .toList());
        return bytes;
    }

    private Optional<String> checkForeignReaders(Table table, Source log) {
        return Trimming.foreignReaders(context, table, log).flatMap(ForeignReaders::check);
    }

    /** A source that is attached again gets new fields for all columns. */
    private static boolean isSameLog(Source log, Source later) {
        return later.kind() == SourceKind.LOG
                && later.location().equals(log.location())
                && (log.lanes().identity() == null
                        || log.lanes().identity().equals(later.lanes().identity()))
                && !Collections.disjoint(Set.copyOf(log.mapping()), later.mapping());
    }

    /**
     * A remap may bring a field back while a collector is frozen, so only those go that are reserved for a dropped column. Any
     * other's values leave with their rows.
     */
    private static boolean mayBeMappedAgain(Table table, Source rows, String field) {
        long owner = field.matches("[cC][1-9]\\d{0,9}") ? Long.parseLong(field.substring(1)) - rows.fieldOffset() : 0;
        return owner <= 0 || table.schema().columns().stream().anyMatch(column -> column.id() == owner);
    }

    private long vacateAndReport(Retention.Departed source, Retention retention) {
        Vacated result;
        try {
            result = vacate(source, retention);
        } catch (StoreException e) {
            throw new StoreException(
                    "could not free '%1$s', which %2$s no longer has (if its store is gone for good: fedcat table detach %2$s %1$s --discard)"
                            .formatted(source.source(), context.table()),
                    e);
        }
        if (result.keptBecause() != null) {
            throw new StoreException("'%s' is kept, because %s. To free it all the same: fedcat backup discard %s --yes"
                    .formatted(source.source(), result.keptBecause(), context.table()));
        }
        reportKept(source.source(), result.store());
        if (result.store().kept().isEmpty() && wasFound(source, result.bytes())) {
            forget(source);
        }
        vacated.add(source);
        return result.bytes();
    }

    /** If the catalog does not hear of it, another collector only frees the source again. This one may have no right to write. */
    private void forget(Retention.Departed source) {
        try {
            await(context.client().submit(new ForgetDeparture(context.table(), source.version(), source.source())));
        } catch (CatalogException e) {
            if (e.code() != ErrorCode.FORBIDDEN) {
                throw e;
            }
        }
    }

    /**
     * The table's notes can go now, and a worker that was frozen may have left a file or a hold since. But the store may have been
     * retired, which is no failure.
     */
    private void vacateAgain(Retention.Departed source, Retention retention) {
        try {
            vacate(source, retention);
        } catch (StoreException retired) {
            // Nothing is known to be left there.
        }
        vacated.add(source);
    }

    private record Vacated(
            Store store, long bytes, @Nullable String keptBecause) {}

    private Vacated vacate(Retention.Departed source, Retention retention) {
        long restoredAt = await(context.client().catalogTag()).restoredAt();
        Store store = context.stores().openToVacate(retention.catalogId(), context.table(), source, restoredAt);
        Optional<String> forgotten = ConfirmedRows.forgottenIn(store, source, retention);
        if (forgotten.isPresent()) {
            return new Vacated(store, 0, forgotten.get());
        }
        Optional<Table> living = catalog.tableUnlessDropped().filter(table -> table.id() == source.tableId());
        living.ifPresent(table -> copies.keepUncopied(table, source, store, retention));
        if (store instanceof LogStore log) {
            keepOlderHolds(log, source.tableId());
            stranded.releaseAtFormerLocations(log, source.source(), source.location(), source.version(), retention);
            if (!isTableRetained(source, retention)) {
                log.forgetCheckedForCopies(source.version());
            }
        }
        return new Vacated(store, context.stores().vacate(retention.catalogId(), context.table(), source), null);
    }

    private static boolean isTableRetained(Retention.Departed source, Retention retention) {
        return retention.stores().stream().anyMatch(used -> used.tableId() == source.tableId());
    }

    /** On a disk that is not mounted here there is nothing to free either, and another collector must still be asked to. */
    private static boolean wasFound(Retention.Departed source, long freedBytes) {
        Location location = new Location(source.location());
        try {
            return !location.isLocal()
                    || freedBytes > 0
                    || Disk.list(location.path()).stream()
                            .anyMatch(entry -> source.shown() == null
                                    || entry.getFileName().toString().startsWith("fedcat-store-"));
        } catch (IOException unreadable) {
            return false;
        }
    }

    /** Holds go by the table's name, which a restored catalog may have given to a new table. */
    private void keepOlderHolds(LogStore log, long tableId) {
        long restoredAt = await(context.client().catalogTag()).restoredAt();
        if (restoredAt > 0 && tableId > restoredAt) {
            log.keepHoldsFromBefore(restoredAt);
        }
    }

    private void reportKept(String source, Store store) {
        String wayOut = ". To free the space: fedcat backup discard %s --yes".formatted(context.table());
        reportWithheld(source, store.kept().stream().map(what -> what + wayOut).toList());
    }

    private void reportWithheld(String source, List<String> reasons) {
        if (!reasons.equals(lastWithheld.put(source, reasons))) {
            reasons.forEach(reason -> context.report(Step.WITHHELD, source, 0, reason));
        }
    }

    private static boolean isForgotten(String source, Retention retention) {
        return !source.equals(WHOLE_TABLE)
                && !source.equals(DEAD_FILES)
                && retention.stores().stream().noneMatch(store -> store.source().equals(source))
                && retention.departed().stream().noneMatch(gone -> gone.source().equals(source) && !gone.freed());
    }

    private boolean isNeededBySearch(Retention.Departed source, Table table, Retention retention) {
        return source.kind() == SourceKind.ROWS
                && source.tableId() == table.id()
                && !copies.hasCheckedLogs(table, retention);
    }

    /** A table has one hold on a log, under however many spellings it is attached. */
    private boolean isLogStillRead(Retention.Departed source, Retention retention) {
        return source.kind() == SourceKind.LOG
                && !Tenancy.of(retention.catalogId(), context.table(), source)
                        .retainedBy(retention)
                        .isEmpty();
    }

    private void free(String source, Retention retention, LongSupplier work) {
        context.report(Step.COLLECTING, source, 0, "");
        try {
            long bytes = work.getAsLong();
            if (bytes > 0) {
                String what = "freed %d bytes behind version %d".formatted(bytes, retention.horizon());
                context.report(Step.COLLECTED, source, bytes, what);
            }
        } catch (StoreException e) {
            // The survey has shown that the rows are safe, so the other stores may still be freed.
            hasLeftWork = true;
            context.reportFailure(e);
        }
    }
}
