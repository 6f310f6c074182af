package io.fedcat.workers.collect;

import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.error.StoreException;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.turn.Catalog;
import java.time.Duration;

/**
 * Frees what no version from the horizon on needs: moved records, old revisions, dropped columns, replaced files and
 * orphans. It needs no claim, because what a retention lets go is never needed again, however late it is acted on.
 */
public final class Collector extends Worker {
    public static final Duration DEFAULT_EVERY = Duration.ofSeconds(30);

    private final Catalog catalog;

    public Collector(WorkerContext context, Duration every) {
        super(context, every);
        this.catalog = new Catalog(context);
    }

    @Override
    public boolean round() {
        Retention retention = catalog.retention();
        context.report(Step.SURVEYED, "", 0, "the horizon is at version " + retention.horizon());
        Table table = catalog.table();
        if (table.schema().id() > retention.version()) {
            // The retention may be of other sources than these, or of an earlier table of this name.
            return true;
        }
        table.sources().forEach(source -> collect(table, source, retention));
        return false;
    }

    private void collect(Table table, Source source, Retention retention) {
        context.report(Step.COLLECTING, source.name(), 0, "");
        try {
            long bytes = context.stores().open(table, source).collect(retention);
            if (bytes > 0) {
                String what = "freed %d bytes behind version %d".formatted(bytes, retention.horizon());
                context.report(Step.COLLECTED, source.name(), bytes, what);
            }
        } catch (StoreException e) {
            // One store being down is no reason to let the others fill up.
            context.reportFailure(e);
        }
    }
}
