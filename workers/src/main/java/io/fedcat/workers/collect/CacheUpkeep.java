package io.fedcat.workers.collect;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Projection;
import io.fedcat.model.retention.PinnedRows;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.core.cache.CacheCollector;
import io.fedcat.stores.core.cache.PinnedFiles;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.turn.TableClient;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A collector's work on the table's cache. */
final class CacheUpkeep {
    /** Most pins of an old version are a query's, and end before the history is worth reading again. */
    private static final Duration PATIENCE_FOR_UNKNOWN_PIN = Duration.ofHours(1);

    private final WorkerContext context;
    private final TableClient catalog;
    private @Nullable FileStore store;
    private @Nullable CacheCollector collector;
    private long lastHorizon = -1;
    private long waitingSince;

    CacheUpkeep(WorkerContext context, TableClient catalog) {
        this.context = context;
        this.catalog = catalog;
    }

    void collect(Table table, Source home, long horizon) {
        learnWhatHolds(horizon);
        try {
            FileStore now = context.stores().files(table, home);
            if (collector == null || !now.equals(store)) {
                store = now;
                collector = new CacheCollector(now.cache(), CacheCollector.DEFAULT_GRACE);
            }
            long bytes = collector.collect(
                            catalog::retention,
                            () -> catalog.pinned()
                                    .map(pins -> new PinnedFiles(now.cache(), Projection.all(table, home), pins)))
                    + now.cache().deleteOfEndedSchemas(table.schema().id(), horizon);
            if (bytes > 0) {
                context.report(Step.COLLECTED, home.name(), bytes, "freed %d bytes of the cache".formatted(bytes));
            }
        } catch (StoreException e) {
            context.reportFailure(e);
        }
    }

    /** An update of the retention has no ends for a pin of a version that was read before the pin was taken. */
    private void learnWhatHolds(long horizon) {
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
