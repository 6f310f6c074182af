package io.fedcat.stores.core.cache;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.cached.Chunk;
import io.fedcat.stores.cached.ChunkSchema;
import io.fedcat.stores.cached.LaneRanges;
import io.fedcat.stores.cached.Positions;
import io.fedcat.stores.cached.Sieve;
import io.fedcat.stores.cached.Voucher;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Decides which files to write, so that a source is covered by whole files and by few of them. */
final class RenderPlan {
    /** The size of a file. A correction or a hand-off costs a copy of the files that it touches. */
    static final long MAX_POSITIONS = 131_072;

    /** Small files of a similar size are merged once a lane is in this many of them. */
    private static final int FAN_IN = 8;

    /** A file with this many positions of each of its lanes has few lanes, so a hand-off touches few such files. */
    private static final long SETTLED_PER_LANE = 8_192;

    /** So few that a file of at least half the full size is settled. */
    private static final int LANES_PER_SLICE = (int) (MAX_POSITIONS / 2 / SETTLED_PER_LANE);

    /** A tenant may publish any number of positions that no store has. This many take thousands of years to arrive. */
    private static final long MAX_PLANNED_POSITIONS = 1L << 56;

    /**
     * One file to write. Its rows come from cached files and, for the {@code fresh} ranges, from the store.
     *
     * @param takesWholeFiles whether it has all the rows of those files, and no others
     */
    record Job(List<CacheDirectory.Selection> copied, List<LaneRange> fresh, boolean takesWholeFiles) {
        Job(List<CacheDirectory.Selection> copied, List<LaneRange> fresh) {
            this(copied, fresh, false);
        }

        /** The same file, with the rows that some patches have for the holes of those that it copies. */
        Job filledFrom(Patches patches) {
            Positions holes = Positions.union(
                    copied.stream().map(selection -> selection.sieve().holes()));
            return holes.isEmpty()
                    ? this
                    : new Job(
                            Stream.concat(copied.stream(), patches.fillingAll(holes).selections().stream())
                                    .toList(),
                            fresh);
        }

        Chunk chunkOf(CachedFile file, ChunkSchema schema, Source source) {
            Sieve sieve = sieve();
            return new Chunk(file, schema, rangesOf(sieve, source), sieve);
        }

        Voucher voucher(ChunkSchema schema, Source source) {
            Sieve sieve = sieve();
            return source.kind() == SourceKind.LOG
                    ? Voucher.ofLog(schema, ranges())
                    : new Voucher(schema, rangesOf(sieve, source), sieve, Voucher.Staged.NONE);
        }

        /** A file that is made only of patches is a patch. */
        private Sieve sieve() {
            return ranges().isEmpty()
                    ? new Sieve(
                            Sieve.Kind.PATCH,
                            Positions.union(
                                    copied.stream().map(patch -> patch.sieve().positions())))
                    : Sieve.ALL;
        }

        private List<LaneRange> rangesOf(Sieve sieve, Source source) {
            return sieve.isPatch() ? sieve.positions().hull(source.lanes()::revisionOf) : ranges();
        }

        List<LaneRange> ranges() {
            Stream<LaneRange> cached = copied.stream()
                    .filter(selection -> !selection.sieve().isPatch())
                    .flatMap(selection -> selection.ranges().stream());
            return new LaneRanges(Stream.concat(cached, fresh.stream()).toList()).toList();
        }

        /** The same file, with the rows of a damaged file taken from the store. A merge of patches is given up. */
        Job withoutFile(String name) {
            if (!copied.stream().allMatch(selection -> selection.sieve().isAll())) {
                return new Job(List.of(), ranges());
            }
            Map<Boolean, List<CacheDirectory.Selection>> byDamage = copied.stream()
                    .collect(Collectors.partitioningBy(
                            selection -> selection.file().name().equals(name)));
            Stream<LaneRange> lost =
                    byDamage.getOrDefault(true, List.of()).stream().flatMap(selection -> selection.ranges().stream());
            return new Job(
                    byDamage.getOrDefault(false, List.of()),
                    Stream.concat(fresh.stream(), lost).toList());
        }

        Job withoutPositions(int lane, long from, long to) {
            LaneRanges rest = new LaneRanges(fresh);
            if (rest.take(List.of(LaneRange.of(lane, from, to))).isEmpty()) {
                throw new StoreException("expected position %d of lane %d among %s".formatted(from, lane, fresh));
            }
            return new Job(copied, rest.toList());
        }
    }

    private RenderPlan() {}

    /** The backlog of some neighbouring lanes, and into how many files it is cut. */
    private record Block(List<LaneRange> ranges, long slices) {
        Job slice(long index) {
            List<LaneRange> fresh = ranges.stream()
                    .map(range -> range.onFrom(boundary(range, index)).upTo(boundary(range, index + 1)))
                    .toList();
            return new Job(List.of(), new LaneRanges(fresh).toList());
        }

        private long boundary(LaneRange range, long index) {
            BigInteger passed = BigInteger.valueOf(range.length()).multiply(BigInteger.valueOf(index));
            return range.from() + passed.divide(BigInteger.valueOf(slices)).longValueExact();
        }
    }

    /**
     * Replaces each file that is only partly valid, and fills the gaps. A backlog's jobs are made only as they are taken, so
     * positions that the store lacks cost no memory.
     */
    static Stream<Job> toComplete(SourceCover cover) {
        requirePlannable(cover.gaps());
        LaneRanges gaps = new LaneRanges(cover.gaps());
        List<Job> jobs = new ArrayList<>();
        for (SourceCover.Use use : cover.uses()) {
            if (!use.isWhole()) {
                // Gaps within the file's own ranges are corrected rows, which go back among their neighbours.
                jobs.add(new Job(List.of(use.selection()), gaps.take(use.chunk().ranges())));
            }
        }
        Stream<Job> backlog = takeBacklog(gaps);
        Stream<Job> rest = gaps.batches(MAX_POSITIONS).stream().map(batch -> new Job(List.of(), batch));
        return Stream.concat(jobs.stream(), Stream.concat(backlog, rest));
    }

