package io.fedcat.workers.origin;

import io.fedcat.data.row.Origin;
import io.fedcat.data.row.OriginRun;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.change.LaneRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of origins. Neighbouring positions share an entry, so it stays small however many rows a table has. */
public final class Origins {
    private record Lane(String source, int number) {}

    /** For each lane, the end of each run of positions by its start. */
    private final Map<Lane, NavigableMap<Long, Long>> runs = new HashMap<>();

    /** Returns whether it is new. */
    public boolean add(Origin origin) {
        NavigableMap<Long, Long> ends =
                runs.computeIfAbsent(new Lane(origin.source(), origin.lane()), none -> new TreeMap<>());
        long position = origin.position();
        Map.Entry<Long, Long> below = ends.floorEntry(position);
        if (below != null && position < below.getValue()) {
            return false;
        }
        Long endOfNext = ends.remove(position + 1);
        ends.put(
                below != null && below.getValue() == position ? below.getKey() : position,
                endOfNext == null ? position + 1 : endOfNext);
        return true;
    }

    /** Adds the positions of a range that has none of the set's. */
    public void addRun(String source, LaneRange range) {
        runs.computeIfAbsent(new Lane(source, range.lane()), none -> new TreeMap<>())
                .put(range.from(), range.to());
    }

    /** Returns whether it was there. */
    public boolean remove(Origin origin) {
        Lane lane = new Lane(origin.source(), origin.lane());
        NavigableMap<Long, Long> ends = runs.get(lane);
        long position = origin.position();
        Map.Entry<Long, Long> run = ends == null ? null : ends.floorEntry(position);
        if (ends == null || run == null || position >= run.getValue()) {
            return false;
        }
        ends.remove(run.getKey());
        if (run.getKey() < position) {
            ends.put(run.getKey(), position);
        }
        if (position + 1 < run.getValue()) {
            ends.put(position + 1, run.getValue());
        }
        if (ends.isEmpty()) {
            runs.remove(lane);
        }
        return true;
    }

    /** Removes the positions of a range, and returns those that were there, in order. */
    public List<LaneRange> removeRun(String source, LaneRange range) {
        Lane lane = new Lane(source, range.lane());
        NavigableMap<Long, Long> ends = runs.get(lane);
        List<LaneRange> removed = new ArrayList<>();
        if (ends == null) {
            return removed;
        }
        Long below = ends.floorKey(range.from());
        new TreeMap<>(ends.subMap(below == null ? range.from() : below, range.to())).forEach((from, to) -> {
            LaneRange common =
                    LaneRange.of(range.lane(), from, to).onFrom(range.from()).upTo(range.to());
            if (common.length() > 0) {
                removed.add(common);
                ends.remove(from);
                if (from < common.from()) {
                    ends.put(from, common.from());
                }
                if (common.to() < to) {
                    ends.put(common.to(), to);
                }
            }
        });
        if (ends.isEmpty()) {
            runs.remove(lane);
        }
        return removed;
    }

    public void add(OriginRun run) {
        if (run.length() == 1) {
            add(run.first());
        } else {
            removeRun(run.first().source(), run.entered());
            addRun(run.first().source(), run.entered());
        }
    }

    public boolean contains(Origin origin) {
        NavigableMap<Long, Long> ends = runs.get(new Lane(origin.source(), origin.lane()));
        Map.Entry<Long, Long> run = ends == null ? null : ends.floorEntry(origin.position());
        return run != null && origin.position() < run.getValue();
    }

    public boolean hasAnyOf(String source, LaneRange range) {
        NavigableMap<Long, Long> ends = runs.get(new Lane(source, range.lane()));
        Map.Entry<Long, Long> run = ends == null ? null : ends.lowerEntry(range.to());
        return run != null && range.from() < run.getValue();
    }

    public boolean isEmpty() {
        return runs.isEmpty();
    }

    /** The runs of one lane, in order. */
    public List<LaneRange> runsOf(String source, int lane) {
        return runs.getOrDefault(new Lane(source, lane), new TreeMap<>()).entrySet().stream()
                .map(run -> LaneRange.of(lane, run.getKey(), run.getValue()))
                .toList();
    }

    /** A copy of all the runs. */
    public Map<String, List<LaneRange>> runsBySource() {
        Map<String, List<LaneRange>> all = new HashMap<>();
        runs.keySet()
                .forEach(lane -> all.computeIfAbsent(lane.source, none -> new ArrayList<>())
                        .addAll(runsOf(lane.source, lane.number)));
        return all;
    }

    /** Reads all the rows, and closes the reader. */
    public void addAll(RowReader rows) {
        try (rows) {
            for (Row row = rows.next(); row != null; row = rows.next()) {
                add(row.origin());
            }
        }
    }
}
