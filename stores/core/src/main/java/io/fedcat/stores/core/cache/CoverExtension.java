package io.fedcat.stores.core.cache;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Projection;
import io.fedcat.data.util.Futures;
import io.fedcat.data.util.SharedThreads;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.cached.Chunk;
import io.fedcat.stores.cached.ChunkSchema;
import io.fedcat.stores.cached.FreshRows;
import io.fedcat.stores.cached.LaneRanges;
import io.fedcat.stores.cached.Positions;
import io.fedcat.stores.cached.Sieve;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Adds to a complete cover what was published or corrected between two cuts, at a cost that depends only on that change. It keeps
 * the rows that went to files meanwhile, so the result goes with the file stores of the cut that the cover was first made for.
 */
public final class CoverExtension {
    /** More than this is a backlog, which {@link TableCache#complete} renders in bounded memory. */
    private static final long MAX_WRITTEN_POSITIONS = 1 << 20;

    private static final long POSITIONS_PER_FILE = 1 << 16;

    /** Reading so few rows from their store again is quicker than fetching the file that has them. */
    private static final long FEW_POSITIONS = 8_192;

    /**
     * With it, a front reads new rows from their stores, which spares its callers the request for a head. It is off because that made them
     * wait over three times as long at 400,000 events a second. Turn it on only to try a slow file store with a few thousand rows a commit.
     * See journal/decisions/fewer-round-trips-in-the-front.md.
     */
    private static final boolean READS_STORES = Boolean.getBoolean("fedcat.front.reads-stores");

    private static final Executor READERS = new SharedThreads("cover-extension", 32);

    /** @param written those of its pieces that are new files, which no index lists */
    public record Result(Cover cover, List<Cover.Piece> written) {}

    private final Stores stores;
    private final Table earlier;
    private final Table later;
    private final CacheDirectory directory;

    /** @param later has the schema and the sources of {@code earlier}, and no lane that ends sooner */
    public CoverExtension(Stores stores, Table earlier, Table later, CacheDirectory directory) {
        this.stores = stores;
        this.earlier = earlier;
        this.later = later;
        this.directory = directory;
    }

    /**
     * @param cover of whole files, up to the ends of the earlier cut
     * @throws StoreException if the change is large, a row does not fit the schema, or a store fails
     */
    public Result of(Cover cover) {
        List<Cover.Piece> kept = new ArrayList<>();
        List<CompletableFuture<Cover.Piece>> written = new ArrayList<>();
        for (Source source : later.sources()) {
            if (source.kind() == SourceKind.FILES) {
                continue;
            }
            List<Cover.Piece> before = cover.pieces().stream()
                    .filter(piece -> piece.source().equals(source.name()))
                    .toList();
            if (source.kind() == SourceKind.LOG) {
                requireNoRevival(source, before);
                kept.addAll(movesIntoRows(later, source) ? stillShown(source, before) : before);
                addRecords(source, kept, written);
            } else {
                addRows(source, before, kept, written);
            }
        }
        List<Cover.Piece> files = written.stream().map(Futures::await).toList();
        kept.addAll(files);
        return new Result(new Cover(kept, List.of()), files);
    }

    /** Whether an extension drops the rows that have left this source, because its policy moves them into a row store. */
    public static boolean movesIntoRows(Table table, Source source) {
        return source.move() != null && table.source(source.move().to()).kind() == SourceKind.ROWS;
    }

    private void requireNoRevival(Source log, List<Cover.Piece> pieces) {
        if (earlier.edits().resetAt() != later.edits().resetAt()
                && !pieces.stream()
                        .allMatch(piece -> piece.file()
                                .omissions()
                                .areDeadIn(() -> stores.deadRows().of(later), log, piece.ranges()))) {
            throw new StoreException(
                    "expected the records that cached files of '%s' omit to be dead".formatted(log.name()));
        }
    }

