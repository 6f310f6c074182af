package io.fedcat.stores.core.cache;

import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.cached.Chunk;
import io.fedcat.stores.cached.LaneRanges;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Lets a reader go on with its copies of a log's segments, until it has the file into which they have been merged. */
final class FilesAtHand {
    private FilesAtHand() {}

    /** @param choose gives the source's cover of some chunks, as {@code best} is that of all */
    static SourceCover prefer(
            SourceCover best,
            List<Chunk> chunks,
            Predicate<CachedFile> isAtHand,
            Function<List<Chunk>, SourceCover> choose) {
        if (best.source().kind() != SourceKind.LOG) {
            return best;
        }
        Set<String> avoidable = best.uses().stream()
                .map(SourceCover.Use::chunk)
                .filter(absent -> !isAtHand.test(absent.file()) && hasAPartAtHand(absent, chunks, isAtHand))
                .map(absent -> absent.file().path())
                .collect(Collectors.toSet());
        if (avoidable.isEmpty()) {
            return best;
        }
        SourceCover other = choose.apply(chunks.stream()
                .filter(chunk -> !avoidable.contains(chunk.file().path()))
                .toList());
        return other.gaps().equals(best.gaps()) ? other : best;
    }

    private static boolean hasAPartAtHand(Chunk merged, List<Chunk> chunks, Predicate<CachedFile> isAtHand) {
        LaneRanges within = new LaneRanges(merged.ranges());
        return chunks.stream()
                .anyMatch(part -> part.schema().source().equals(merged.schema().source())
                        && part.ranges().stream().allMatch(within::containsAll)
                        && isAtHand.test(part.file()));
    }
}
