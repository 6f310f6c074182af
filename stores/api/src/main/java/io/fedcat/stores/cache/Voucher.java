package io.fedcat.stores.cache;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.EachLane;
import io.fedcat.stores.Stores;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * What a worker has signed in a cached file: that it has exactly the rows of these positions, less its omissions. Indexes and heads say the same, but whoever
 * may write to the cache can forge those, so a hand-off goes by this. See journal/decisions/vouchers.md.
 *
 * @param schema the store and the columns, as {@link ChunkSchema#identity} gives them
 * @param ranges in a row store, each with the revision at which its rows were read or added
 */
public record Voucher(String schema, List<LaneRange> ranges, Omissions omissions) {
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

    /** @param rows how many the signed file has */
    public static Voucher decode(byte[] bytes, long rows) {
        ByteReader in = new ByteReader(bytes);
        String schema = in.text();
        List<LaneRange> ranges = in.list(CacheCodec::readRange);
        Omissions omissions = in.remaining() > 0 ? Omissions.read(in) : Omissions.UNKNOWN;
        return new Voucher(schema, ranges, omissions.given(rows, LaneRanges.positions(ranges)));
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
                : Optional.of(omissions
                        .write(new ByteWriter().text(schema).list(ranges, CacheCodec::writeRange))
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

    /** Whether the file has each row that a cut shows in these ranges, and none that a write has outdated. */
    boolean bearsOut(Stores stores, Table table, Source source, List<LaneRange> wanted) {
        return schema.equals(ChunkSchema.of(table, source, TableCache.requireHome(table))
                        .identity())
                && at(wanted).isPresent()
                && omissions.areDeadIn(stores, table, source, wanted)
                && (source.kind() == SourceKind.LOG
                        || EachLane.map(wanted, stores.rows(table, source)::writesIn).stream()
                                .flatMap(List::stream)
                                .allMatch(this::includes));
    }

    /** @param write as {@link io.fedcat.stores.RowStore#writesIn} gives them */
    private boolean includes(LaneRange write) {
        return ranges.stream()
                .filter(range -> range.lane() == write.lane() && range.from() < write.to() && write.from() < range.to())
                .allMatch(range -> range.revision() >= write.revision());
    }
}
