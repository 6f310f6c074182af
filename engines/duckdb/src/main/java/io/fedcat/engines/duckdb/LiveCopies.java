package io.fedcat.engines.duckdb;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import com.github.benmanes.caffeine.cache.Scheduler;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.Projection;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Source;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.LiveCopy;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Spares the files that are scanned again and again the {@link MaskFunction}, which triples the time of a scan. Once that has tested
 * half of a file's rows, the next scan of the same columns makes a {@link LiveCopy} that drops no row, and so decodes nothing. If rows then
 * stop dying, one without the dead rows replaces it. A copy changes no answer, and one that fails in any way is given up.
 * See journal/decisions/live-copies.md.
 */
record LiveCopies(Stores stores, TableScan scan) {
    private static final System.Logger LOG = System.getLogger(LiveCopies.class.getName());

    /** The function takes about a millisecond for so many. */
    private static final long LEAST_ROWS = 32_768;

    /** After so many scans without a new death, the dead rows are dropped. */
    private static final int STEADY_SCANS = 8;

    /** A copy of a file that has long been queried is kept for longer. Most of a busy table's files are replaced within seconds. */
    private static final Duration LEAST_KEPT = Duration.ofMinutes(1);

    private static final Duration MOST_KEPT = Duration.ofHours(1);

    /** Each holds one row group in the heap. */
    private static final Executor MAKERS = Executors.newFixedThreadPool(
            Math.min(4, (Runtime.getRuntime().availableProcessors() + 1) / 2), Threads.named("live-copies"));

