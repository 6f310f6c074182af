package io.fedcat.workers.collect;

import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.data.util.Slices;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.StoreAnswers;
import io.fedcat.stores.StoreThreads;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.Chunk;
import io.fedcat.stores.cached.LaneRanges;
import io.fedcat.stores.core.cache.Cover;
import io.fedcat.stores.core.cache.TableCache;
import io.fedcat.stores.dead.DeadSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Proves the usual case quickly: a log's moved records have each one equal copy, in the newest files. It compares {@link BlockSums}, and
 * reads both sides in batches on several threads. A row group that was copied as it is from a signed file is left out on both sides.
 * What it cannot prove, for whatever reason, it leaves to a {@link CopySearch}.
 */
final class BulkCheck {
    private static final StoreThreads THREADS = new StoreThreads(
            "copy-check", Math.max(2, Math.min(8, Runtime.getRuntime().availableProcessors() / 2)));

    /** Progress is noted after about so many rows. */
    private static final long ROWS_OF_A_STEP = 32_000_000;

    /** A thread fetches so many of a log's records at once. */
    private static final long RECORDS_AT_ONCE = 50_000;

    /** A compaction puts old rows in a new file, which then has fewer of the wanted ones than it seems to. */
    private static final int FURTHER_TRIES = 3;

    private final Stores stores;
    private final Table table;
    private final Source log;
    private final List<LaneRange> moved;
    private final List<Chunk> cached;
    private final BlockSums sums;
    private final DeadSet dead;

    /** By the names of the row groups of whole cached files, whether one has been found among the copies. */
    private final Map<String, Boolean> twins = new ConcurrentHashMap<>();

    /** For each lane, where the reading of the originals goes on. */
    private final Map<Integer, Long> next = new HashMap<>();

    /**
     * @param moved at most one for each lane, and none empty
     * @param cached files that may hold the records. Only those that a worker has signed stand in for the log.
     */
    BulkCheck(Stores stores, Table table, Source log, List<LaneRange> moved, List<Chunk> cached) {
        this.stores = stores;
        this.table = table;
        this.log = log;
        this.moved = moved;
        this.cached = cached;
        this.sums = new BlockSums(log.name(), moved);
        this.dead = stores.deadRows().of(table);
    }

    /**
     * Returns what is left in doubt, with at most one range for each lane.
     *
     * @param onProgress is told, during a long check, the positions below which all is proved
     */
    List<LaneRange> run(Consumer<LaneVector> onProgress) {
        NewestFiles files = new NewestFiles(stores, table, NewestFiles.mayHold(log.name(), moved));
        List<NewestFiles.File> oldestFirst = new ArrayList<>(files.take(LaneRanges.positions(moved)));
        if (oldestFirst.isEmpty()) {
            return moved;
        }
        oldestFirst.sort(Comparator.comparingLong(NewestFiles.File::token));
        Cover cover = coverOf(moved);
        if (LaneRanges.positions(cover.gaps().stream().map(Cover.Gap::range).toList()) <= ROWS_OF_A_STEP) {
            compareAtOnce(oldestFirst, cover);
        } else {
            compareInSteps(oldestFirst, onProgress);
        }
        for (int tries = 0; tries < FURTHER_TRIES && sums.lacking() > 0; tries++) {
            runAll(copiesIn(files.take(sums.lacking())));
        }
        return sums.inDoubt();
    }

    private void compareAtOnce(List<NewestFiles.File> files, Cover cover) {
        Map<Cover.Piece, List<String>> groups = new ConcurrentHashMap<>();
        runAll(cover.pieces().stream().filter(Cover.Piece::whole).map(piece -> () -> {
            List<String> names = new ArrayList<>();
            readCachedBut(piece, names::add);
            groups.put(piece, names);
            names.forEach(name -> twins.put(name, false));
        }));
        runAll(Stream.concat(copiesIn(files), originalsIn(cover, piece -> !piece.whole())));
        // The others' rows are about to be added, so no copy may be left out for them any more.
        twins.values().removeIf(found -> !found);
        runAll(groups.entrySet().stream()
                .filter(piece -> !twins.keySet().containsAll(piece.getValue()))
                .map(piece -> () -> readCachedBut(piece.getKey(), twins::containsKey)));
    }

    private void compareInSteps(List<NewestFiles.File> oldestFirst, Consumer<LaneVector> onProgress) {
        List<List<NewestFiles.File>> steps =
                Slices.of(oldestFirst, file -> file.data().rows(), ROWS_OF_A_STEP);
        for (List<NewestFiles.File> step : steps) {
            runAll(copiesIn(step));
            runAll(originalsUpTo(sums.copied()));
            onProgress.accept(proved());
        }
        runAll(originalsUpTo(moved));
    }

