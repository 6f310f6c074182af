package io.fedcat.workers.collect;

import static io.fedcat.client.Blocking.await;

import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.Store;
import io.fedcat.stores.Tenancy;
import io.fedcat.stores.cache.CacheCollector;
import io.fedcat.stores.cache.TableCache;
import io.fedcat.stores.error.StoreException;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.ingest.IngestNotes;
import io.fedcat.workers.turn.ConfirmedRows;
import io.fedcat.workers.turn.TableClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Frees what no version from the horizon on needs: moved records, old revisions, dropped columns, replaced files,
 * orphans, and the stores of dropped tables and detached sources. It needs no claim, because what a retention lets go is
 * never needed again, however late it is acted on.
 */
public final class Collector extends Worker {
    public static final Duration DEFAULT_EVERY = Duration.ofSeconds(30);

    private final TableClient catalog;
    private final Salvages salvages;
    private final CopyCheck copies;
    private final Set<Retention.Departed> vacated = new HashSet<>();

    /** By source, so that each reason is reported once and not in every round. */
    private final Map<String, List<String>> lastWithheld = new HashMap<>();

    private volatile boolean finished;
    private @Nullable FileStore cacheHome;
    private @Nullable CacheCollector cache;

    public Collector(WorkerContext context, Duration every) {
        super(context, every);
        this.catalog = new TableClient(context);
        this.salvages = new Salvages(context);
        this.copies = new CopyCheck(context);
    }

    @Override
    public boolean round() {
        Retention retention = catalog.retention();
        context.report(Step.SURVEYED, "", 0, "the horizon is at version " + retention.horizon());
        Optional<Table> found = catalog.tableUnlessDropped();
        if (found.filter(table -> Math.max(table.schema().id(), table.restoredAt()) > retention.version())
                .isPresent()) {
            // The retention may be of other sources than these, of an earlier table of this name, or from before a
            // restore.
            return true;
        }
        if (found.isPresent() && !surveyAndCollectFiles(found.get(), retention)) {
            return false;
        }
        Salvages.Found salvaged = salvages.find(found, retention);
        found.ifPresent(table -> collectLanesAndCache(table, retention, salvaged));
        vacated.retainAll(Set.copyOf(retention.departed()));
        for (Retention.Departed source : retention.departed()) {
            if (!vacated.contains(source)
                    && !isLogStillRead(source, retention)
                    && !salvaged.keeps(source)
                    && free(source.source(), retention, () -> vacate(source, retention))) {
                vacated.add(source);
            }
        }
        finished = found.isEmpty() && retention.stores().isEmpty() && vacated.containsAll(retention.departed());
        return false;
    }

    /** Whether the table has been dropped, and all that it left behind has been freed. */
    public boolean hasFinished() {
        return finished;
    }

    private void collectCache(Table table, Source home) {
        try {
            long bytes = cacheCollector(table, home).collect(catalog::retention);
            if (bytes > 0) {
                context.report(Step.COLLECTED, home.name(), bytes, "freed %d bytes of the cache".formatted(bytes));
            }
        } catch (StoreException e) {
            context.reportFailure(e);
        }
    }

    private CacheCollector cacheCollector(Table table, Source home) {
        FileStore store = context.stores().files(table, home);
        if (cache == null || !store.equals(cacheHome)) {
            cacheHome = store;
            cache = new CacheCollector(store.cache(), CacheCollector.DEFAULT_GRACE);
        }
        return cache;
    }

    /** Returns false if the table's rows are not known to be safe, so that nothing more may be freed. */
    private boolean surveyAndCollectFiles(Table table, Retention retention) {
        Optional<Survey> survey = Survey.of(context, table, retention.lastToken());
        if (survey.isEmpty()) {
            return false;
        }
        // The files come first, since a full disk may have no room for a confirmation until some are gone.
        collectEach(table, retention, source -> source.kind() == SourceKind.FILES);
        return survey.get().confirm();
    }

    private void collectLanesAndCache(Table table, Retention retention, Salvages.Found salvaged) {
        // The logs come first, since the search for their records needs the deleted rows that a row store is about to
        // free.
        for (SourceKind kind : List.of(SourceKind.LOG, SourceKind.ROWS)) {
            if (salvaged.keeps(table.id(), kind)) {
                table.sources().stream()
                        .filter(source -> source.kind() == kind)
                        .forEach(source -> copies.skip(table, source, retention));
            } else {
                collectEach(table, retention, source -> source.kind() == kind);
            }
        }
        TableCache.homeOf(table).ifPresent(home -> collectCache(table, home));
        table.sources().forEach(source -> context.stores().keepRoomToCollect(table, source));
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
            long bytes = store.collect(retention);
            reportKept(source.name(), store);
            return bytes;
        }
        LogStore log = context.stores().log(table, source);
        // If the log was truncated since the survey, the retention's positions name records that never moved.
        // The cut is read again, because another collector may have trimmed past the survey's.
        Optional<Table> now = catalog.tableUnlessDropped()
                .filter(same -> same.schema().id() == table.schema().id());
        if (now.isEmpty()) {
            return 0;
        }
        LaneBounds published = now.get().source(source.name()).lanes();
        log.check(published);
        copies.keepUncopied(table, source, retention);
        LaneVector start = Tenancy.of(table, source).lowest(retention, Retention.Store::start);
        if (!IngestNotes.read(context).settleBeforeTrim(table, source, start, IngestNotes.LIFE_OF_A_BATCH)) {
            return 0;
        }
        keepOlderHolds(log, table.id());
        long bytes = log.collect(retention, published);
        reportWithheld(source.name(), log.withheld(retention));
        return bytes;
    }

    private long vacate(Retention.Departed source, Retention retention) {
        long restoredAt = await(context.client().catalogTag()).restoredAt();
        Store store = context.stores().openToVacate(retention.catalogId(), context.table(), source, restoredAt);
        ConfirmedRows.forgottenIn(store, source, retention).ifPresent(why -> {
            throw new StoreException("'%s' is kept, because %s. To free it all the same: fedcat backup discard %s --yes"
                    .formatted(source.source(), why, context.table()));
        });
        if (store instanceof LogStore log) {
            keepOlderHolds(log, source.tableId());
        }
        long bytes = store.vacate(source);
        reportKept(source.source(), store);
        return bytes;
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

    /** A table has one hold on a log, under however many spellings it is attached. */
    private boolean isLogStillRead(Retention.Departed source, Retention retention) {
        return source.kind() == SourceKind.LOG
                && !Tenancy.of(retention.catalogId(), context.table(), source)
                        .retainedBy(retention)
                        .isEmpty();
    }

    /** Returns whether the store did it. */
    private boolean free(String source, Retention retention, LongSupplier work) {
        context.report(Step.COLLECTING, source, 0, "");
        try {
            long bytes = work.getAsLong();
            if (bytes > 0) {
                String what = "freed %d bytes behind version %d".formatted(bytes, retention.horizon());
                context.report(Step.COLLECTED, source, bytes, what);
            }
            return true;
        } catch (StoreException e) {
            // The survey has shown that the rows are safe, so the other stores may still be freed.
            context.reportFailure(e);
            return false;
        }
    }
}
