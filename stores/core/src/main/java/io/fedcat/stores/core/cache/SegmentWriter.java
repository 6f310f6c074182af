package io.fedcat.stores.core.cache;

import io.fedcat.data.row.Projection;
import io.fedcat.data.util.Futures;
import io.fedcat.data.util.Slices;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.Chunk;
import io.fedcat.stores.cached.ChunkSchema;
import io.fedcat.stores.cached.DecodedRange;
import io.fedcat.stores.cached.Voucher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link Block}'s new records into the cache before they are published, as <em>segments</em>, and then their {@link Head}.
 * One thread at a time may use it.
 */
public final class SegmentWriter {
    /** For how long heads list a segment. A renderer takes it into the index meanwhile. {@link HeadCollector} relies on this. */
    static final Duration LISTED_FOR = Duration.ofSeconds(20);

    /** With the range that passes this, a segment is mostly still one row group. */
    private static final long MOST_POSITIONS = 125_000;

    /** One thread encodes a segment, and takes about a tenth of a second for so many. */
    private static final long MOST_VALUES = 1_200_000;

    private static final long MOST_POSITIONS_OF_THE_WIDEST = 10_000;

    private record Recent(Chunk segment, long atNanos) {}

    /** The files of one round, which are durable. */
    public static final class Written {
        private final CacheDirectory directory;
        private final List<Recent> listed;

        private Written(CacheDirectory directory, List<Recent> listed) {
            this.directory = directory;
            this.listed = listed;
        }
    }

    private final Stores stores;
    private final Executor threads;
    private final Supplier<FormatLevel> level;
    private volatile boolean vouches;
    private volatile @Nullable Written published;

    /** @param level the catalog's, which is asked for until it allows {@link Voucher}s */
    public SegmentWriter(Stores stores, Executor threads, Supplier<FormatLevel> level) {
        this.level = level;
        this.stores = stores;
        this.threads = threads;
    }

    /**
     * @param table the cut whose ends the ranges extend
     * @param grown the ranges that will be published, exactly
     * @param decoded any of their positions. The others stay gaps, for a renderer to fill.
     * @param onEncoded runs when nothing is left but to wait for the store
     */
    public Written write(
            Table table, Block block, List<LaneRange> grown, List<DecodedRange> decoded, Runnable onEncoded) {
        long began = System.nanoTime();
        Source log = table.source(block.source());
        Source home = TableCache.requireHome(table);
        CacheDirectory directory = stores.files(table, home).cache();
        ChunkSchema schema = ChunkSchema.of(table, log, home);
        Projection columns = Projection.all(table, home);
        vouches = vouches || level.get().has(FormatLevel.LEVEL_13);

        List<List<DecodedRange>> divided = inSegments(decoded, columns.size());
        AtomicInteger unencoded = new AtomicInteger(divided.size() + 1);
        Runnable countDown = () -> {
            if (unencoded.decrementAndGet() == 0) {
                onEncoded.run();
            }
        };
        List<CompletableFuture<Chunk>> segments = divided.stream()
                .map(rows -> CompletableFuture.supplyAsync(
                        () -> {
                            List<LaneRange> ranges =
                                    rows.stream().map(DecodedRange::range).toList();
                            CacheDirectory files =
                                    vouches ? directory.vouching(Voucher.ofLog(schema, ranges)) : directory;
                            return new Chunk(
                                    files.writeSegment(table.changedAt(), columns, rows, countDown), schema, ranges);
                        },
                        threads))
                .toList();
        countDown.run();
        List<Recent> listed = new ArrayList<>(stillListed(directory, began));
        segments.forEach(segment -> listed.add(new Recent(Futures.await(segment), began)));
        // It comes last, since a reader that has found it takes its segments for durable.
        Head.write(
                directory,
                block.headOf(LaneRange.appended(log.lanes(), grown)),
                listed.stream().map(Recent::segment).toList());
        return new Written(directory, listed);
    }

    /** Notes that a round's ranges were published. Only then may heads of later ends list its segments. */
    public void published(Written round) {
        published = round;
    }

    /** Anyone may delete the cache. It is another one after a restore, whose catalog may give the same positions to other records. */
    private List<Recent> stillListed(CacheDirectory directory, long now) {
        Written last = published;
        if (last == null || !last.directory.equals(directory)) {
            return List.of();
        }
        List<Recent> young = last.listed.stream()
                .filter(recent -> now - recent.atNanos < LISTED_FOR.toNanos())
                .toList();
        return young.isEmpty() || directory.hasFile(young.get(0).segment.file().name()) ? young : List.of();
    }

    /** Of about one size, and each a good row group. */
    private static List<List<DecodedRange>> inSegments(List<DecodedRange> decoded, int columns) {
        long most =
                Math.max(MOST_POSITIONS_OF_THE_WIDEST, Math.min(MOST_POSITIONS, MOST_VALUES / Math.max(1, columns)));
        return Slices.of(decoded, each -> each.range().length(), most);
    }
}
