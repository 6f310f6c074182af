package io.fedcat.stores.core.cache;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.stores.cached.Chunk;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The revision at which most of an index's chunks hold, for each lane of each source. It rises with every write, while the chunks stay. */
final class LaneRevisions {
    private record Lane(String source, int number) {}

    private final Map<Lane, Long> revisions = new LinkedHashMap<>();

    private LaneRevisions() {}

    /** A writer has brought every whole chunk to its cut's revisions, so those are the commonest. */
    static LaneRevisions of(List<Chunk> chunks) {
        Map<Lane, Map<Long, Integer>> counts = new LinkedHashMap<>();
        for (Chunk chunk : chunks) {
            for (LaneRange range : chunk.ranges()) {
                counts.computeIfAbsent(laneOf(chunk, range), lane -> new HashMap<>())
                        .merge(range.revision(), 1, Integer::sum);
            }
        }
        LaneRevisions commonest = new LaneRevisions();
        counts.forEach((lane, byRevision) -> commonest.revisions.put(
                lane,
                Collections.max(byRevision.entrySet(), Map.Entry.comparingByValue())
                        .getKey()));
        return commonest;
    }

    static LaneRevisions read(ByteReader in) {
        LaneRevisions read = new LaneRevisions();
        in.list(same -> Map.entry(new Lane(in.text(), in.upTo(Integer.MAX_VALUE)), in.number()))
                .forEach(lane -> read.revisions.put(lane.getKey(), lane.getValue()));
        return read;
    }

    void write(ByteWriter out) {
        out.list(
                revisions.entrySet(),
                (same, lane) -> out.text(lane.getKey().source)
                        .number(lane.getKey().number)
                        .number(lane.getValue()));
    }

    boolean holdFor(Chunk chunk) {
        return givenTo(chunk).ranges().equals(chunk.ranges());
    }

    Chunk givenTo(Chunk chunk) {
        List<LaneRange> ranges = chunk.ranges().stream()
                .map(range -> new LaneRange(
                        range.lane(), range.from(), range.to(), revisions.getOrDefault(laneOf(chunk, range), 0L)))
                .toList();
        return new Chunk(chunk.file(), chunk.schema(), ranges, chunk.positions(), chunk.sieve());
    }

    private static Lane laneOf(Chunk chunk, LaneRange range) {
        return new Lane(chunk.schema().source(), range.lane());
    }
}
