package io.fedcat.stores.kafka;

import io.fedcat.model.change.LaneRange;
import io.fedcat.stores.kafka.BrokerConnections.Batch;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a first part of some partitions' backlog, in which all end at one time.
 *
 * @param positionsAt as {@link io.fedcat.stores.LaneStore#positionsAt}
 */
record BacklogCut(TopicChecks checks, BiFunction<List<LaneRange>, Instant, long[]> positionsAt) {
    static long positions(List<LaneRange> ranges) {
        return ranges.stream().mapToLong(LaneRange::length).sum();
    }

    /** Each lane has a share of the positions. The one whose share ends earliest takes all of it, so there is progress whatever the timestamps are. */
    List<LaneRange> upToOneTime(List<LaneRange> backlog, long mostPositions) {
        double part = mostPositions / 2.0 / Math.max(1, positions(backlog));
        List<LaneRange> shares = backlog.stream()
                .map(range -> range.upTo(
                        range.from() + 1 + (long) (part * range.length()) + mostPositions / 2 / backlog.size()))
                .toList();
        Optional<Map.Entry<Integer, Batch>> earliest =
                checks.lastBatches(shortened(shares, backlog)).entrySet().stream()
                        .min(Comparator.comparingLong(last -> last.getValue().latestMs()));
        if (earliest.isEmpty()) {
            return backlog;
        }
        long[] ends = positionsAt.apply(
                shares,
                Instant.ofEpochMilli(Math.max(0, earliest.get().getValue().latestMs()))
                        .plusMillis(1));
        List<LaneRange> cut = IntStream.range(0, ends.length)
                .mapToObj(i -> shares.get(i).lane() == earliest.get().getKey()
                        ? shares.get(i)
                        : shares.get(i).upTo(ends[i]))
                .toList();
        List<LaneRange> shortened = shortened(cut, backlog);
        Map<Integer, Batch> last = checks.lastBatches(shortened);
        return cut.stream()
                .filter(range -> last.containsKey(range.lane()) || backlog.contains(range))
                .map(range -> withMark(range, last.get(range.lane())))
                .toList();
    }

    private static List<LaneRange> shortened(List<LaneRange> parts, List<LaneRange> backlog) {
        return IntStream.range(0, parts.size())
                .filter(i -> parts.get(i).length() > 0
                        && parts.get(i).to() < backlog.get(i).to())
                .mapToObj(parts::get)
                .toList();
    }

    /** @param last null if the range has its mark already */
    private static LaneRange withMark(LaneRange range, @Nullable Batch last) {
        return last == null
                ? range
                : new LaneRange(
                        range.lane(),
                        range.from(),
                        range.to(),
                        BatchMark.at(range.to(), last.epoch(), last).revision());
    }
}