    private static void requirePlannable(List<LaneRange> gaps) {
        // In doubles, since the sum may not fit a long.
        double positions = gaps.stream().mapToDouble(LaneRange::length).sum();
        if (positions > MAX_PLANNED_POSITIONS) {
            throw new StoreException(
                    "expected at most %s positions of a source to be outside the cache; found %s. Move its rows to files first"
                            .formatted(MAX_PLANNED_POSITIONS, (long) positions));
        }
    }

    /**
     * Cuts a backlog across neighbouring lanes, so that each file has rows of about the same age. A file of one whole lane would
     * span all times and all rising keys, and no filter could rule it out.
     */
    private static Stream<Job> takeBacklog(LaneRanges gaps) {
        NavigableMap<Long, Block> byFirstJob = new TreeMap<>();
        long jobs = 0;
        Map<Integer, List<LaneRange>> blocks = gaps.toList().stream()
                .filter(range -> range.length() >= SETTLED_PER_LANE)
                .collect(Collectors.groupingBy(
                        range -> range.lane() / LANES_PER_SLICE, TreeMap::new, Collectors.toList()));
        for (List<LaneRange> block : blocks.values()) {
            // Rounding may add one position of each range to a slice.
            long count = LaneRanges.positions(block) / Math.max(1, MAX_POSITIONS - block.size()) + 1;
            if (count > 1) {
                byFirstJob.put(jobs, new Block(gaps.take(block), count));
                jobs += count;
            }
        }
        // Not by flatMap, whose iterator would make all of a block's jobs at once.
        return LongStream.range(0, jobs).mapToObj(job -> {
            Map.Entry<Long, Block> block = Objects.requireNonNull(byFirstJob.floorEntry(job));
            return block.getValue().slice(job - block.getKey());
        });
    }

    /** New rows arrive as files of many lanes. Merging turns them into files of few lanes, each with a long range. */
    static Stream<Job> toMerge(SourceCover cover) {
        Map<Integer, List<SourceCover.Use>> tiers = cover.uses().stream()
                .filter(use -> use.isWhole() && !isSettled(use.chunk()))
                .collect(Collectors.groupingBy(use -> tierOf(use.chunk())));
        return tiers.values().stream()
                .flatMap(RenderPlan::inGroups)
                .filter(RenderPlan::isCrowded)
                .flatMap(RenderPlan::merge);
    }

    private static boolean isSettled(Chunk chunk) {
        return chunk.positions() > MAX_POSITIONS
                || (chunk.positionsPerLane() >= SETTLED_PER_LANE && chunk.positions() >= MAX_POSITIONS / 2);
    }

    private static int tierOf(Chunk chunk) {
        return (int) (Math.log((double) chunk.positionsPerLane()) / Math.log(FAN_IN));
    }

    /**
     * Divides a tier, oldest files first, so that no lane is in more than {@link #FAN_IN} files of a group. In one merge of a whole
     * backlog each new file would read every old one, so a writer that had fallen behind would only fall further.
     */
    private static Stream<List<SourceCover.Use>> inGroups(List<SourceCover.Use> tier) {
        List<List<SourceCover.Use>> groups = new ArrayList<>();
        Map<Integer, Integer> filesByLane = new HashMap<>();
        for (SourceCover.Use use : tier.stream()
                .sorted(Comparator.comparing(each -> each.chunk().file().name()))
                .toList()) {
            if (groups.isEmpty() || use.chunk().lanes().anyMatch(lane -> filesByLane.getOrDefault(lane, 0) == FAN_IN)) {
                groups.add(new ArrayList<>());
                filesByLane.clear();
            }
            groups.get(groups.size() - 1).add(use);
            use.chunk().lanes().forEach(lane -> filesByLane.merge(lane, 1, Integer::sum));
        }
        return groups.stream();
    }

    private static boolean isCrowded(List<SourceCover.Use> tier) {
        Map<Integer, Long> filesByLane = tier.stream()
                .flatMap(use -> use.chunk().lanes().boxed())
                .collect(Collectors.groupingBy(lane -> lane, Collectors.counting()));
        return Collections.max(filesByLane.values()) >= FAN_IN;
    }

    private static Stream<Job> merge(List<SourceCover.Use> tier) {
        LaneRanges all = new LaneRanges(
                tier.stream().flatMap(use -> use.ranges().stream()).toList());
        return alignedBatches(all.toList()).map(batch -> {
            LaneRanges wanted = new LaneRanges(batch);
            List<CacheDirectory.Selection> copied = new ArrayList<>();
            for (SourceCover.Use use : tier) {
                List<LaneRange> ranges = wanted.take(use.ranges());
                if (!ranges.isEmpty()) {
                    copied.add(use.narrowedTo(ranges).selection());
                }
            }
            return new Job(copied, List.of());
        });
    }

    /** Movers take blocks of neighbouring lanes. Files that begin and end with such blocks mostly leave the log whole. */
    private static Stream<List<LaneRange>> alignedBatches(List<LaneRange> ranges) {
        long lanes = ranges.stream().mapToInt(LaneRange::lane).distinct().count();
        long lanesPerFile = Math.max(1, Long.highestOneBit(MAX_POSITIONS * lanes / LaneRanges.positions(ranges)));
        return ranges.stream().collect(Collectors.groupingBy(range -> range.lane() / lanesPerFile)).values().stream()
                .flatMap(block -> new LaneRanges(block).batches(MAX_POSITIONS).stream());
    }
}
