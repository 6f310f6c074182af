package io.fedcat.stores.cache;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.error.MissingDataException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The chunks that hold the rows of one log or row store in one cut, and the positions that none of them holds. This is the
 * only place that decides whether a cached row may be read.
 */
record SourceCover(Source source, List<Use> uses, List<LaneRange> gaps) {
    /** Corrected rows that are this close together are read from the store as one range. */
    private static final long NEARBY_POSITIONS = 64;

    /** @param ranges those of the chunk's positions that are to be read from it, with the cut's revisions */
    record Use(Chunk chunk, List<LaneRange> ranges) {
        boolean isWhole() {
            return LaneRanges.positions(ranges) == chunk.positions();
        }
    }

    private record LaneRevision(int lane, long revision) {}

    /** Prefers whole files to parts of files, and large files to small ones. */
    static SourceCover choose(TableCache cache, Table table, Source source, Source home, Collection<Chunk> chunks) {
        List<Use> candidates = sameSchema(table, source, home, chunks);
        // A published record never changes. Only a restore could publish its position again, and that empties the
        // cache.
        if (source.kind() == SourceKind.ROWS) {
            candidates = uncorrected(cache, table, source, candidates);
        }

        LaneRanges uncovered = LaneRanges.shownBy(source);
        List<Use> chosen = new ArrayList<>();
        List<Use> others = new ArrayList<>();
        for (Use use : candidates) {
            if (use.isWhole() && use.ranges().stream().allMatch(uncovered::containsAll)) {
                chosen.add(new Use(use.chunk(), uncovered.take(use.ranges())));
            } else {
                others.add(use);
            }
        }
        // A busy log's heads list dozens of segments that have been merged since.
        for (Use use : uncovered.isEmpty() ? List.<Use>of() : others) {
            List<LaneRange> taken = uncovered.take(use.ranges());
            if (!taken.isEmpty()) {
                chosen.add(new Use(use.chunk(), taken));
            }
        }
        return new SourceCover(source, chosen, uncovered.toList());
    }

    /** For a plan that is to leave the files at some paths alone. */
    SourceCover without(Set<String> paths) {
        return new SourceCover(
                source,
                uses.stream()
                        .filter(use -> !paths.contains(use.chunk().file().path()))
                        .toList(),
                gaps);
    }

    static SourceCover none(Source source) {
        return new SourceCover(source, List.of(), LaneRanges.shownBy(source).toList());
    }

    static Cover join(List<SourceCover> sources) {
        List<Cover.Piece> pieces = new ArrayList<>();
        List<Cover.Gap> gaps = new ArrayList<>();
        for (SourceCover cover : sources) {
            String name = cover.source.name();
            cover.uses.forEach(
                    use -> pieces.add(new Cover.Piece(name, use.chunk().file(), use.ranges(), use.isWhole())));
            cover.gaps.forEach(range -> gaps.add(new Cover.Gap(name, range)));
        }
        return new Cover(pieces, gaps);
    }

    /**
     * The chunks to remember. A whole chunk is now known to hold at the cut's revisions, which spares the next check, and keeps
     * the chunk usable after the row store has collected the revisions at which it was rendered.
     */
    Stream<Chunk> chunks() {
        return uses.stream()
                .map(use -> use.isWhole()
                        ? new Chunk(use.chunk().file(), use.chunk().schema(), use.ranges())
                        : use.chunk());
    }

    /** Each chunk's positions that the cut shows, and that read the same under the cut's schema. The largest chunk comes first. */
    private static List<Use> sameSchema(Table table, Source source, Source home, Collection<Chunk> chunks) {
        ChunkSchema schema = ChunkSchema.of(table, source, home);
        IdentityHashMap<ChunkSchema, Optional<List<Integer>>> compared = new IdentityHashMap<>();
        Map<Integer, Map<Integer, Long>> marks = new HashMap<>();
        List<Use> uses = new ArrayList<>();
        for (Chunk chunk : chunks) {
            Optional<List<Integer>> added =
                    compared.computeIfAbsent(chunk.schema(), then -> then.columnsAddedIn(schema, source));
            if (added.isEmpty()) {
                continue;
            }
            List<LaneRange> ranges = new ArrayList<>();
            for (LaneRange range : chunk.ranges()) {
                if (range.lane() >= source.lanes().count()) {
                    continue;
                }
                LaneRange shown = LaneRange.shownBy(source, range.lane());
                LaneRange usable = range.onFrom(shown.from()).upTo(shown.to());
                // In a log, only the records below its mark are known to lack a column. A restore can set a mark within
                // a chunk.
                for (int column : source.kind() == SourceKind.LOG ? added.get() : List.<Integer>of()) {
                    usable = usable.upTo(marks.computeIfAbsent(range.lane(), source.marks()::firstPositions)
                            .getOrDefault(column, 0L));
                }
                if (usable.length() > 0) {
                    ranges.add(usable);
                }
            }
            uses.add(new Use(chunk, ranges));
        }
        uses.sort(Comparator.comparingLong((Use use) -> -use.chunk().positions())
                .thenComparing(use -> use.chunk().file().path()));
        return uses;
    }

    private static List<Use> uncorrected(TableCache cache, Table table, Source source, List<Use> uses) {
        Map<LaneRevision, Optional<NavigableSet<Long>>> corrected = uses.stream()
                .flatMap(use -> use.ranges().stream())
                .map(range -> new LaneRevision(range.lane(), range.revision()))
                .collect(Collectors.toSet())
                .parallelStream()
                .collect(Collectors.toMap(cached -> cached, cached -> corrected(cache, table, source, cached)));
        return narrow(
                uses,
                range -> corrected
                        .getOrDefault(new LaneRevision(range.lane(), range.revision()), Optional.empty())
                        .map(positions -> without(range, positions))
                        .orElse(List.of()));
    }

    /** Empty if the store cannot tell. */
    private static Optional<NavigableSet<Long>> corrected(
            TableCache cache, Table table, Source source, LaneRevision cached) {
        LaneRange shown = LaneRange.shownBy(source, cached.lane());
        if (shown.revision() == cached.revision()) {
            return Optional.of(new TreeSet<>());
        }
        try {
            return Optional.of(new TreeSet<>(cache.differences(table, source, shown, cached.revision())));
        } catch (MissingDataException e) {
            return Optional.empty();
        }
    }

    private static List<LaneRange> without(LaneRange range, NavigableSet<Long> positions) {
        List<LaneRange> kept = new ArrayList<>();
        long from = range.from();
        for (long position : positions.subSet(range.from(), range.to())) {
            if (position - from >= (from == range.from() ? 1 : NEARBY_POSITIONS)) {
                kept.add(range.onFrom(from).upTo(position));
            }
            from = position + 1;
        }
        if (from < range.to()) {
            kept.add(range.onFrom(from));
        }
        return kept;
    }

    private static List<Use> narrow(List<Use> uses, Function<LaneRange, List<LaneRange>> keep) {
        return uses.stream()
                .map(use -> new Use(
                        use.chunk(),
                        use.ranges().stream().map(keep).flatMap(List::stream).toList()))
                .toList();
    }
}
