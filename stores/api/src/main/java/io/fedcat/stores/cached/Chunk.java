package io.fedcat.stores.cached;

import io.fedcat.model.change.LaneRange;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A cached file, with all that is needed to tell whether a cut may read it.
 *
 * @param ranges the positions whose rows it has, each with a revision at which the lane showed exactly those rows
 * @param positions how many positions those ranges have
 * @param sieve which of them count, as of those revisions
 */
public record Chunk(CachedFile file, ChunkSchema schema, List<LaneRange> ranges, long positions, Sieve sieve) {
    public Chunk {
        ranges = List.copyOf(ranges);
    }

    public Chunk(CachedFile file, ChunkSchema schema, List<LaneRange> ranges) {
        this(file, schema, ranges, Sieve.ALL);
    }

    public Chunk(CachedFile file, ChunkSchema schema, List<LaneRange> ranges, Sieve sieve) {
        this(file, schema, ranges, LaneRanges.positions(ranges), sieve);
    }

    Chunk omitting(Omissions records) {
        return new Chunk(file.omitting(records.given(file.rows(), positions)), schema, ranges, positions, sieve);
    }

    public long positionsPerLane() {
        return positions() / Math.max(1, lanes().count());
    }

    public IntStream lanes() {
        return ranges.stream().mapToInt(LaneRange::lane).distinct();
    }
}
