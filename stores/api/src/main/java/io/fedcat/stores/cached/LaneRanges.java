package io.fedcat.stores.cached;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A mutable set of positions in the lanes of one source. */
public final class LaneRanges {
    /** For each lane, its ranges by their first position. No two of them touch. */
    private final List<NavigableMap<Long, LaneRange>> lanes = new ArrayList<>();

    /** @param ranges which do not overlap, and have one revision in each lane */
    public LaneRanges(List<LaneRange> ranges) {
        ranges.stream()
                .filter(range -> range.length() > 0)
                .sorted(Comparator.comparingLong(LaneRange::from))
                .forEach(range -> {
                    NavigableMap<Long, LaneRange> lane = lane(range.lane());
                    Map.Entry<Long, LaneRange> last = lane.lastEntry();
                    long from = last != null && last.getValue().to() == range.from() ? last.getKey() : range.from();
                    lane.put(from, new LaneRange(range.lane(), from, range.to(), range.revision()));
                });
    }

    public static LaneRanges shownBy(Source source) {
        return new LaneRanges(IntStream.range(0, source.lanes().count())
                .mapToObj(lane -> LaneRange.shownBy(source, lane))
                .toList());
    }

    public static long positions(List<LaneRange> ranges) {
        long positions = 0;
        for (LaneRange range : ranges) {
            positions += range.length();
        }
        return positions;
    }

    public boolean contains(int lane, long position) {
        Map.Entry<Long, LaneRange> around = lane(lane).floorEntry(position);
        return around != null && position < around.getValue().to();
    }

    /** The first position after this one for which {@link #contains} gives the other answer, or else the greatest long. */
    public long nextBoundary(int lane, long position) {
        Map.Entry<Long, LaneRange> around = lane(lane).floorEntry(position);
        return around != null && position < around.getValue().to()
                ? around.getValue().to()
                : Objects.requireNonNullElse(lane(lane).higherKey(position), Long.MAX_VALUE);
    }

    public boolean isEmpty() {
        return lanes.stream().allMatch(Map::isEmpty);
    }

    public boolean containsAny(LaneRange range) {
        Map.Entry<Long, LaneRange> last = lane(range.lane()).lowerEntry(range.to());
        return last != null && last.getValue().to() > range.from();
    }

    public boolean containsAll(LaneRange range) {
        Map.Entry<Long, LaneRange> around = lane(range.lane()).floorEntry(range.from());
        return around != null && range.to() <= around.getValue().to();
    }

    /** Removes the positions of these ranges, and returns those that were in the set, with the set's revisions. */
    public List<LaneRange> take(List<LaneRange> ranges) {
        List<LaneRange> taken = new ArrayList<>();
        for (LaneRange range : ranges) {
            NavigableMap<Long, LaneRange> lane = lane(range.lane());
            for (Map.Entry<Long, LaneRange> next = lane.lowerEntry(range.to());
                    range.length() > 0 && next != null && next.getValue().to() > range.from();
                    next = lane.lowerEntry(range.to())) {
                LaneRange found = next.getValue();
                taken.add(found.onFrom(range.from()).upTo(range.to()));
                if (found.to() > range.to()) {
                    lane.put(range.to(), found.onFrom(range.to()));
                }
                if (found.from() < range.from()) {
                    lane.put(found.from(), found.upTo(range.from()));
                } else {
                    lane.remove(found.from());
                }
            }
        }
        return taken;
    }

    /** In the order of lanes, and then of positions. */
    public List<LaneRange> toList() {
        return lanes.stream().flatMap(lane -> lane.values().stream()).toList();
    }

    /** Divides the set into batches of at most this many positions, each of as few lanes as possible. */
    public List<List<LaneRange>> batches(long maxPositions) {
        List<List<LaneRange>> batches = new ArrayList<>();
        long room = 0;
        for (LaneRange range : toList()) {
            for (LaneRange rest = range; rest.length() > 0; rest = rest.onFrom(rest.from() + maxPositions)) {
                LaneRange next = rest.upTo(rest.from() + maxPositions);
                if (next.length() > room) {
                    batches.add(new ArrayList<>());
                    room = maxPositions;
                }
                batches.get(batches.size() - 1).add(next);
                room -= next.length();
            }
        }
        return batches;
    }

    private NavigableMap<Long, LaneRange> lane(int lane) {
        while (lanes.size() <= lane) {
            lanes.add(new TreeMap<>());
        }
        return lanes.get(lane);
    }
}
