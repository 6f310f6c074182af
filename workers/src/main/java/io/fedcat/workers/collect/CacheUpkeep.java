package io.fedcat.workers.collect;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Projection;
import io.fedcat.model.retention.PinnedRows;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.cached.Chunk;
import io.fedcat.stores.core.cache.CacheCollector;
import io.fedcat.stores.core.cache.PinnedFiles;
import io.fedcat.stores.location.Tenancy;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.turn.TableClient;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A collector's work on the table's cache. It may outlast the collector. */
final class CacheUpkeep {
    /** Most pins of an old version are a query's, and end before the history is worth reading again. */
    private static final Duration PATIENCE_FOR_UNKNOWN_PIN = Duration.ofHours(1);

    private @Nullable Tenancy place;
    private @Nullable CacheCollector collector;
    private long lastHorizon = -1;
    private long waitingSince;

    int unusedFiles() {
        return collector == null ? 0 : collector.unusedFiles();
    }

    /** See {@link CacheCollector#latelyListed}. */
    List<Chunk> latelyListed() {
        return collector == null ? List.of() : collector.latelyListed();
    }

    /** Before a sleep. A file's grace counts only in the memory of one collector, so that is kept while any waits. */
    void rest() {
        if (unusedFiles() == 0) {
            collector = null;
            place = null;
        }
    }

    /** Returns whether it succeeded. */
    boolean collect(WorkerContext context, TableClient catalog, Table table, Source home, long horizon) {
        learnWhatHolds(catalog, horizon);
        try {
            FileStore now = context.stores().files(table, home);
            if (collector == null || !Tenancy.of(table, home).equals(place)) {
                place = Tenancy.of(table, home);
                collector = new CacheCollector(now.cache(), CacheCollector.DEFAULT_GRACE);
            }
            collector.reopen(now.cache());
            long bytes = collector.collect(
                            catalog::retention,
                            () -> catalog.pinned()
                                    .map(pins -> new PinnedFiles(now.cache(), Projection.all(table, home), pins)))
                    + now.cache().deleteOfEndedSchemas(table.schema().id(), horizon);
            if (bytes > 0) {
                context.report(Step.COLLECTED, home.name(), bytes, "freed %d bytes of the cache".formatted(bytes));
            }
            return true;
        } catch (StoreException e) {
            context.reportFailure(e);
            return false;
        }
    }

    /** An update of the retention has no ends for a pin of a version that was read before the pin was taken. */
    private void learnWhatHolds(TableClient catalog, long horizon) {
        if (horizon != lastHorizon) {
            lastHorizon = horizon;
            waitingSince = System.nanoTime();
        } else if (System.nanoTime() - waitingSince >= PATIENCE_FOR_UNKNOWN_PIN.toNanos()
                && catalog.pinned()
                        .filter(pins -> !pins.oldest().stream().allMatch(PinnedRows.Version::known))
                        .isPresent()) {
            waitingSince = System.nanoTime();
            catalog.forgetRetention();
        }
    }
}
