package io.fedcat.stores.core.cache;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.Chunk;
import io.fedcat.stores.cached.ChunkSchema;
import io.fedcat.stores.cached.LaneRanges;
import io.fedcat.stores.cached.Positions;
import io.fedcat.stores.cached.Sieve;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The chunks that hold the rows of one log or row store in one cut, and the positions that none of them holds. This is the
 * only place that decides whether a cached row may be read.
 *
 * @param patches they fill exactly the holes of the uses
 */
record SourceCover(Source source, List<Use> uses, Patches patches, List<LaneRange> gaps) {

    /** @param ranges those of the chunk's positions that are to be read from it, with the cut's revisions */
    record Use(Chunk chunk, List<LaneRange> ranges, Sieve sieve) {
        Use(Chunk chunk, List<LaneRange> ranges) {
            this(chunk, ranges, Sieve.ALL);
        }

        Use narrowedTo(List<LaneRange> fewer) {
            return new Use(chunk, fewer, Sieve.withHoles(sieve.holes().within(fewer)));
        }

        CacheDirectory.Selection selection() {
            return new CacheDirectory.Selection(chunk.file(), ranges, sieve);
        }

        Cover.Piece piece() {
            return new Cover.Piece(chunk.schema().source(), chunk.file(), ranges, isWhole(), sieve);
        }

        /** It may have holes all the same. */
        boolean isWhole() {
            return LaneRanges.positions(ranges) == chunk.positions();
        }
    }

    /** Prefers whole files to parts of files, and large files to small ones. */
    static SourceCover choose(TableCache cache, Table table, Source source, Source home, Collection<Chunk> chunks) {
        List<Use> candidates = sameSchema(table, source, home, chunks).stream()
                .filter(use -> use.chunk()
                        .file()
                        .omissions()
                        .areDeadIn(() -> cache.stores().deadRows().of(table), source, use.ranges()))
                .toList();
        // A published record never changes. Only a restore could publish its position again, and that empties the
        // cache.
        Patches patches = Patches.NONE;
        if (source.kind() == SourceKind.ROWS) {
            Differences differences = new Differences(cache, table, source, candidates);
            patches = differences.patchesAmong(candidates);
            candidates = differences.uncorrected(candidates, patches.positions());
        }

        LaneRanges uncovered = LaneRanges.shownBy(source);
        List<Use> chosen = new ArrayList<>();
        List<Use> others = new ArrayList<>();
        for (Use use : candidates) {
            if (use.isWhole() && use.ranges().stream().allMatch(uncovered::containsAll)) {
                chosen.add(new Use(use.chunk(), uncovered.take(use.ranges()), use.sieve()));
            } else {
                others.add(use);
            }
        }
        // A busy log's heads list dozens of segments that have been merged since.
        for (Use use : uncovered.isEmpty() ? List.<Use>of() : others) {
            List<LaneRange> taken = uncovered.take(use.ranges());
            if (!taken.isEmpty()) {
                chosen.add(use.narrowedTo(taken));
            }
        }
        return of(source, chosen, patches, uncovered.toList());
    }

    /** @param patches enough to fill the holes */
    static SourceCover of(Source source, List<Use> uses, Patches patches, List<LaneRange> gaps) {
        return new SourceCover(
                source,
                uses,
                patches.fillingAll(
                        Positions.union(uses.stream().map(use -> use.sieve().holes()))),
                gaps);
    }

    /** For a plan that is to leave the files at some paths alone. */
    SourceCover without(Set<String> paths) {
        return new SourceCover(
                source,
                uses.stream()
                        .filter(use -> !paths.contains(use.chunk().file().path()))
                        .toList(),
                patches,
                gaps);
    }

    static SourceCover none(Source source) {
        return new SourceCover(
                source, List.of(), Patches.NONE, LaneRanges.shownBy(source).toList());
    }

    static Cover join(List<SourceCover> sources) {
        List<Cover.Piece> pieces = new ArrayList<>();
        List<Cover.Gap> gaps = new ArrayList<>();
        for (SourceCover cover : sources) {
            String name = cover.source.name();
            cover.uses.forEach(use -> pieces.add(use.piece()));
            cover.patches.pieces().forEach(pieces::add);
            cover.gaps.forEach(range -> gaps.add(new Cover.Gap(name, range)));
        }
        return new Cover(pieces, gaps);
    }

    /**
     * The chunks to remember. A whole chunk is now known to hold at the cut's revisions, which spares the next check, and keeps
     * the chunk usable after the row store has collected the revisions at which it was rendered.
     */
    Stream<Chunk> chunks() {
        return Stream.concat(
                uses.stream()
                        .map(use -> use.isWhole()
                                ? new Chunk(use.chunk().file(), use.chunk().schema(), use.ranges(), use.sieve())
                                : use.chunk()),
                patches.all().stream());
    }

    /** Each chunk's positions that the cut shows, and that read the same under the cut's schema. The largest chunk comes first. */
    static List<Use> sameSchema(Table table, Source source, Source home, Collection<Chunk> chunks) {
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
            uses.add(new Use(chunk, ranges, chunk.sieve()));
        }
        uses.sort(Comparator.comparingLong((Use use) -> -use.chunk().positions())
                .thenComparing(use -> use.chunk().file().path()));
        return uses;
    }
}