    private static List<Cover.Piece> stillShown(Source log, List<Cover.Piece> pieces) {
        LaneVector start = log.lanes().start();
        List<Cover.Piece> shown = pieces.stream()
                .filter(piece -> piece.ranges().stream().anyMatch(range -> range.to() > start.get(range.lane())))
                .toList();
        if (shown.stream()
                .flatMap(piece -> piece.ranges().stream())
                .anyMatch(range -> range.from() < start.get(range.lane()))) {
            throw new StoreException(
                    "expected a hand-off to take whole files of '%s'; found one cut".formatted(log.name()));
        }
        return shown;
    }

    /** The publisher has mostly left them as files already. */
    private void addRecords(Source log, List<Cover.Piece> kept, List<CompletableFuture<Cover.Piece>> written) {
        LaneRanges missing = appended(log);
        if (movesIntoRows(later, log)) {
            // Those that have left already are among the row store's new rows.
            missing.take(IntStream.range(0, log.lanes().count())
                    .mapToObj(lane -> asOfNow(log, lane, 0, log.lanes().start().get(lane)))
                    .filter(left -> left.length() > 0)
                    .toList());
        }
        kept.addAll(takeWholeFiles(log, missing));
        write(log, missing, written);
    }

    /**
     * Adds the new rows. A file with a corrected or deleted one gets holes, if there are patches for them, and is else replaced. Their
     * writers have mostly left those files already.
     */
    private void addRows(
            Source rows,
            List<Cover.Piece> pieces,
            List<Cover.Piece> kept,
            List<CompletableFuture<Cover.Piece>> written) {
        Positions corrected = changedRows(rows, pieces);
        Patches newPatches = corrected.isEmpty() || READS_STORES
                ? Patches.NONE
                : stores.cache(later).patches(later, rows).filling(corrected);
        Positions unpatched = corrected.minus(newPatches.positions());
        List<LaneRange> wanted = new ArrayList<>(appended(rows).toList());
        List<Cover.Piece> next = new ArrayList<>();
        List<Cover.Piece> outdated = new ArrayList<>();
        for (Cover.Piece piece : pieces) {
            Positions named = piece.sieve().positions();
            if (piece.sieve().isPatch()) {
                next.add(piece.with(piece.sieve().narrowedTo(named.minus(corrected))));
                continue;
            }
            Cover.Piece holed = piece.with(Sieve.withHoles(named.plus(corrected.within(piece.ranges()))));
            if (unpatched.within(piece.ranges()).isEmpty()) {
                next.add(holed);
            } else {
                outdated.add(holed);
                piece.ranges().forEach(range -> wanted.add(asOfNow(rows, range.lane(), range.from(), range.to())));
            }
        }
        LaneRanges missing = new LaneRanges(wanted);
        List<Cover.Piece> found = takeWholeFiles(rows, missing);
        next.addAll(found);
        newPatches.pieces().forEach(next::add);
        kept.addAll(
                corrected.isEmpty()
                                && found.stream()
                                        .allMatch(piece -> piece.sieve().isAll())
                        ? next
                        : withEachHoleFilledOnce(rows, next));
        long copied = 0;
        for (Cover.Piece file : outdated) {
            List<LaneRange> ranges = missing.take(file.ranges());
            copied += LaneRanges.positions(ranges);
            requireFew(copied);
            if (LaneRanges.positions(ranges) > FEW_POSITIONS) {
                CacheDirectory.Selection rest = new CacheDirectory.Selection(file.file(), ranges, file.sieve());
                List<LaneRange> fresh = new Sieve(Sieve.Kind.PATCH, file.sieve().holes()).applyTo(ranges);
                written.add(start(() -> write(rows, List.of(rest), fresh, ranges)));
            } else if (!ranges.isEmpty()) {
                written.add(start(() -> write(rows, List.of(), ranges, ranges)));
            }
        }
        write(rows, missing, written);
    }

    private List<Cover.Piece> takeWholeFiles(Source source, LaneRanges missing) {
        return READS_STORES ? List.of() : stores.cache(later).takeWholeFiles(later, source, missing);
    }

