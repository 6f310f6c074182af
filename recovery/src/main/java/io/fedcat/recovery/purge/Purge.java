package io.fedcat.recovery.purge;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.fedcat.data.error.StoreException;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.engines.splits.HeldCut;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.RowCounts;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.recovery.TableRecovery;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.collect.Collector;
import io.fedcat.workers.collect.SurveyScope;
import io.fedcat.workers.event.Event;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fold.DeadShare;
import io.fedcat.workers.fold.Folder;
import io.fedcat.workers.turn.ConfirmedRows;
import io.fedcat.workers.turn.TableClient;
import io.fedcat.workers.turn.UnknownOutcomeException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * Erases the bytes of the rows that were dead when it began, and what corrections in place had replaced by then. Each {@link #round} does what can be done now, and then looks into the stores
 * themselves for what is left.
 */
public final class Purge {
    /**
     * For people.
     *
     * @param waiting what still holds such rows, and will let them go in time
     * @param stuck what holds them until somebody acts
     * @param unreachable where fedcat cannot look
     * @param leftOutOfReach whether one of those places is a source of the table that has such rows, or that may have
     */
    public record Report(
            long rows, List<String> waiting, List<String> stuck, List<String> unreachable, boolean leftOutOfReach) {
        @JsonIgnore
        public boolean isComplete() {
            return waiting.isEmpty() && stuck.isEmpty();
        }
    }

    private static final Set<ErrorCode> FINAL =
            EnumSet.of(ErrorCode.SCHEMA_CHANGED, ErrorCode.UNKNOWN_TABLE, ErrorCode.FORBIDDEN, ErrorCode.QUARANTINED);

    /** In units of the worker's patience. It is longer than the cache's grace. */
    private static final int LONG_WAIT = 3;

    private final WorkerContext context;
    private final TableClient catalog;
    private final Table first;
    private final DeadSet dead;
    private final Corrected corrected;
    private final LeftInLanes lanes;
    private final LeftInFiles files;
    private final Collector collector;
    private final Stalls stalls = new Stalls();
    private final Map<String, Folder> folders = new HashMap<>();
    private String collectorsFailure = "";

    /** The last version that was seen to need one of the rows' copies. */
    private long neededAt;

    public Purge(WorkerContext context) {
        this.context = context;
        this.catalog = new TableClient(context);
        this.first = catalog.table();
        this.neededAt = first.changedAt();
        this.dead = context.stores().deadRows().of(first);
        this.corrected =
                new Corrected(catalog.rowCounts().map(RowCounts::correctedAt).orElse(0L));
        this.lanes = new LeftInLanes(context, dead, stalls);
        this.files = new LeftInFiles(dead, stalls, context.patience().dividedBy(2));
        this.collector = new Collector(
                context.withListener(context.listener().andThen(this::noteFailure)),
                Duration.ZERO,
                SurveyScope.whole());
    }

    public Report round() {
        for (Source store : ConfirmedRows.ownFileStores(table())) {
            folders.computeIfAbsent(
                            store.name(),
                            name -> new Folder(
                                    context,
                                    name,
                                    Duration.ZERO,
                                    Folder.DEFAULT_TARGET_BYTES,
                                    false,
                                    DeadShare.anyOf(dead)))
                    .drain();
        }
        // It is read first, so that the collector has gone by a horizon at least as far on.
        Retention retention = catalog.retention();
        collectorsFailure = "";
        collector.drain();
        try (HeldCut held = CutSource.newest(context.client()).take(List.of(context.table()))) {
            Leftovers found = new Leftovers(context, requireSame(held.cut().table(context.table())), retention);
            search(found);
            stalls.endRound();
            return found.report(dead.size());
        }
    }

    /**
     * Repeats rounds until the purge is complete or stuck. It outlasts an outage of a store or of the catalog.
     *
     * @param last of the round before
     */
    public Report awaitEnd(Report last, Duration pause) {
        Report report = last;
        long succeededAt = System.nanoTime();
        while (!report.isComplete() && report.stuck().isEmpty()) {
            LockSupport.parkNanos(pause.toNanos());
            try {
                report = round();
                succeededAt = System.nanoTime();
            } catch (StoreException | CatalogException | UnknownOutcomeException e) {
                if (e instanceof CatalogException refusal && FINAL.contains(refusal.code())) {
                    throw e;
                }
                context.reportFailure(e);
                if (System.nanoTime() - succeededAt
                        > context.patience().multipliedBy(LONG_WAIT).toNanos()) {
                    report = new Report(
                            report.rows(),
                            report.waiting(),
                            List.of("every round fails: " + e.getMessage()),
                            report.unreachable(),
                            report.leftOutOfReach());
                }
            }
        }
        return report;
    }

    /** The stores are searched in the order in which rows move, so that none slips behind the search. */
    private void search(Leftovers found) {
        lanes.search(found);
        files.search(found, !found.isEmpty());
        corrected.search(found);
        awaitForgottenGraves(found);
        if (!dead.isEmpty() || corrected.version() > 0) {
            requireCollected(found);
            new TableRecovery(context)
                    .sourcesWithLostNamesakes()
                    .forEach(source -> found.stuck(
                            "beside '%s' lie the rows of a table of this name that a restore has lost. To free them: fedcat backup discard %s"
                                    .formatted(source, context.table())));
            if (found.isEmpty()) {
                files.eraseCachedBounds(found, context.patience().dividedBy(3));
            }
        } else {
            // A catalog that has gone back may have forgotten the table's only deletions.
            ConfirmedRows.requireShown(context, found.table());
        }
        if (found.isNeeded()) {
            neededAt = found.table().changedAt();
        } else if (!found.isEmpty()
                && found.retention().horizon() >= neededAt
                && stalls.hasLasted("all", context.patience().multipliedBy(LONG_WAIT))) {
            found.stuck("what is waiting has stayed although the horizon has passed it");
        }
    }

    /** They have the orders of deleted rows. A table that still has graves is told of those instead. */
    private static void awaitForgottenGraves(Leftovers found) {
        if (found.table().edits().ofGraves().isEmpty()
                && found.retention().stores().stream()
                        .filter(store -> store.tableId() == found.table().id())
                        .flatMap(store -> store.deadFiles().stream())
                        .anyMatch(path -> path.endsWith(DeadFile.GRAVES))) {
            found.waiting("older versions hold the forgotten deletes until the horizon has passed");
        }
    }

    /** Orphans and the replaced versions of corrected rows have no origin to be searched for. */
    private void requireCollected(Leftovers found) {
        for (Source source : found.table().sources()) {
            if (source.kind() != SourceKind.LOG
                    && !source.showsAttachedTable()
                    && !collector.hasCollected(source.name())) {
                String what = "'%s' has not been collected%s".formatted(source.name(), collectorsFailure);
                if (stalls.hasLasted(
                        "uncollected " + source.name(), context.patience().dividedBy(2))) {
                    found.stuck(what);
                } else {
                    found.waiting(what);
                }
            }
        }
    }

    private void noteFailure(Event event) {
        if (event.step() == Step.FAILED && collectorsFailure.isEmpty() && event.cause() != null) {
            collectorsFailure = ": " + event.cause().getMessage();
        }
    }

    private Table table() {
        return requireSame(catalog.table());
    }

    private Table requireSame(Table table) {
        if (table.id() != first.id() || table.restoredAt() != first.restoredAt()) {
            throw ErrorCode.SCHEMA_CHANGED.exception(
                    "expected the table %s that the purge began on; found that it was created again or restored",
                    table.name());
        }
        return table;
    }
}
