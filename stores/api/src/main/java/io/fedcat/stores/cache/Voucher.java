package io.fedcat.stores.cache;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * What a worker has signed in a cached file: that it has exactly the rows of these positions. Indexes and heads say the same, but whoever
 * may write to the cache can forge those, so a hand-off goes by this. See journal/decisions/vouchers.md.
 *
 * @param schema the store and the columns, as {@link ChunkSchema#identity} gives them
 * @param ranges in a row store, each with the revision at which its rows were read or added
 */
public record Voucher(String schema, List<LaneRange> ranges) {
    /** Besides one for each lane. A file with more was made of tiny writes, and a store that is so quiet can be read again. */
    private static final int MOST_RANGES = 8192;

    public Voucher {
        Deque<LaneRange> joined = new ArrayDeque<>();
        ranges.stream()
                .filter(range -> range.length() > 0)
                .sorted(Comparator.comparingInt(LaneRange::lane).thenComparingLong(LaneRange::from))
                .forEach(range -> {
                    LaneRange last = joined.peekLast();
                    boolean goesOn = last != null
                            && last.lane() == range.lane()
                            && last.to() == range.from()
                            && last.revision() == range.revision();
                    joined.add(
                            goesOn
                                    ? new LaneRange(
                                            range.lane(), joined.removeLast().from(), range.to(), range.revision())
                                    : range);
                });
        ranges = List.copyOf(joined);
    }

    public static Voucher decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        return new Voucher(in.text(), in.list(CacheCodec::readRange));
    }

    /** It is empty if the voucher is not worth its length. */
    public Optional<byte[]> encode() {
        return ranges.size()
                        > MOST_RANGES
                                + ranges.stream()
                                        .mapToInt(LaneRange::lane)
                                        .distinct()
                                        .count()
                ? Optional.empty()
                : Optional.of(new ByteWriter()
                        .text(schema)
                        .list(ranges, CacheCodec::writeRange)
                        .toArray());
    }

    /** Some positions with this voucher's revisions, or empty unless it has them all. */
    public Optional<List<LaneRange>> at(List<LaneRange> positions) {
        LaneRanges wanted = new LaneRanges(positions);
        List<LaneRange> found = new ArrayList<>();
        for (LaneRange range : ranges) {
            wanted.take(List.of(range))
                    .forEach(part -> found.add(range.onFrom(part.from()).upTo(part.to())));
        }
        return LaneRanges.positions(found) == LaneRanges.positions(positions) && wanted.isEmpty()
                ? Optional.of(found)
                : Optional.empty();
    }

    boolean isOfExactly(List<LaneRange> positions) {
        return LaneRanges.positions(ranges) == LaneRanges.positions(positions)
                && at(positions).isPresent();
    }

    /** @param write as {@link io.fedcat.stores.RowStore#writesIn} gives them */
    boolean includes(LaneRange write) {
        return ranges.stream()
                .filter(range -> range.lane() == write.lane() && range.from() < write.to() && write.from() < range.to())
                .allMatch(range -> range.revision() >= write.revision());
    }
}
