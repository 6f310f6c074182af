package io.fedcat.workers.collect;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.OriginRun;
import io.fedcat.data.row.OriginTally;
import io.fedcat.data.row.Projection;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.report.RowCounts.FormerSource;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.workers.origin.Origins;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Looks for copies of rows that have left a source, in the stores that they can have moved to. It begins with the newest files
 * and positions and ends once it has found all, so it reads the whole table only if one is missing.
 */
final class CopySearch {
    /** So many positions of a row store are held in memory at once. */
    static final long PAGE = 50_000;

    private final Stores stores;
    private final Source from;
    private final List<FormerSource> formerNames;
    private final Origins wanted;
    private final Fingerprints values;
    private final Set<String> filesRead = new HashSet<>();

    /** What is still to be read of a lane of a row store. */
    private record Unread(RowStore store, Projection columns, LaneRange range) {}

    /**
     * @param formerNames under which the table has had the same log
     * @param wanted loses each origin that is found with its values
     */
    CopySearch(Stores stores, Source from, List<FormerSource> formerNames, Origins wanted, Fingerprints values) {
        this.values = values;
        this.formerNames = formerNames;
        this.stores = stores;
        this.from = from;
        this.wanted = wanted;
    }

    /** @param newest gives the table as of each call */
    void run(Supplier<Table> newest) {
        search(newest.get(), from.kind() == SourceKind.LOG);
        if (!wanted.isEmpty()) {
            // Rows may have moved on to the files, and been collected from their row store, since the first cut.
            search(newest.get(), false);
        }
    }

    /** For a row store that has been detached, where a row may have been deleted. Nothing says any more where its lanes end. */
    void searchFormer(RowStore store, Projection columns, long version) {
        for (int lane : store.confirmedRevisions(version).keySet()) {
            LongSummaryStatistics ends = new LongSummaryStatistics();
            readWholeLane(store, lane, run -> {
                ends.accept(run.position() + run.length());
                return true;
            });
            Deque<Unread> pages = new ArrayDeque<>();
            if (ends.getCount() > 0) {
                pages.add(new Unread(
                        store,
                        columns,
                        new LaneRange(lane, 0, ends.getMax(), Long.MAX_VALUE).onFrom(store.firstPosition(lane))));
            }
            while (!wanted.isEmpty() && !pages.isEmpty()) {
                readLastPage(pages);
            }
        }
    }

    /** Gives the origins of all that a lane has, with its deleted rows. */
    static void readWholeLane(RowStore store, int lane, Predicate<OriginRun> goesOnAfter) {
        for (long first = store.firstPosition(lane); first < Long.MAX_VALUE - PAGE; first += PAGE) {
            List<OriginRun> rows = store.origins(new LaneRange(lane, first, first + PAGE, Long.MAX_VALUE), true);
            if (rows.isEmpty() || !rows.stream().allMatch(goesOnAfter)) {
                return;
            }
        }
    }

    private void search(Table table, boolean rowStoresToo) {
        passOverDead(stores.deadRows().of(table));
        NewestFiles files = newestFiles(table);
        Deque<Unread> lanes = rowStoresToo ? lanesOf(table) : new ArrayDeque<>();
        // Nothing says which kind of store the rows went to, so both get the same effort.
        long fileRows = 0;
        long lanePositions = 0;
        while (!wanted.isEmpty() && !(files.isEmpty() && lanes.isEmpty())) {
            if (lanes.isEmpty()
                    || (!files.isEmpty() && fileRows + files.peek().data().rows() <= lanePositions)) {
                fileRows += read(table, files.take());
            } else {
                lanePositions += readLastPage(lanes);
            }
        }
    }

    /** A dead row needs no copy, and a compaction may have dropped the one that it had. */
    private void passOverDead(DeadSet dead) {
        if (dead.isEmpty()) {
            return;
        }
        wanted.runsBySource()
                .forEach((source, runs) -> Stream.concat(
                                Stream.of(source), formerNames.stream().map(FormerSource::name))
                        .forEach(name -> runs.forEach(run -> dead.forEach(
                                name,
                                run.lane(),
                                run.from(),
                                run.to(),
                                position -> found(new Origin(name, run.lane(), position))))));
    }

