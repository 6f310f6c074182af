package io.fedcat.workers.move;

import io.fedcat.model.change.LaneRange;
import io.fedcat.stores.core.cache.Cover;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The next hand-off of a log or row store whose rows are in the cache. It takes the oldest whole files if it can, and then decodes nothing
 * and leaves no file partly valid. Otherwise it reads from the log what lies before them.
 *
 * @param files that hold exactly the rows of the ranges; or none, if those are to be read from the log
 * @param ranges each begins at its lane's start
 */
record CachedPlan(List<Cover.Piece> files, List<LaneRange> ranges) {
    /** A few seconds of copying. */
    private static final long MOST_BYTES = 1 << 30;

    private static final int MOST_FILES = 1000;

    /** A plan that moves some rows in any case. */
    static CachedPlan of(List<LaneRange> old, List<Cover.Piece> movable) {
        return of(old, movable, false);
    }

    /**
     * @param old the ranges that may move
     * @param movable as {@link TableCache#movable} gives them
     * @param mayWait whether old rows may stay with the young ones in their file. Otherwise a hand-off may cut through it, and the renderer
     *     and each front then decode and write the rest of it again, which takes seconds.
     */
    static CachedPlan of(List<LaneRange> old, List<Cover.Piece> movable, boolean mayWait) {
        Map<Integer, LaneRange> oldByLane = old.stream().collect(Collectors.toMap(LaneRange::lane, range -> range));
        Map<Integer, Long> reached = old.stream().collect(Collectors.toMap(LaneRange::lane, LaneRange::from));
        Map<Integer, Long> firstCached = new HashMap<>();
        List<Cover.Piece> files = new ArrayList<>();
        long bytes = 0;
        for (Cover.Piece piece : movable) {
            boolean isOld = piece.ranges().stream().allMatch(range -> isWithin(range, oldByLane.get(range.lane())));
            if (!isOld && !mayWait) {
                continue;
            }
            piece.ranges().forEach(range -> firstCached.merge(range.lane(), range.from(), Math::min));
            if (isOld && bytes < MOST_BYTES && files.size() < MOST_FILES && extend(reached, piece.ranges())) {
                files.add(piece);
                bytes += piece.file().bytes();
            }
        }
        List<LaneRange> ranges = upTo(old, files.isEmpty() ? firstCached : reached);
        // Files that each begin before the other in some lane never come first.
        return new CachedPlan(List.copyOf(files), ranges.isEmpty() && !mayWait ? old : ranges);
    }

    private static boolean isWithin(LaneRange range, @Nullable LaneRange old) {
        return old != null && range.to() <= old.to();
    }

    /** Raises what has been reached, if the ranges go on from there without a hole. */
    private static boolean extend(Map<Integer, Long> reached, List<LaneRange> ranges) {
        Map<Integer, Long> further = new HashMap<>();
        for (LaneRange range : ranges.stream()
                .sorted(Comparator.comparingLong(LaneRange::from))
                .toList()) {
            if (range.length() <= 0
                    || range.from() != further.getOrDefault(range.lane(), reached.getOrDefault(range.lane(), -1L))) {
                return false;
            }
            further.put(range.lane(), range.to());
        }
        reached.putAll(further);
        return true;
    }

    private static List<LaneRange> upTo(List<LaneRange> ranges, Map<Integer, Long> ends) {
        return ranges.stream()
                .map(range -> range.upTo(ends.getOrDefault(range.lane(), range.to())))
                .filter(range -> range.length() > 0)
                .toList();
    }
}
