package io.fedcat.workers.turn;

import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.workers.WorkerContext;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A restored table is untouched until its first write to a row or file store. Until then a salvage can bring back what it lacks from
 * what the stores were given after the backup. Afterwards it could undo a deletion, or double rows that were sent again.
 */
public final class Untouched {
    private Untouched() {}

    public static boolean is(Table table) {
        return table.restoredAt() > 0 && lastWrite(table) < table.restoredAt();
    }

    /** The highest token of the table's revisions, snapshots and manifests, or 0. */
    public static long lastWrite(Table table) {
        return table.sources().stream().flatMapToLong(Untouched::tokensOf).max().orElse(0);
    }

    /**
     * Whoever is about to write rows or files calls this first.
     *
     * @throws StoreException if the table is untouched, and any of its stores lacks something or cannot be asked, or has {@link StrandedRows}
     */
    public static void requireWhole(WorkerContext context, Table table) {
        requireSoundStores(context, table);
        requireNoStrandedRows(context, table);
    }

    /** The part of {@link #requireWhole} that reads no rows. */
    public static void requireSoundStores(WorkerContext context, Table table) {
        if (!is(table)) {
            return;
        }
        for (Source source : table.sources()) {
            try {
                context.stores().requireSound(table, source);
                if (source.kind() == SourceKind.LOG) {
                    requireGainedLanesWhole(context.stores().log(table, source), source);
                }
            } catch (MissingDataException e) {
                // After a long pause, another writer may have come first, and the collector after it.
                if (is(new TableClient(context).table())) {
                    throw new MissingDataException(
                            ("nothing was written, because '%s' lacks data, and a write would keep a salvage from bringing the"
                                            + " backup's rows back. Bring the store back, or run: fedcat salvage %s")
                                    .formatted(source.name(), table.name()),
                            e);
                }
            }
        }
    }

    /** The part of {@link #requireWhole} that may read as many rows as the table has. */
    public static void requireNoStrandedRows(WorkerContext context, Table table) {
        Optional<String> gone = StrandedRows.findSource(context, table);
        if (gone.isPresent() && is(new TableClient(context).table())) {
            throw new MissingDataException(
                    ("nothing was written, because rows moved after the backup from '%s', which has since been detached, replaced or"
                                    + " relocated, and a write would keep a salvage from bringing them back. Run: fedcat salvage %s")
                            .formatted(gone.get(), table.name()));
        }
    }

    /** The table has yet to take the lanes that its log has gained since the backup, so no survey of its bounds looks at them. */
    private static void requireGainedLanesWhole(LogStore store, Source log) {
        LaneVector floor = store.floor(store.ends(log.lanes().count()).size());
        for (int lane = log.lanes().count(); lane < floor.size(); lane++) {
            if (floor.get(lane) > 0) {
                throw new MissingDataException(
                        "expected all records of the new lane %d; found that a collector has let go of those below %d"
                                .formatted(lane, floor.get(lane)));
            }
        }
    }

    private static LongStream tokensOf(Source source) {
        return switch (source.kind()) {
            case LOG -> LongStream.empty();
            case ROWS -> LongStream.of(source.lanes().revision().toArray());
            case FILES ->
                Stream.concat(
                                Stream.ofNullable(source.files().snapshot()).map(Snapshot::metadata),
                                source.files().manifests().stream().map(Manifest::path))
                        .mapToLong(Snapshot::tokenIn);
        };
    }
}
