package io.fedcat.recovery.purge;

import static io.fedcat.client.Blocking.await;

import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** What one search of a table's stores has found. It goes by what the stores have, and not by what the cut shows. */
final class Leftovers {
    private static final int MOST_TRIES = 10;

    private final WorkerContext context;
    private final Table table;
    private final Retention retention;
    private final List<String> waiting = new ArrayList<>();
    private final List<String> stuck = new ArrayList<>();
    private final List<String> unreachable = new ArrayList<>();
    private boolean isNeeded;
    private boolean isLeftOutOfReach;
    private long oldestRetained;

    Leftovers(WorkerContext context, Table table, Retention retention) {
        this.context = context;
        this.table = table;
        this.retention = retention;
    }

    Stores stores() {
        return context.stores();
    }

    Table table() {
        return table;
    }

    Retention retention() {
        return retention;
    }

    Stream<Source> sources(SourceKind kind) {
        return table.sources().stream().filter(source -> source.kind() == kind);
    }

    /** The version at which the table had last changed in its oldest retained cut. */
    long oldestRetained() {
        for (int tries = 1; oldestRetained == 0; tries++) {
            long horizon = await(context.client().clock()).horizon();
            try {
                oldestRetained = table.changedAt() <= horizon
                        ? table.changedAt()
                        : await(context.client()
                                        .cutAt(horizon, List.of(table.name()), context.name(), Duration.ofSeconds(1)))
                                .table()
                                .changedAt();
            } catch (CatalogException e) {
                // The table may be younger than the horizon, or the horizon may just have moved.
                if (e.code() == ErrorCode.UNKNOWN_TABLE) {
                    return 0;
                } else if (tries == MOST_TRIES) {
                    throw e;
                }
            }
        }
        return oldestRetained;
    }

    void waiting(String what) {
        waiting.add(what);
    }

    void stuck(String what) {
        stuck.add(what);
    }

    void unreachable(String what) {
        unreachable.add(what);
    }

    /** For a place that the erased rows have been in, and that may still have them. */
    void leftOutOfReach(String what) {
        unreachable(what);
        isLeftOutOfReach = true;
    }

    void noteKept(Source source) {
        stores().open(table, source)
                .kept()
                .forEach(what -> stuck("in '%s', %s. To free that: fedcat backup discard %s"
                        .formatted(source.name(), what, table.name())));
    }

    /** Notes that the newest cut still needs something that has to go. */
    void noteNeeded() {
        isNeeded = true;
    }

    boolean isNeeded() {
        return isNeeded;
    }

    boolean isEmpty() {
        return waiting.isEmpty() && stuck.isEmpty();
    }

    Purge.Report report(long rows) {
        Stream.concat(
                        retention.stores().stream()
                                .filter(store -> store.tableId() == table.id())
                                .map(Retention.Store::source),
                        retention.departed().stream()
                                .filter(gone -> gone.tableId() == table.id())
                                .map(Retention.Departed::source))
                .filter(name -> table.find(name).isEmpty())
                .distinct()
                .forEach(name -> leftOutOfReach(
                        "'%s' was detached, and is not searched. A log keeps the records that were discarded with it"
                                .formatted(name)));
        if (!table.edits().ofGraves().isEmpty()) {
            leftOutOfReach(
                    "the hashes of the latest deleted keys stay among the table's metadata, with their values in the order columns, so that a replay cannot bring their rows back."
                            + " To erase them and give that up, run 'fedcat table upsert %s%s --forget-deletes', and purge again"
                                    .formatted(table.name(), table.keyed() ? "" : " --off"));
        }
        if (retention.paused() && !waiting.isEmpty()) {
            stuck(Retention.PAUSE);
        }
        unreachable(
                "copies outside the stores, such as their backups, what a relocation left behind, a bucket's older versions, exports, the inboxes' files and the SQL servers' local copies, are not searched");
        return new Purge.Report(
                rows,
                List.copyOf(waiting),
                stuck.stream().distinct().toList(),
                List.copyOf(unreachable),
                isLeftOutOfReach);
    }
}
