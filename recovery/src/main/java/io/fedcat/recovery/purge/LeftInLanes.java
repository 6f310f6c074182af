package io.fedcat.recovery.purge;

import io.fedcat.data.row.OriginRun;
import io.fedcat.data.row.Projection;
import io.fedcat.engines.splits.SalvageNote;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.MovePolicy;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.location.Tenancy;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.RowWriter;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Searches a table's logs and row stores for the dead rows of a purge. */
final class LeftInLanes {
    private static final long PAGE = 10_000;

    private final WorkerContext context;
    private final DeadSet dead;
    private final Stalls stalls;

    /** The row stores whose abandoned writes from before the purge have been erased. */
    private final Set<String> unstaged = new HashSet<>();

    LeftInLanes(WorkerContext context, DeadSet dead, Stalls stalls) {
        this.context = context;
        this.dead = dead;
        this.stalls = stalls;
    }

    void search(Leftovers found) {
        found.sources(SourceKind.LOG).forEach(log -> searchLog(found, log));
        found.sources(SourceKind.ROWS).forEach(rows -> searchRows(found, rows));
    }

    private void searchLog(Leftovers found, Source source) {
        LaneVector first = found.stores()
                .log(found.table(), source)
                .firstPositions(source.lanes().count());
        LaneVector retained = Tenancy.of(found.table(), source).lowest(found.retention(), Retention.Store::start);
        long[] shown = new long[source.lanes().count()];
        long pinned = 0;
        long untrimmed = 0;
        boolean hasMovedRecords = false;
        for (int lane = 0; lane < shown.length; lane++) {
            LaneRange range = LaneRange.shownBy(source, lane);
            long oldest = Math.max(first.get(lane), lane < retained.size() ? retained.get(lane) : 0);
            shown[lane] = dead.countIn(source.name(), range);
            pinned += countIn(source, lane, oldest, range.from());
            untrimmed += countIn(source, lane, first.get(lane), Math.min(oldest, range.from()));
            hasMovedRecords |= first.get(lane) < range.from();
        }
        noteShown(found, source, shown);
        noteMoved(found, source, pinned);
        if (untrimmed > 0) {
            found.leftOutOfReach(
                    ("%d rows that have moved on are still in the log '%s'. A topic loses them by its own retention, or once fedcat may trim it,"
                                    + " and a local log when all of their segment has moved")
                            .formatted(untrimmed, source.name()));
            found.noteKept(source);
        } else if (hasMovedRecords && !dead.isEmpty() && mayHaveTakenRowsAgain(found.table())) {
            found.leftOutOfReach(
                    "the log '%s' may have the first records of rows that were ingested again after a restore or a salvage, until it loses those records"
                            .formatted(source.name()));
            found.noteKept(source);
        }
    }

    /** Such rows have new origins, which do not lead to their first records. */
    private boolean mayHaveTakenRowsAgain(Table table) {
        return table.restoredAt() > 0 || SalvageNote.tagOf(context.client(), table.name()) != 0;
    }

    private long countIn(Source log, int lane, long from, long to) {
        return from < to ? dead.countIn(log.name(), LaneRange.of(lane, from, to)) : 0;
    }

    private void searchRows(Leftovers found, Source source) {
        RowStore store = found.stores().rows(found.table(), source);
        long[] shown = new long[source.lanes().count()];
        long moved = 0;
        for (int lane = 0; lane < shown.length; lane++) {
            LaneRange range = LaneRange.shownBy(source, lane);
            for (long from = range.to() == 0 ? 0 : store.firstPosition(lane); from < range.to(); from += PAGE) {
                for (OriginRun run : store.origins(
                        new LaneRange(lane, from, Math.min(range.to(), from + PAGE), range.revision()), true)) {
                    LaneRange entered = run.entered();
                    long left = Math.max(0, Math.min(run.length(), range.from() - run.position()));
                    moved += dead.countIn(run.first().source(), entered.upTo(entered.from() + left));
                    shown[lane] += dead.countIn(run.first().source(), entered.onFrom(entered.from() + left));
                }
            }
        }
        noteShown(found, source, shown);
        noteMoved(found, source, moved);
        if (!dead.isEmpty()) {
            eraseAbandoned(found.table(), source, store);
            // What is kept may be a copy of any row, also under an origin of the lost catalog.
            found.noteKept(source);
        }
        found.unreachable(
                "the database of '%s' may keep erased rows in its free pages and its own log".formatted(source.name()));
    }

    /** Only a lane's next write erases what a killed writer has staged, so this stages nothing there. */
    private void eraseAbandoned(Table table, Source source, RowStore store) {
        List<Integer> lanes = IntStream.range(0, source.lanes().count())
                .filter(lane -> hasStaged(source, store, lane))
                .boxed()
                .toList();
        for (int lane : lanes) {
            try (RowWriter writer = RowWriter.await(context, table, source.name(), List.of(lane))) {
                writer.stage(lane, List.of(), List.of(), List.of(), Projection.all(writer.table(), writer.source()));
            }
        }
        unstaged.add(source.name());
    }

    private boolean hasStaged(Source source, RowStore store, int lane) {
        if (store.firstPosition(lane) == Long.MAX_VALUE) {
            return false;
        }
        for (long from = source.lanes().end().get(lane); ; from += PAGE) {
            List<OriginRun> staged = store.origins(new LaneRange(lane, from, from + PAGE, Long.MAX_VALUE), true);
            if (staged.isEmpty()) {
                return false;
            }
            if (!unstaged.contains(source.name())
                    || staged.stream().anyMatch(run -> dead.countIn(run.first().source(), run.entered()) > 0)) {
                return true;
            }
        }
    }

    private static void noteMoved(Leftovers found, Source source, long rows) {
        if (rows > 0) {
            found.waiting("%d rows that have moved on are in '%s' until the horizon has passed"
                    .formatted(rows, source.name()));
        }
    }

    /** @param shown how many of the rows each lane has */
    private void noteShown(Leftovers found, Source source, long[] shown) {
        long rows = LongStream.of(shown).sum();
        if (rows == 0) {
            return;
        }
        found.noteNeeded();
        String byHand = "fedcat mover %s --from %s --to %s --leave 0s --every 0s --once"
                .formatted(
                        found.table().name(),
                        source.name(),
                        found.table().editStore().map(Source::name).orElse("FILES"));
        MovePolicy move = source.move();
        if (move == null) {
            found.stuck("%d rows are in '%s', which no policy moves. Run: %s".formatted(rows, source.name(), byHand));
            return;
        }
        Duration due = context.patience()
                .dividedBy(2)
                .plusMillis(move.leave().ms() + 2 * move.every().ms());
        int[] still = IntStream.range(0, shown.length)
                .filter(lane -> shown[lane] > 0
                        && stalls.hasLasted(
                                source.name() + " " + lane + " "
                                        + source.lanes().start().get(lane),
                                due))
                .toArray();
        if (still.length == 0) {
            found.waiting("%d rows are in '%s' until a pool moves them, after %s"
                    .formatted(rows, source.name(), move.leave()));
        } else {
            found.stuck(
                    "%d rows are in '%s', whose lanes %.200s do not move as its policy says. See 'fedcat table health', or run: %s"
                            .formatted(rows, source.name(), LaneSet.of(still), byHand));
        }
    }
}
