package io.fedcat.workers.collect;

import static io.fedcat.client.Blocking.await;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.report.Concern;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.core.cache.TableCache;
import io.fedcat.workers.Sleep;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.TableClient;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** A pool's collector. Most of its rounds only ask the catalog, and it opens the stores when its {@link Agenda} says so. */
public final class PooledCollector extends Worker {
    /** A renderer alone leaves far fewer between two rounds. */
    private static final int MANY_CACHED_FILES = 16;

    private final Agenda agenda;
    private final TableClient catalog;
    private final Collector collector;
    private boolean isUnfinished;
    private Optional<Sleep> sleep = Optional.empty();

    public PooledCollector(WorkerContext context, Agenda agenda) {
        super(context, Collector.DEFAULT_EVERY);
        this.agenda = agenda;
        this.catalog = new TableClient(context);
        this.collector = new Collector(context, pause(), agenda.scope, agenda.cache);
    }

    @Override
    public boolean round() {
        sleep = Optional.empty();
        long horizon = await(context.client().clock()).horizon();
        Optional<Table> found = catalog.tableUnlessDropped();
        if (found.isEmpty()) {
            return collector.round();
        }
        Table table = found.get();
        boolean isBusy = agenda.isBusy(table);
        if (!isBusy && !isUnfinished) {
            agenda.noteHandOffs(table, () -> timeLeftInLogs(table));
        }
        if (isUnfinished || isDue(table, horizon)) {
            isUnfinished = true;
            if (collector.round()) {
                return true;
            }
            if (collector.outcome() == Collector.Outcome.UNFINISHED
                    || !concerns().isEmpty()) {
                // What is withheld or kept ends by an operator's word in a store, of which the catalog shows nothing.
                return false;
            }
            isUnfinished = false;
            agenda.noteRound(
                    table, collector.outcome() == Collector.Outcome.PAUSED ? 0 : horizon, agenda.cache.unusedFiles());
        }
        if (!isBusy) {
            agenda.cache.rest();
            sleep = Optional.of(agenda.sleep(table));
        }
        return false;
    }

    private boolean isDue(Table table, long horizon) {
        if (agenda.isRoundDue(table)) {
            if (!agenda.maySkipFirstRound(table) || hasFormerSources(table)) {
                return true;
            }
            agenda.skipFirstRound(table);
        }
        if (agenda.isFreeingDue(table, horizon)) {
            if (!catalog.retention().paused()) {
                return true;
            }
            agenda.postponeFreeing(table);
        }
        if (!agenda.isLookAtCacheDue(table)) {
            return false;
        }
        boolean isFilling = TableCache.homeOf(table)
                .filter(home ->
                        context.stores().files(table, home).cache().listFiles().size() >= MANY_CACHED_FILES)
                .isPresent();
        agenda.noteLookAtCache(table);
        return isFilling;
    }

    /** A mover takes a record while it has at least its longest stay left. */
    private Duration timeLeftInLogs(Table table) {
        try {
            return table.sources().stream()
                    .filter(source -> source.kind() == SourceKind.LOG)
                    .flatMap(log -> context.stores().log(table, log).longestStay().stream())
                    .min(Comparator.naturalOrder())
                    .orElse(Agenda.CHECK_EVERY);
        } catch (StoreException reportedByTheSurvey) {
            return Duration.ZERO;
        }
    }

    private boolean hasFormerSources(Table table) {
        Retention retention = catalog.retention();
        return !retention.departed().stream().allMatch(Retention.Departed::freed)
                || retention.stores().stream()
                        .anyMatch(store -> store.tableId() != table.id()
                                || table.find(store.source()).isEmpty());
    }

    @Override
    public Optional<Sleep> sleep() {
        return sleep;
    }

    @Override
    public List<Concern> concerns() {
        return collector.concerns();
    }
}
