package io.fedcat.stores.core;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.data.util.SharedReads;
import io.fedcat.data.util.SharedThreads;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.dead.OriginRuns;
import io.fedcat.stores.dead.SettledDeaths;
import io.fedcat.stores.location.Tenancy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Tells which rows are dead in a cut. Dead files and data files never change, so it remembers what it has read of each, and a new cut
 * costs only its new deaths. It is safe for any number of threads, and reads nothing for a table that has no dead row.
 */
public final class DeadRows {
    private record FileKey(Tenancy store, String path) {}

    private record SetKey(Tenancy store, List<DeadFile> dead) {}

    private record ChangeKey(Tenancy store, List<DeadFile> from, List<DeadFile> to) {}

    private record MasksKey(Tenancy store, DeadFile beside) {}

    private record CutKey(Tenancy store, @Nullable Snapshot snapshot, List<Manifest> loose, List<DeadFile> dead) {
        static CutKey of(Table table, Source source) {
            return new CutKey(
                    Tenancy.of(table, source),
                    source.files().snapshot(),
                    source.files().manifests(),
                    table.edits().dead());
        }
    }

    private record AllMasks(Map<String, RoaringBitmap> byPath) {}

    private record Beside(List<SettledDeaths> settled) {}

    /** Origins return to life if the second cut is the older one, or after a reset. */
    private record Change(DeadSet died, DeadSet revived) {}

    /** @param ranges for a cached file of a log, the positions for which it is known to be right. Otherwise there are none. */
    private record Mask(List<DeadFile> dead, List<LaneRange> ranges, RoaringBitmap rows) {}

    private record Known(Object value, long bytes) {}

    /** A busy table has several cuts a second, and what is worked out for one is soon of no use. */
    private static final Duration CUT_LIFE = Duration.ofSeconds(5);

    private static final Duration FILE_LIFE = Duration.ofDays(1);
    private static final int HEAP_PER_RANGE = 48;

    /** A silent store must not gather threads. */
    private static final int MOST_READS_AHEAD = 16;

    private static final Executor READERS = new SharedThreads("dead-files", 2 * MOST_READS_AHEAD);

    private final Stores stores;
    private final Semaphore readsAhead = new Semaphore(MOST_READS_AHEAD);
    private final SharedReads<Object, Known> reads = new SharedReads<>();