    /** A patch may be among the pieces twice, and may have rows for a file that has been replaced. */
    private List<Cover.Piece> withEachHoleFilledOnce(Source rows, List<Cover.Piece> pieces) {
        Map<CachedFile, Sieve> sieves = new LinkedHashMap<>();
        pieces.stream()
                .filter(piece -> piece.sieve().isPatch())
                .forEach(patch -> sieves.merge(
                        patch.file(),
                        patch.sieve(),
                        (one, other) -> new Sieve(
                                Sieve.Kind.PART_OF_PATCH, one.positions().plus(other.positions()))));
        ChunkSchema schema = ChunkSchema.of(later, rows, TableCache.requireHome(later));
        List<Chunk> patches = new ArrayList<>();
        sieves.forEach((file, sieve) ->
                patches.add(new Chunk(file, schema, sieve.positions().hull(rows.lanes()::revisionOf), sieve)));
        return Stream.concat(
                        pieces.stream().filter(piece -> !piece.sieve().isPatch()),
                        new Patches(patches)
                                .fillingAll(Positions.union(pieces.stream()
                                        .map(piece -> piece.sieve().holes())))
                                .pieces())
                .toList();
    }

    private Positions changedRows(Source rows, List<Cover.Piece> pieces) {
        LaneBounds before = boundsBefore(rows);
        if (before.revision().equals(rows.lanes().revision())) {
            return Positions.NONE;
        }
        TableCache cache = stores.cache(later);
        if (!READS_STORES) {
            // The heads tell the differences.
            cache.findIfItAnswers(later);
        }
        long[] first = before.end().toArray();
        pieces.stream()
                .flatMap(piece -> piece.ranges().stream())
                .forEach(range -> first[range.lane()] = Math.min(first[range.lane()], range.from()));
        List<CompletableFuture<Positions>> lanes = IntStream.range(0, first.length)
                .filter(lane -> before.revisionOf(lane) != rows.lanes().revisionOf(lane))
                .mapToObj(lane -> asOfNow(rows, lane, first[lane], before.end().get(lane)))
                .filter(covered -> covered.length() > 0)
                .map(covered -> start(() -> Positions.of(
                        covered.lane(), cache.differences(later, rows, covered, before.revisionOf(covered.lane())))))
                .toList();
        return Positions.union(lanes.stream().map(Futures::await));
    }

    private void write(Source source, LaneRanges missing, List<CompletableFuture<Cover.Piece>> written) {
        // In doubles, since a tenant may publish so many positions that their sum does not fit a long.
        requireFew(
                (long) missing.toList().stream().mapToDouble(LaneRange::length).sum());
        missing.batches(POSITIONS_PER_FILE)
                .forEach(batch -> written.add(start(() -> write(source, List.of(), batch, batch))));
    }

    private Cover.Piece write(
            Source source, List<CacheDirectory.Selection> copied, List<LaneRange> fresh, List<LaneRange> all) {
        CachedFile file = directory.writeQuickly(
                later.changedAt(),
                Projection.all(later, TableCache.requireHome(later)),
                copied,
                new FreshRows(fresh, stores.lanes(later, source).prefetch(fresh, Projection.all(later, source))));
        return new Cover.Piece(source.name(), file, all, true, Sieve.ALL);
    }

    private LaneRanges appended(Source source) {
        LaneBounds before = boundsBefore(source);
        return new LaneRanges(IntStream.range(0, before.count())
                .mapToObj(lane -> asOfNow(
                        source,
                        lane,
                        before.end().get(lane),
                        source.lanes().end().get(lane)))
                .toList());
    }

    private LaneBounds boundsBefore(Source source) {
        return earlier.source(source.name()).lanes();
    }

    private static LaneRange asOfNow(Source source, int lane, long from, long to) {
        return new LaneRange(lane, from, to, source.lanes().revisionOf(lane));
    }

    private static void requireFew(long positions) {
        if (positions > MAX_WRITTEN_POSITIONS) {
            throw new StoreException(
                    "expected at most %s positions to write; found %s".formatted(MAX_WRITTEN_POSITIONS, positions));
        }
    }

    private static <T> CompletableFuture<T> start(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, READERS);
    }
}