    private static final Cache<Key, Scanned> SCANNED = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 8)
            .<Key, Scanned>weigher((key, scanned) -> scanned.heapBytes)
            .expireAfter(Expiry.<Key, Scanned>accessing((key, scanned) -> scanned.keptFor()))
            .scheduler(Scheduler.systemScheduler())
            .removalListener(
                    (key, scanned, cause) -> Optional.ofNullable(scanned).ifPresent(Scanned::giveUp))
            .build();

    /** The store stands for who may read the file. */
    private record Key(FileStore store, String path, long schemaId, Set<Column> columns) {}

    /**
     * How DuckDB is to leave out a file's dead rows.
     *
     * @param slot if the file is a live copy, as {@link SlotKeeper#slotFor} gave it. Otherwise the function must test its rows.
     * @param calls counts that function's calls
     */
    record Masked(LocalFile file, OptionalInt slot, LongAdder calls) {
        /** One that gets no copy. */
        Masked(LocalFile file) {
            this(file, OptionalInt.empty(), new LongAdder());
        }
    }

    /** @param atEnd is given what to run once the file is no longer read */
    Masked of(LocalFile file, Consumer<Runnable> atEnd) {
        long rows = file.split().file().rows();
        if (rows < LEAST_ROWS || sourceOf(file).showsAttachedTable()) {
            return new Masked(file);
        }
        Scanned scanned = SCANNED.asMap()
                .compute(
                        keyOf(file),
                        (key, known) -> (known == null
                                        ? new Scanned(scan.table().id(), rows)
                                        : known)
                                .weighedWith(file.dead()));
        if (scanned.beginsFirstCopy()) {
            make(file, new RoaringBitmap(), scanned);
        }
        Made made = scanned.made;
        if (made != null) {
            try {
                LocalCopyCache.Copy copy =
                        scanned.acquire(made.room).orElseThrow(() -> new IOException("it has lost its room"));
                atEnd.accept(copy::release);
                OptionalInt slot = made.slots.slotFor(file.dead(), atEnd);
                if (slot.orElse(SlotKeeper.NO_SLOT) != SlotKeeper.NO_SLOT && scanned.beginsToDrop(file.dead())) {
                    MAKERS.execute(() -> make(file, file.dead(), scanned));
                }
                if (slot.isPresent()) {
                    return new Masked(new LocalFile(file.split(), copy), slot, scanned.calls);
                }
            } catch (IOException goneOrDamaged) {
                scanned.giveUp();
            }
        }
        return new Masked(file, OptionalInt.empty(), scanned.calls);
    }

    /** Checks every byte of a file's copy, if it has one, and returns whether that was damaged. */
    boolean dropIfDamaged(LocalFile file) {
        Scanned scanned = SCANNED.getIfPresent(keyOf(file));
        Made made = scanned == null ? null : scanned.made;
        if (scanned == null || made == null) {
            return false;
        }
        try {
            made.slots.requireWhole();
            return false;
        } catch (IOException goneOrDamaged) {
            scanned.giveUp();
            return true;
        }
    }

    private void make(LocalFile file, RoaringBitmap dropped, Scanned scanned) {
        DataFile stored = file.split().file();
        Map<Room, LocalCopyCache.Copy> taken = new HashMap<>();
        try {
            stores.files(scan.table(), sourceOf(file))
                    .liveCopy(
                            new DataFile(file.path(), stored.rows(), stored.bytes(), Map.of()),
                            Projection.of(scan.table(), sourceOf(file), scan.columns()),
                            dropped,
                            bytes -> {
                                Room room = new Room(
                                        "live-" + UUID.randomUUID(),
                                        file.split().file().path(),
                                        bytes);
                                scanned.acquire(room).ifPresent(copy -> taken.put(room, copy));
                                return Optional.ofNullable(taken.get(room)).map(LocalCopyCache.Copy::path);
                            })
                    .ifPresent(live -> taken.forEach((room, copy) ->
                            scanned.replace(new Made(room, new SlotKeeper(copy.path(), live, dropped)))));
        } catch (IOException | StoreException e) {
            LOG.log(System.Logger.Level.DEBUG, () -> "Made no copy of the live rows of " + stored.path(), e);
        } finally {
            taken.values().forEach(LocalCopyCache.Copy::release);
            scanned.endMaking();
        }
    }

    private Source sourceOf(LocalFile file) {
        return scan.table().source(file.split().source());
    }

    private Key keyOf(LocalFile file) {
        return new Key(
                stores.files(scan.table(), sourceOf(file)),
                file.split().file().key(),
                scan.table().schema().id(),
                Set.copyOf(scan.columns()));
    }

    /** A place in the {@link LocalCopyCache}, which no other process shares. It goes by the path of the file that is copied. */
    private record Room(String name, String path, long bytes) {}

    private record Made(Room room, SlotKeeper slots) {}

    /** What is known of the scans of some columns of one file. */
    private static final class Scanned {
        private final long table;
        private final long rows;
        private final long firstAtNanos = System.nanoTime();
        private final LongAdder calls = new LongAdder();
        private volatile @Nullable Made made;
        private int heapBytes;
        private boolean isMaking;
        private long lastDead;
        private int steadyScans;

        Scanned(long table, long rows) {
            this.table = table;
            this.rows = rows;
        }

        /** A copy keeps its seals, and a mask or two. */
        Scanned weighedWith(RoaringBitmap mask) {
            heapBytes = (int) (1024 + (made == null ? 0 : rows / 128 + 2 * mask.getLongSizeInBytes()));
            return this;
        }

        synchronized boolean beginsFirstCopy() {
            return beginsIf(made == null && calls.sum() * Batch.MAX_ROWS >= rows / 2);
        }

        /** Counts a scan that needs a slot. */
        synchronized boolean beginsToDrop(RoaringBitmap mask) {
            steadyScans = mask.getLongCardinality() == lastDead ? steadyScans + 1 : 1;
            lastDead = mask.getLongCardinality();
            return beginsIf(steadyScans >= STEADY_SCANS);
        }

        private boolean beginsIf(boolean isDue) {
            boolean begins = isDue && !isMaking;
            isMaking |= begins;
            return begins;
        }

        synchronized void endMaking() {
            calls.reset();
            steadyScans = 0;
            isMaking = false;
        }

        Optional<LocalCopyCache.Copy> acquire(Room room) {
            return LocalCopyCache.ofThisProcess()
                    .acquire(table, new DataFile(room.path, rows, room.bytes, Map.of()), room.name);
        }

        void giveUp() {
            replace(null);
        }

        /** Queries may still be reading the old one. If they do for longer than this waits, it goes like any unused copy. */
        synchronized void replace(@Nullable Made next) {
            Optional.ofNullable(made)
                    .ifPresent(old -> CompletableFuture.delayedExecutor(10, TimeUnit.SECONDS, MAKERS)
                            .execute(() -> LocalCopyCache.ofThisProcess().forget(table, old.room.name, any -> true)));
            made = next;
        }

        Duration keptFor() {
            Duration wanted = made == null ? MOST_KEPT : LEAST_KEPT.plusNanos(2 * (System.nanoTime() - firstAtNanos));
            return wanted.compareTo(MOST_KEPT) < 0 ? wanted : MOST_KEPT;
        }
    }
}
