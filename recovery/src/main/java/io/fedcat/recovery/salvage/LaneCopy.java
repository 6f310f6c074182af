package io.fedcat.recovery.salvage;

import static io.fedcat.client.Blocking.await;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.report.BackedUpLanes;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.RowStore;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.TableClient;
import java.util.List;

/**
 * The copy of a lane that a row store has now. It may come from before a restore or a salvage, of which only the catalog then knows.
 *
 * @param shared the latest of the table's past that the copy can have. It is all that the table shows, or what a backup showed if the
 *     copy went on with a catalog that was lost.
 */
record LaneCopy(WorkerContext context, RowStore store, String source, LaneRange shared) {
    static LaneCopy of(WorkerContext context, Table table, Source rows, int lane) {
        RowStore store = context.stores().rows(table, rows);
        LaneRange shown = LaneRange.shownBy(rows, lane);
        long newest = store.survivingRevision(shown, true);
        List<BackedUpLanes> backups = newest < table.restoredAt()
                ? await(context.client().rowCounts(table.name())).backedUp()
                : List.of();
        LaneRange shared = backups.stream()
                .filter(backup -> backup.hasLost(rows.name(), lane, newest))
                .map(backup -> backup.partOf(rows.name(), shown))
                .findFirst()
                .orElse(shown);
        return new LaneCopy(context, store, rows.name(), shared);
    }

    /** What earlier salvages gave up, unless the revision that this one goes on from knows of them all. */
    GivenUp unknownLosses(boolean keepLastWrite) {
        GivenUp noted = GivenUp.in(new TableClient(context).progress(), source, shared.lane());
        return store.survivingRevision(shared, keepLastWrite) < noted.revision() ? noted : GivenUp.NOTHING;
    }
}
