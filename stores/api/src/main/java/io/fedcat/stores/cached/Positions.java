package io.fedcat.stores.cached;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An immutable set of scattered positions in the lanes of one source. */
public final class Positions {
    public static final Positions NONE = new Positions(new TreeMap<>());

    private static final long[] EMPTY = {};

    /** Each is sorted, and none is empty. */
    private final NavigableMap<Integer, long[]> lanes;

    private Positions(NavigableMap<Integer, long[]> lanes) {
        lanes.values().removeIf(positions -> positions.length == 0);
        this.lanes = lanes;
    }

    public static Positions of(int lane, List<Long> positions) {
        return new Positions(new TreeMap<>(Map.of(
                lane, distinct(positions.stream().mapToLong(Long::longValue).toArray()))));
    }

    public static Positions union(Stream<Positions> sets) {
        Map<Integer, List<long[]>> parts = new TreeMap<>();
        sets.forEachOrdered(set -> set.lanes.forEach((lane, positions) ->
                parts.computeIfAbsent(lane, none -> new ArrayList<>()).add(positions)));
        NavigableMap<Integer, long[]> all = new TreeMap<>();
        parts.forEach((lane, some) -> all.put(lane, some.size() == 1 ? some.get(0) : distinct(joined(some))));
        return new Positions(all);
    }

    public static Positions read(ByteReader in) {
        return new Positions(new TreeMap<>(CacheCodec.readMap(in, same -> {
            long[] positions = new long[in.upTo(in.remaining())];
            Arrays.setAll(positions, i -> Math.addExact(i == 0 ? 0 : positions[i - 1] + 1, in.number()));
            return positions;
        })));
    }

    public void write(ByteWriter out) {
        out.list(lanes.entrySet(), (same, lane) -> {
            out.number(lane.getKey()).number(lane.getValue().length);
            long next = 0;
            for (long position : lane.getValue()) {
                out.number(position - next);
                next = position + 1;
            }
        });
    }

    public boolean isEmpty() {
        return lanes.isEmpty();
    }

    public long size() {
        long size = 0;
        for (long[] positions : lanes.values()) {
            size += positions.length;
        }
        return size;
    }

    boolean contains(int lane, long position) {
        return Arrays.binarySearch(lanes.getOrDefault(lane, EMPTY), position) >= 0;
    }

    /** Those of one range, in order. */
    public long[] in(LaneRange range) {
        long[] all = lanes.getOrDefault(range.lane(), EMPTY);
        int from = placeOf(range.from(), all);
        int to = placeOf(range.to(), all);
        return from >= to ? EMPTY : Arrays.copyOfRange(all, from, to);
    }

    public Positions within(List<LaneRange> ranges) {
        if (isEmpty()) {
            return this;
        }
        Map<Integer, List<long[]>> parts = new TreeMap<>();
        ranges.forEach(range ->
                parts.computeIfAbsent(range.lane(), none -> new ArrayList<>()).add(in(range)));
        NavigableMap<Integer, long[]> some = new TreeMap<>();
        parts.forEach((lane, found) -> some.put(lane, found.size() == 1 ? found.get(0) : distinct(joined(found))));
        return new Positions(some);
    }

    public Positions plus(Positions other) {
        return other.isEmpty() ? this : union(Stream.of(this, other));
    }

    public Positions minus(Positions other) {
        return other.isEmpty() ? this : select(other, false);
    }

    public Positions alsoIn(Positions other) {
        return select(other, true);
    }

    /** For each lane, the range from its first position to its last. */
    public List<LaneRange> hull(IntToLongFunction revisionOfLane) {
        List<LaneRange> ranges = new ArrayList<>();
        lanes.forEach((lane, positions) -> ranges.add(new LaneRange(
                lane, positions[0], positions[positions.length - 1] + 1, revisionOfLane.applyAsLong(lane))));
        return ranges;
    }

    @Override
    public boolean equals(@Nullable Object object) {
        return object instanceof Positions other
                && lanes.size() == other.lanes.size()
                && lanes.entrySet().stream()
                        .allMatch(lane -> Arrays.equals(lane.getValue(), other.lanes.get(lane.getKey())));
    }

    @Override
    public int hashCode() {
        return Long.hashCode(size());
    }

    @Override
    public String toString() {
        return size() + " positions";
    }

    private Positions select(Positions other, boolean inOther) {
        NavigableMap<Integer, long[]> kept = new TreeMap<>();
        lanes.forEach(
                (lane, positions) -> kept.put(lane, select(positions, other.lanes.getOrDefault(lane, EMPTY), inOther)));
        return new Positions(kept);
    }

    private static long[] select(long[] positions, long[] others, boolean inOthers) {
        long[] kept = new long[positions.length];
        int count = 0;
        int next = positions.length == 0 ? 0 : placeOf(positions[0], others);
        for (long position : positions) {
            while (next < others.length && others[next] < position) {
                next++;
            }
            if ((next < others.length && others[next] == position) == inOthers) {
                kept[count++] = position;
            }
        }
        return count == positions.length ? positions : Arrays.copyOf(kept, count);
    }

    private static int placeOf(long position, long[] sorted) {
        int found = Arrays.binarySearch(sorted, position);
        return found < 0 ? -found - 1 : found;
    }

    private static long[] joined(List<long[]> parts) {
        LongBuffer all =
                LongBuffer.allocate(parts.stream().mapToInt(part -> part.length).sum());
        parts.forEach(all::put);
        return all.array();
    }

    /** It sorts its argument. */
    private static long[] distinct(long[] positions) {
        Arrays.sort(positions);
        int count = 0;
        for (long position : positions) {
            if (count == 0 || positions[count - 1] != position) {
                positions[count++] = position;
            }
        }
        return count == positions.length ? positions : Arrays.copyOf(positions, count);
    }
}
