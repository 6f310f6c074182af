package io.fedcat.workers.keyed;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Key;
import io.fedcat.data.row.KeyReader;
import io.fedcat.data.row.Version;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Author;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.workers.turn.Activity;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Reads some columns of the live rows of one cut, on all cores. Its actions are called on many threads at once. */
record LiveRows(Stores stores, TableScan scan) {
    static LiveRows keysOf(Stores stores, Table table) {
        return new LiveRows(stores, TableScan.of(table).select(KeyReader.columnsOf(table.schema())));
    }

    /** @param unused how many of them name no row, since an edit's position is in only one author's lane */
    record Issued(DeadSet origins, long unused) {}

    /** The origins that one cut of a keyed table has issued since an earlier one with the same log. */
    static Issued between(Table earlier, Table later) {
        DeadSet.Builder issued = new DeadSet.Builder();
        long from = earlier.edits().written();
        long to = later.edits().written();
        for (Author author : Author.values()) {
            issued.add(Edits.SOURCE, LaneRange.of(author.lane(), from, to));
        }
        for (Source log : later.sources()) {
            for (int lane = 0;
                    log.kind() == SourceKind.LOG && lane < log.lanes().count();
                    lane++) {
                LaneVector end = earlier.source(log.name()).lanes().end();
                issued.add(
                        log.name(),
                        LaneRange.of(
                                lane,
                                lane < end.size() ? end.get(lane) : 0,
                                log.lanes().end().get(lane)));
            }
        }
        return new Issued(issued.build(), (Author.values().length - 1) * (to - from));
    }

    void forAll(Consumer<Batch> action) {
        readAll(splits(), action);
    }

    /** Passes on the rows with these origins. It begins with the newest rows, and ends once it has found all. */
    void forThose(DeadSet origins, Consumer<Batch> action) {
        forThose(new Issued(origins, 0), action);
    }

    void forThose(Issued issued, Consumer<Batch> action) {
        DeadSet wanted = liveAmong(issued.origins());
        List<Split> likely = newestFirst(wanted);
        AtomicLong missing = new AtomicLong(wanted.size() - issued.unused());
        for (int from = 0; from < likely.size() && missing.get() > 0; from = 2 * from + 1) {
            readAll(
                    likely.subList(from, Math.min(likely.size(), 2 * from + 1)),
                    batch -> action.accept(among(wanted, batch, missing)));
        }
    }

    /** As {@link #forThose}, on the caller's thread and one batch at a time. */
    BatchReader those(DeadSet origins) {
        DeadSet wanted = liveAmong(origins);
        AtomicLong missing = new AtomicLong(wanted.size());
        return BatchReader.concat(
                        newestFirst(wanted),
                        split -> missing.get() == 0 ? BatchReader.empty() : scan.batches(stores, split))
                .map(batch -> {
                    Activity.ofThisThread().step();
                    return among(wanted, batch, missing);
                });
    }

    /** Likewise, with the dead ones that the stores still hold. */
    BatchReader evenIfDead(DeadSet origins) {
        return BatchReader.concat(newestFirst(origins), split -> scan.withDeadOrigins(stores, split))
                .map(batch -> {
                    Activity.ofThisThread().step();
                    return batch.filter(row -> origins.contains(batch.origin(row)));
                });
    }

    /** An action for batches that have the key and the order. */
    Consumer<Batch> eachKey(BiConsumer<Key, Version> action) {
        return batch -> {
            KeyReader keys = new KeyReader(scan.table().schema(), scan.columns());
            for (int row = 0; row < batch.size(); row++) {
                action.accept(keys.key(batch, row), keys.version(batch, row));
            }
        };
    }

    private static Batch among(DeadSet wanted, Batch batch, AtomicLong missing) {
        Batch found = batch.filter(row -> wanted.contains(batch.origin(row)));
        missing.addAndGet(-found.size());
        return found;
    }

    private DeadSet liveAmong(DeadSet origins) {
        return origins.isEmpty() ? origins : origins.minus(stores.deadRows().of(scan.table()));
    }

    /** The splits that may have some of these. */
    private List<Split> newestFirst(DeadSet wanted) {
        return wanted.isEmpty()
                ? List.of()
                : splits().stream()
                        .filter(split -> mayHave(split, wanted))
                        .sorted(Comparator.comparingLong(split -> split instanceof Split.OfFile file
                                ? -Snapshot.tokenIn(file.file().path())
                                : Long.MIN_VALUE))
                        .toList();
    }

    private List<Split> splits() {
        try (Stream<Split> listed = scan.splitsThroughCache(stores, any -> true)) {
            return listed.toList();
        }
    }

    /** The threads take the largest splits first. Their progress is the caller's, who would otherwise lose its claims while it waits. */
    private void readAll(List<Split> splits, Consumer<Batch> action) {
        Activity caller = Activity.ofThisThread();
        Queue<Split> waiting = new ConcurrentLinkedQueue<>(splits.stream()
                .sorted(Comparator.comparingLong(Split::mostRows).reversed())
                .toList());
        onAllCores(waiting, split -> read(split, action.andThen(batch -> caller.step())));
    }

    /** It ends only when all its threads have, also after a failure. A late one would put dead rows over newer ones. */
    static <T> void onAllCores(Queue<T> waiting, Consumer<T> action) {
        Queue<RuntimeException> failures = new ConcurrentLinkedQueue<>();
        List.copyOf(waiting).parallelStream().forEach(any -> {
            try {
                if (failures.isEmpty()) {
                    action.accept(waiting.remove());
                }
            } catch (RuntimeException e) {
                failures.add(e);
            }
        });
        if (!failures.isEmpty()) {
            throw failures.element();
        }
    }

    private void read(Split split, Consumer<Batch> action) {
        try (BatchReader batches = scan.batches(stores, split)) {
            for (Batch batch = batches.next(); batch != null; batch = batches.next()) {
                action.accept(batch);
            }
        }
    }

    private static boolean mayHave(Split split, DeadSet wanted) {
        if (split instanceof Split.OfFile file) {
            return wanted.mostIn(file.file()) > 0;
        }
        List<LaneRange> ranges = split instanceof Split.OfCache cached
                ? cached.ranges()
                : split instanceof Split.OfLanes lanes ? lanes.ranges() : List.of(((Split.OfLane) split).range());
        return ranges.stream().anyMatch(range -> wanted.countIn(split.source(), range) > 0);
    }
}
