package io.fedcat.workers.purge;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.engines.splits.HeldCut;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.RowCounts;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.collect.Collector;
import io.fedcat.workers.fold.DeadShare;
import io.fedcat.workers.fold.Folder;
import io.fedcat.workers.turn.ConfirmedRows;
import io.fedcat.workers.turn.TableClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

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
     */
    public record Report(long rows, List<String> waiting, List<String> stuck, List<String> unreachable) {
        @JsonIgnore
        public boolean isComplete() {
            return waiting.isEmpty() && stuck.isEmpty();
        }
    }

    private final WorkerContext context;
    private final TableClient catalog;
    private final Table first;
    private final DeadSet dead;
    private final Corrected corrected;
    private final Collector collector;
    private final Map<String, Folder> folders = new HashMap<>();

    /** The files, by path, that have been found to hold none of the rows. Files never change. */
    private final Set<String> clean = new HashSet<>();

    public Purge(WorkerContext context) {
        this.context = context;
        this.catalog = new TableClient(context);
        this.first = catalog.table();
        this.dead = context.stores().deadRows().of(first);
        this.corrected =
                new Corrected(catalog.rowCounts().map(RowCounts::correctedAt).orElse(0L));
        this.collector = new Collector(context, Duration.ZERO);
    }

    public Report round() {
        Table before = table();
        for (Source files : ConfirmedRows.ownFileStores(before)) {
            folders.computeIfAbsent(
                            files.name(),
                            name -> new Folder(
                                    context, name, Duration.ZERO, Folder.DEFAULT_TARGET_BYTES, false, DeadShare.ANY))
                    .drain();
        }
        // It is read first, so that the collector has gone by a horizon at least as far on.
        Retention retention = catalog.retention();
        collector.drain();
        try (HeldCut held = CutSource.newest(context.client()).take(List.of(context.table()))) {
            Table table = requireSame(held.cut().table(context.table()));
            return new Leftovers(context.stores(), table, retention, dead, corrected, clean).report();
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