    private final Cache<Object, Known> known = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 8)
            .<Object, Known>weigher((key, value) -> weightOf(value.bytes))
            .expireAfter(Expiry.<Object, Known>accessing((key, value) -> isOfOneCut(key) ? CUT_LIFE : FILE_LIFE))
            .executor(Runnable::run)
            .build();

    /** Each file's mask in the cut that was last asked about. */
    private final Cache<FileKey, Mask> masks = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 16)
            .<FileKey, Mask>weigher((key, mask) ->
                    weightOf(mask.rows.getLongSizeInBytes() + (long) HEAP_PER_RANGE * mask.ranges.size()))
            .executor(Runnable::run)
            .build();

    /** They are made again now and then, since a folder may have settled more. */
    private final Cache<CutKey, CutMasks> cuts = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 32)
            .<CutKey, CutMasks>weigher((key, cut) -> weightOf(cut.heapBytes()))
            .expireAfterWrite(CUT_LIFE)
            .executor(Runnable::run)
            .build();

    private final SharedReads<CutKey, CutMasks> cutReads = new SharedReads<>();
    private final StoredMasks stored;

    public DeadRows(Stores stores) {
        this.stores = stores;
        this.stored = new StoredMasks(stores, this);
    }

    /** For those who write them. */
    public StoredMasks stored() {
        return stored;
    }

    /**
     * The masks that are not empty, by path, of all the files of one of the table's own stores. Nobody may change them. It reads only what
     * is new, unless there are deaths that nobody has settled.
     *
     * @param source may be that of an earlier cut
     */
    public Map<String, RoaringBitmap> masks(Table table, Source source) {
        return masks(table, source, () -> {});
    }

    /** @param onProgress is told of each step of a long search */
    public Map<String, RoaringBitmap> masks(Table table, Source source, Runnable onProgress) {
        if (table.edits().deadOrigins() == 0) {
            return Map.of();
        }
        return remembered(
                        CutKey.of(table, source),
                        AllMasks.class,
                        all -> all.byPath.values().stream()
                                .mapToLong(rows -> HEAP_PER_RANGE + rows.getLongSizeInBytes())
                                .sum(),
                        () -> new AllMasks(findMasks(table, source, onProgress)))
                .byPath;
    }

    private Map<String, RoaringBitmap> findMasks(Table table, Source source, Runnable onProgress) {
        Map<String, RoaringBitmap> all = new HashMap<>();
        DeadSet homeless = of(table);
        if (source.files().snapshot() != null) {
            SettledDeaths settled = stored.all(table, source, onProgress);
            CutMasks cut = new CutMasks(settled, of(table), Set.of());
            homeless = cut.homeless();
            for (SettledDeaths.InFile some : settled.files().values()) {
                all.put(
                        some.file().path(),
                        cut.of(some.file())
                                .orElseGet(() ->
                                        originsIn(table, source).of(some.file()).rowsOf(of(table))));
            }
            all.values().removeIf(RoaringBitmap::isEmpty);
        }
        if (!homeless.isEmpty()) {
            new OriginSearch(homeless)
                    .in(stored.looseFiles(table, source).iterator(), originsIn(table, source), () -> true)
                    .forEach(some -> all.put(some.file().path(), some.rows()));
        }
        return Collections.unmodifiableMap(all);
    }

    /** As {@link #mask}, for a file that this very source lists. It is seldom opened, since most deaths are settled. */
    public RoaringBitmap maskOfListed(Table table, Source source, DataFile file) {
        if (source.showsAttachedTable()
                || source.files().snapshot() == null
                || table.edits().deadOrigins() == 0
                || originsIn(table, source).atHand(file).isPresent()) {
            return mask(table, source, file);
        }
        if (!of(table).mayBeIn(file)) {
            return new RoaringBitmap();
        }
        CutKey key = CutKey.of(table, source);
        CutMasks cut = Objects.requireNonNullElseGet(
                cuts.getIfPresent(key),
                () -> cutReads.get(key, () -> {
                    CutMasks made =
                            new CutMasks(stored.atHand(table, source), of(table), stored.loosePaths(table, source));
                    cuts.put(key, made);
                    return made;
                }));
        return cut.of(file).map(RoaringBitmap::clone).orElseGet(() -> mask(table, source, file));
    }

    OriginSearch.Origins originsIn(Table table, Source source) {
        Tenancy store = Tenancy.of(table, source);
        return new OriginSearch.Origins() {
            @Override
            public Optional<OriginRuns> atHand(DataFile file) {
                return Optional.ofNullable(known.getIfPresent(new FileKey(store, file.key())))
                        .map(found -> (OriginRuns) found.value);
            }

            @Override
            public OriginRuns of(DataFile file) {
                return remembered(
                        new FileKey(store, file.key()),
                        OriginRuns.class,
                        OriginRuns::heapBytes,
                        () -> stores.files(table, source).originsOf(file));
            }
        };
    }

    List<SettledDeaths> masksBeside(Table table, DeadFile file) {
        Source home = table.editStore().orElseThrow();
        return remembered(
                        new MasksKey(Tenancy.of(table, home), file),
                        Beside.class,
                        all -> all.settled.stream()
                                .mapToLong(SettledDeaths::heapBytes)
                                .sum(),
                        () -> new Beside(stores.files(table, home).maskFiles().of(file)))
                .settled;
    }

    /**
     * The origins that are dead in the table's cut.
     *
     * @throws io.fedcat.data.error.MissingDataException if a dead file is gone or damaged
     */
    public DeadSet of(Table table) {
        return of(table, table.edits().dead());
    }

    /** Begins to read a cut's new dead files, for a caller who has other requests to wait for. That caller meets any failure later. */
    public void expect(Table table) {
        expect(table, table.edits().ofOrigins());
    }

    private void expect(Table table, List<DeadFile> files) {
        for (int i = files.size() - 1; i >= 0; i--) {
            SetKey one = new SetKey(Tenancy.of(table, table.editStore().orElseThrow()), List.of(files.get(i)));
            if (!known.asMap().containsKey(one) && !reads.isUnderWay(one) && readsAhead.tryAcquire()) {
                var unused = CompletableFuture.runAsync(() -> of(table, one.dead), READERS)
                        .whenComplete((read, failure) -> readsAhead.release());
            }
        }
    }

    /** The same columns, whose readers pass over a log's records that cannot be decoded, if those are dead. */
    public Projection pastDeadMisfits(Table table, Projection columns) {
        return columns.kind() != SourceKind.LOG || table.edits().dead().isEmpty()
                ? columns
                : columns.asking(
                        (lane, position, why, raw) -> of(table).contains(new Origin(columns.source(), lane, position)));
    }

    /** The origins in some of the table's dead files. */
    public DeadSet of(Table table, List<DeadFile> listed) {
        List<DeadFile> files =
                listed.stream().filter(file -> !file.holdsGraves()).toList();
        if (files.isEmpty()) {
            return DeadSet.NONE;
        }
        Source home = table.editStore().orElseThrow();
        int last = files.size() - 1;
        return remembered(new SetKey(Tenancy.of(table, home), files), DeadSet.class, DeadSet::heapBytes, () -> {
            if (last == 0) {
                return stores.files(table, home).deadFiles().read(files.get(0));
            }
            // The others are read meanwhile.
            expect(table, files.subList(1, last + 1));
            return of(table, files.subList(0, last)).plus(of(table, files.subList(last, last + 1)));
        });
    }

    /**
     * The numbers, from 0, of a file's dead rows. The caller may change the bitmap. The first time that a file may have one, its origins
     * are read.
     *
     * @param source the file store that has the file. A cached file is that of {@link io.fedcat.stores.core.cache.TableCache#homeOf}.
     * @param file as it was listed for this table, since the ranges of its origins spare most files the reading
     */
    public RoaringBitmap mask(Table table, Source source, DataFile file) {
        if (source.showsAttachedTable()) {
            return source.hasOwnersDeletes()
                    ? stores.files(table, source)
                            .ownersDeletes(Objects.requireNonNull(source.files().snapshot()), file)
                            .clone()
                    : new RoaringBitmap();
        }
        return mask(
                table,
                source,
                file,
                List.of(),
                dead -> dead.mostIn(file) > 0,
                () -> stores.files(table, source).originsOf(file));
    }

    /**
     * The mask of a cached file with these positions of a log or a row store. A log's positions are its rows' origins.
     *
     * @param origins reads the file's, if they are needed and not known
     */
    public RoaringBitmap maskOfCached(
            Table table, Source lanes, List<LaneRange> ranges, DataFile file, Supplier<OriginRuns> origins) {
        if (table.edits().dead().isEmpty()) {
            return new RoaringBitmap();
        }
        List<LaneRange> positions = lanes.kind() == SourceKind.LOG ? ranges : List.of();
        Predicate<DeadSet> mayHave = dead ->
                positions.isEmpty() || positions.stream().anyMatch(range -> dead.countIn(lanes.name(), range) > 0);
        return mask(table, table.editStore().orElseThrow(), file, positions, mayHave, origins);
    }

    /** How many of some origins a file of one of the table's own stores has. */
    public long countIn(Table table, Source source, DataFile file, DeadSet origins) {
        return origins.mayBeIn(file)
                ? originsIn(table, source).of(file).rowsOf(origins).getLongCardinality()
                : 0;
    }

    private RoaringBitmap mask(
            Table table,
            Source source,
            DataFile file,
            List<LaneRange> ranges,
            Predicate<DeadSet> mayHave,
            Supplier<OriginRuns> origins) {
        List<DeadFile> dead = table.edits().dead();
        if (dead.isEmpty()) {
            return new RoaringBitmap();
        }
        FileKey key = new FileKey(Tenancy.of(table, source), file.key());
        Optional<Mask> last =
                Optional.ofNullable(masks.getIfPresent(key)).filter(mask -> haveSamePositions(mask.ranges, ranges));
        if (last.isPresent() && last.get().dead.equals(dead)) {
            return last.get().rows.clone();
        }
        Function<DeadSet, RoaringBitmap> rowsOf = some -> !some.isEmpty() && mayHave.test(some)
                ? remembered(key, OriginRuns.class, OriginRuns::heapBytes, origins)
                        .rowsOf(some)
                : new RoaringBitmap();
        Optional<Change> change = last.flatMap(mask -> changeSince(table, mask.dead));
        RoaringBitmap rows = rowsOf.apply(change.map(Change::died).orElseGet(() -> of(table)));
        if (change.isPresent()) {
            rows.or(last.orElseThrow().rows);
            rows.andNot(rowsOf.apply(change.get().revived));
        }
        masks.put(key, new Mask(dead, ranges, rows));
        return rows.clone();
    }

    /** Empty unless the other cut's dead files are still remembered, since they may have been collected by now. */
    private Optional<Change> changeSince(Table table, List<DeadFile> before) {
        List<DeadFile> now = table.edits().dead();
        Tenancy store = Tenancy.of(table, table.editStore().orElseThrow());
        List<DeadSet> replaced = new ArrayList<>();
        for (DeadFile file : before) {
            if (!file.holdsGraves() && !now.contains(file)) {
                Known found = known.getIfPresent(new SetKey(store, List.of(file)));
                if (found == null || !(found.value instanceof DeadSet set)) {
                    return Optional.empty();
                }
                replaced.add(set);
            }
        }
        return Optional.of(remembered(
                new ChangeKey(store, before, now),
                Change.class,
                change -> change.died.heapBytes() + change.revived.heapBytes(),
                () -> {
                    DeadSet came = of(
                            table,
                            now.stream().filter(file -> !before.contains(file)).toList());
                    DeadSet went = replaced.stream().reduce(DeadSet.NONE, DeadSet::plus);
                    DeadSet revived = went.minus(came);
                    return new Change(came.minus(went), revived.isEmpty() ? revived : revived.minus(of(table)));
                }));
    }

    private static boolean haveSamePositions(List<LaneRange> some, List<LaneRange> others) {
        return some.size() == others.size()
                && IntStream.range(0, some.size())
                        .allMatch(i -> some.get(i).lane() == others.get(i).lane()
                                && some.get(i).from() == others.get(i).from()
                                && some.get(i).to() == others.get(i).to());
    }

    private static boolean isOfOneCut(Object key) {
        return key instanceof ChangeKey
                || key instanceof CutKey
                || key instanceof MasksKey
                || (key instanceof SetKey set && set.dead.size() > 1);
    }

    static int weightOf(long bytes) {
        return (int) Math.min(Integer.MAX_VALUE, 500 + bytes);
    }

    private <T> T remembered(Object key, Class<T> type, ToLongFunction<T> bytes, Supplier<T> make) {
        Supplier<Known> once = () -> Objects.requireNonNullElseGet(known.getIfPresent(key), () -> {
            T value = make.get();
            Known made = new Known(value, bytes.applyAsLong(value));
            known.put(key, made);
            return made;
        });
        return type.cast(Objects.requireNonNullElseGet(known.getIfPresent(key), () -> reads.get(key, once)).value);
    }
}
