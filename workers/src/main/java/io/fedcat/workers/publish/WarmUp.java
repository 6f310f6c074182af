package io.fedcat.workers.publish;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.cache.Block;
import io.fedcat.stores.error.StoreException;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.TableClient;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does most of a publisher's work for nothing, under no claim. A process that has never done it needs seconds to load and start the stores'
 * clients. After a takeover it needs far longer, since the readers who wait for the hidden events take its cores.
 */
public final class WarmUp extends Worker {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    public WarmUp(WorkerContext context) {
        super(context, Duration.ofMillis(500));
    }

    @Override
    public boolean round() {
        try {
            Table table = new TableClient(context).table();
            table.sources().stream()
                    .filter(source -> source.kind() == SourceKind.LOG)
                    .findFirst()
                    .ifPresent(log -> practise(table, log));
        } catch (StoreException | CatalogException forItsOwnPoolToReport) {
            LOG.debug("Could not warm up on {}", context.table(), forItsOwnPoolToReport);
        }
        return false;
    }

    private void practise(Table table, Source log) {
        LogStore store = context.stores().log(table, log);
        store.check(log.lanes());
        if (log.lanes().identity() == null) {
            return;
        }
        store.heldFrom(log.lanes().count(), table.schema().id());
        if (!table.keyed() && new TableClient(context).level().has(FormatLevel.LEVEL_12)) {
            new Rehearsal(context, log.name(), false)
                    .decodeAndWrite(table, new Block(log.name(), 0, log.lanes().count() - 1));
        }
    }
}