    private static void runAll(Stream<Runnable> work) {
        THREADS.forEach(work.toList(), Runnable::run);
    }

    private LaneVector proved() {
        LaneVector start = log.lanes().start();
        LaneVector.Editor below = start.edit(start.size());
        next.forEach(below::set);
        sums.inDoubt().forEach(range -> below.set(range.lane(), Math.min(below.get(range.lane()), range.from())));
        return below.build();
    }

    private Stream<Runnable> copiesIn(List<NewestFiles.File> files) {
        return files.stream().map(file -> () -> {
            FileStore store = stores.files(table, file.source());
            Projection columns = Projection.all(table, file.source());
            read(
                    twins.containsValue(false)
                            ? store.batchesBut(file.data(), columns, name -> twins.replace(name, false, true))
                            : store.batches(file.data(), columns),
                    sums::addCopies);
        });
    }

    /** @param ends one for each of the moved ranges */
    private Stream<Runnable> originalsUpTo(List<LaneRange> ends) {
        List<LaneRange> unread = ends.stream()
                .map(range -> range.onFrom(next.getOrDefault(range.lane(), range.from())))
                .filter(range -> range.length() > 0)
                .toList();
        ends.forEach(range -> next.put(range.lane(), range.to()));
        return originalsIn(coverOf(unread), any -> true);
    }

    private Cover coverOf(List<LaneRange> ranges) {
        return stores.cache(table).signed().formerly(table, log, ranges, cached);
    }

    private Stream<Runnable> originalsIn(Cover cover, Predicate<Cover.Piece> wanted) {
        return Stream.concat(
                cover.pieces().stream().filter(wanted).map(piece -> () -> readCached(piece)),
                fetches(cover.gaps()).stream().map(ranges -> () -> readLog(ranges)));
    }

    private void readCachedBut(Cover.Piece whole, Predicate<String> isLeftOut) {
        Source home = TableCache.homeOf(table).orElseThrow();
        readOriginals(
                whole.ranges(),
                () -> stores.files(table, home)
                        .batchesBut(whole.file().listed(), Projection.all(table, home), isLeftOut));
    }

    private void readCached(Cover.Piece piece) {
        Source home = TableCache.homeOf(table).orElseThrow();
        readOriginals(
                piece.ranges(),
                () -> stores.files(table, home)
                        .cache()
                        .read(piece.file().listed(), piece.ranges(), piece.sieve(), Projection.all(table, home)));
    }

    private void readLog(List<LaneRange> ranges) {
        Projection columns = stores.deadRows().pastDeadMisfits(table, Projection.all(table, log));
        readOriginals(
                ranges, () -> BatchReader.concat(ranges, stores.log(table, log).prefetch(ranges, columns)));
    }

    private void readOriginals(List<LaneRange> ranges, Supplier<BatchReader> open) {
        try {
            read(open.get(), sums::addOriginals);
        } catch (OutOfReachException e) {
            throw e;
        } catch (StoreException explainedByTheSearch) {
            ranges.forEach(sums::noteUnread);
        }
    }

    /** A dead row needs no copy, and a compaction may have dropped the one that it had. */
    private void read(BatchReader rows, Consumer<Batch> action) {
        try (rows) {
            for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
                action.accept(dead.dropFrom(batch));
                // A check that waits for these threads does not hang.
                StoreAnswers.noteOne();
            }
        }
    }

    /** Each has at most one range of a lane. */
    private static List<List<LaneRange>> fetches(List<Cover.Gap> gaps) {
        List<List<LaneRange>> fetches = new ArrayList<>();
        Map<Integer, LaneRange> fetch = new LinkedHashMap<>();
        long records = 0;
        for (Cover.Gap gap : gaps) {
            for (long from = gap.range().from(); from < gap.range().to(); from += RECORDS_AT_ONCE) {
                LaneRange range = gap.range().onFrom(from).upTo(from + RECORDS_AT_ONCE);
                if (records + range.length() > RECORDS_AT_ONCE || fetch.containsKey(range.lane())) {
                    fetches.add(List.copyOf(fetch.values()));
                    fetch.clear();
                    records = 0;
                }
                fetch.put(range.lane(), range);
                records += range.length();
            }
        }
        if (!fetch.isEmpty()) {
            fetches.add(List.copyOf(fetch.values()));
        }
        return fetches;
    }
}
