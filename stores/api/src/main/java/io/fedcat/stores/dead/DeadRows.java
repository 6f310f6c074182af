package io.fedcat.stores.dead;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.DataFile;
import io.fedcat.stores.Stores;
import io.fedcat.stores.Tenancy;
import io.fedcat.stores.row.Origin;
import io.fedcat.stores.row.Projection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Tells which rows are dead in a cut. Dead files and data files never change, so it remembers what it has read of each, and a new cut
 * costs only its new deaths. It is safe for any number of threads, and reads nothing for a table that has no dead row.
 */
public final class DeadRows {
    /** A file, or a list of dead files, or a data file with a dead file. */
    private record Key(Tenancy store, @Nullable String dataFile, List<DeadFile> dead) {}

    private record Known(Object value, long bytes) {}

    /** The thread that was making a value may have failed for a reason of its own, such as a cancelled query. So the others try too. */
    private record Failure() {}

    private static final Known FAILED = new Known(new Failure(), 0);

    private final Stores stores;
    private final AsyncCache<Key, Known> known = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 8)
            .<Key, Known>weigher((key, value) -> (int) Math.min(Integer.MAX_VALUE, 500 + value.bytes))
            .executor(Runnable::run)
            .buildAsync();

    public DeadRows(Stores stores) {
        this.stores = stores;
    }

    /**
     * The origins that are dead in the table's cut.
     *
     * @throws io.fedcat.stores.error.MissingDataException if a dead file is gone or damaged
     */
    public DeadSet of(Table table) {
        return of(table, table.edits().dead());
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
        return remembered(
                new Key(Tenancy.of(table, home), null, List.copyOf(files)),
                DeadSet.class,
                DeadSet::heapBytes,
                () -> last == 0
                        ? stores.files(table, home).deadFiles().read(files.get(0))
                        : of(table, files.subList(0, last)).plus(of(table, files.subList(last, last + 1))));
    }

    /**
     * The numbers, from 0, of a file's dead rows. The caller may change the bitmap. The first time that a file may have one, its origins
     * are read.
     *
     * @param source the file store that has the file. A cached file is that of {@link io.fedcat.stores.cache.TableCache#homeOf}.
     * @param file as it was listed for this table, since the ranges of its origins spare most files the reading
     */
    public RoaringBitmap mask(Table table, Source source, DataFile file) {
        RoaringBitmap mask = new RoaringBitmap();
        if (source.showsAttachedTable()) {
            return source.hasOwnersDeletes()
                    ? stores.files(table, source)
                            .ownersDeletes(Objects.requireNonNull(source.files().snapshot()), file)
                            .clone()
                    : mask;
        }
        for (DeadFile each : table.edits().ofOrigins()) {
            List<DeadFile> one = List.of(each);
            mask.or(remembered(
                    new Key(Tenancy.of(table, source), file.path(), one),
                    RoaringBitmap.class,
                    RoaringBitmap::getLongSizeInBytes,
                    () -> {
                        DeadSet dead = of(table, one);
                        return dead.mostIn(file) == 0
                                ? new RoaringBitmap()
                                : runsOf(table, source, file).rowsOf(dead);
                    }));
        }
        return mask;
    }

    /** The mask of a cached file with these positions of a log or a row store. A log's positions are its rows' origins. */
    public RoaringBitmap maskOfCached(Table table, Source lanes, List<LaneRange> ranges, DataFile file) {
        DeadSet dead = of(table);
        boolean isSpared = dead.isEmpty()
                || (lanes.kind() == SourceKind.LOG
                        && ranges.stream().allMatch(range -> dead.countIn(lanes.name(), range) == 0));
        return isSpared ? new RoaringBitmap() : mask(table, table.editStore().orElseThrow(), file);
    }

    private OriginRuns runsOf(Table table, Source source, DataFile file) {
        return remembered(
                new Key(Tenancy.of(table, source), file.path(), List.of()),
                OriginRuns.class,
                OriginRuns::heapBytes,
                () -> OriginRuns.of(
                        stores.files(table, source).batches(file, Projection.of(table, source, List.of()))));
    }

    /** Threads that want one value wait for the first. No lock is held meanwhile, since a value is made of others. */
    private <T> T remembered(Key key, Class<T> type, ToLongFunction<T> bytes, Supplier<T> make) {
        CompletableFuture<Known> own = new CompletableFuture<>();
        CompletableFuture<Known> first = known.asMap().putIfAbsent(key, own);
        Known found = first == null ? FAILED : first.join();
        if (found.value instanceof Failure) {
            Known made = FAILED;
            try {
                T value = make.get();
                made = new Known(value, bytes.applyAsLong(value));
                return value;
            } finally {
                if (made.value instanceof Failure) {
                    known.asMap().remove(key, own);
                }
                own.complete(made);
            }
        }
        return type.cast(found.value);
    }
}
