package io.fedcat.workers.fold;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.workers.turn.Activity;
import io.fedcat.workers.turn.TableClient;
import java.util.List;

/** An engine that opens a snapshot's metadata by itself knows nothing of dead rows. So a snapshot is closed to such engines while its files have any. */
final class PlainReaders {
    private final Stores stores;
    private final TableClient catalog;
    private final boolean onlyOpens;
    private boolean mayClose;

    /** What was last found to be as it should. */
    private List<Object> right = List.of();

    /** @param onlyOpens for a purge, which does no work for later deaths */
    PlainReaders(Stores stores, TableClient catalog, boolean onlyOpens) {
        this.onlyOpens = onlyOpens;
        this.stores = stores;
        this.catalog = catalog;
    }

    /** Whether the snapshot is open and must be closed, or the other way round. */
    boolean mustChange(Table table, Source source) {
        Snapshot snapshot = source.files().snapshot();
        if (snapshot == null || right.equals(List.of(snapshot, table.edits()))) {
            return false;
        }
        boolean closed = stores.files(table, source).isClosedToPlainReaders(snapshot);
        if (!closed && (table.edits().dead().isEmpty() || onlyOpens || !mayClose())) {
            return false;
        }
        if (closed != hasDead(table, source)) {
            return true;
        }
        right = List.of(snapshot, table.edits());
        return false;
    }

    /** An earlier release could neither salvage nor export such a store. */
    private boolean mayClose() {
        mayClose = mayClose || catalog.level().has(FormatLevel.LEVEL_18);
        return mayClose;
    }

    private boolean hasDead(Table table, Source source) {
        return stores.deadRows().stored().hasAnyDead(table, source, Activity.ofThisThread()::step);
    }
}