    private long read(Table table, NewestFiles.File file) {
        FileStore store = stores.files(table, file.source());
        AtomicBoolean hasAny = new AtomicBoolean();
        forEachRun(
                store.batches(file.data(), Projection.of(table, file.source(), List.of())),
                (source, run) -> hasAny.setPlain(hasAny.getPlain() || mayBeWanted(source, run)));
        if (hasAny.getPlain()) {
            forEachRun(
                    store.batches(file.data(), Projection.all(table, file.source()))
                            .map(batch -> batch.filter(row -> values.match(batch.row(row)))),
                    this::found);
        }
        filesRead.add(file.data().path());
        return file.data().rows();
    }

    private static void forEachRun(BatchReader rows, BiConsumer<String, LaneRange> action) {
        try (rows) {
            OriginTally origins = new OriginTally(action);
            for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
                origins.add(batch);
            }
            origins.finish();
        }
    }

    private boolean mayBeWanted(String source, LaneRange run) {
        return wanted.hasAnyOf(source, run) || (!formerNames.isEmpty() && wanted.hasAnyOf(from.name(), run));
    }

    /** A row that has been corrected or deleted since had arrived, so its first version counts. */
    private long readLastPage(Deque<Unread> lanes) {
        Unread lane = lanes.removeFirst();
        LaneRange page = lane.range().onFrom(lane.range().to() - PAGE);
        if (lane.store().origins(page, true).stream()
                .anyMatch(run -> mayBeWanted(run.first().source(), run.entered()))) {
            lane.store().forEachVersion(page, true, lane.columns(), row -> {
                if (values.match(row)) {
                    found(row.origin());
                }
            });
        }
        if (page.from() > lane.range().from()) {
            lanes.addLast(new Unread(lane.store(), lane.columns(), lane.range().upTo(page.from())));
        }
        return page.length();
    }

    private void found(String source, LaneRange entered) {
        if (formerNames.isEmpty()) {
            wanted.removeRun(source, entered);
        } else {
            for (long position = entered.from(); position < entered.to(); position++) {
                found(new Origin(source, entered.lane(), position));
            }
        }
    }

    private void found(Origin origin) {
        if (wanted.remove(origin)) {
            return;
        }
        for (FormerSource former : formerNames) {
            if (former.gave(origin.source(), origin.lane(), origin.position())) {
                wanted.remove(new Origin(from.name(), origin.lane(), origin.position()));
            }
        }
    }

    private NewestFiles newestFiles(Table table) {
        List<Predicate<DataFile>> bySource = wanted.runsBySource().entrySet().stream()
                .map(runs -> NewestFiles.mayHold(formerNames.isEmpty() ? runs.getKey() : null, runs.getValue()))
                .toList();
        return new NewestFiles(
                stores,
                table,
                file -> !filesRead.contains(file.path()) && bySource.stream().anyMatch(mayHold -> mayHold.test(file)));
    }

    private Deque<Unread> lanesOf(Table table) {
        Deque<Unread> lanes = new ArrayDeque<>();
        for (Source source : table.sources()) {
            for (int lane = 0;
                    source.kind() == SourceKind.ROWS && lane < source.lanes().count();
                    lane++) {
                RowStore store = stores.rows(table, source);
                LaneRange shown = LaneRange.shownBy(source, lane);
                // What has left the lane but was not collected yet counts too. It has a search of its own.
                long first = shown.to() == 0 ? 0 : store.firstPosition(lane);
                if (first < shown.to()) {
                    lanes.add(new Unread(
                            store,
                            Projection.all(table, source),
                            new LaneRange(lane, first, shown.to(), shown.revision())));
                }
            }
        }
        return lanes;
    }
}
