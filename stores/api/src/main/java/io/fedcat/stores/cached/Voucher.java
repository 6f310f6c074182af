package io.fedcat.stores.cached;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * What a worker has signed in a cached file: that it has exactly the rows of these positions, less its omissions. Indexes and heads say the same, but whoever
 * may write to the cache can forge those, so a hand-off goes by this. See journal/decisions/vouchers.md.
 *
 * @param schema the store and the columns, as {@link ChunkSchema#identity} gives them
 * @param columns the same in full, by which the file can serve later schemas. Not every voucher has them.
 * @param ranges in a row store, each with the revision at which its rows were read or added
 * @param sieve for a patch, its only positions
 */
public record Voucher(
        String schema,
        Optional<ChunkSchema> columns,
        List<LaneRange> ranges,
        Sieve sieve,
        Staged staged,
        Omissions omissions) {
    /** It follows the schema of a voucher with a sieve or staged rows, so that a reader which knows neither takes nothing from the file. */
    private static final String WITH_EXCEPTIONS = "+";

    /** The positions whose rows are those of a correction that had not been committed yet, and may never have been. */
    public record Staged(long revision, Positions positions) {
        public static final Staged NONE = new Staged(0, Positions.NONE);

        public static Staged read(ByteReader in) {
            return new Staged(in.number(), Positions.read(in));
        }

        public void write(ByteWriter out) {
            positions.write(out.number(revision));
        }

        public long revisionIn(LaneRange range) {
            return positions.in(range).length == 0 ? 0 : revision;
        }
    }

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

    /** For a file that is about to be written. */
    public Voucher(ChunkSchema schema, List<LaneRange> ranges, Sieve sieve, Staged staged) {
        this(schema.identity(), Optional.of(schema), ranges, sieve, staged, Omissions.NONE);
    }

    /** A record never changes, so a log's revisions would only keep its ranges apart. */
    public static Voucher ofLog(ChunkSchema schema, List<LaneRange> ranges) {
        return new Voucher(
                schema,
                ranges.stream()
                        .map(range -> LaneRange.of(range.lane(), range.from(), range.to()))
                        .toList(),
                Sieve.ALL,
                Staged.NONE);
    }

    /** @param rows how many the signed file has */
    public static Voucher decode(byte[] bytes, long rows) {
        ByteReader in = new ByteReader(bytes);
        String schema = in.text().replace(WITH_EXCEPTIONS, "");
        List<LaneRange> ranges = in.list(CacheCodec::readRange);
        Omissions omissions =
                (in.remaining() > 0 ? Omissions.read(in) : Omissions.UNKNOWN).given(rows, LaneRanges.positions(ranges));
        Voucher voucher = in.remaining() > 0
                ? new Voucher(
                        schema,
                        Optional.of(CacheCodec.readSchema(in)),
                        ranges,
                        Sieve.read(in),
                        Staged.read(in),
                        omissions)
                : new Voucher(schema, Optional.empty(), ranges, Sieve.ALL, Staged.NONE, omissions);
        return voucher.omitting(omissions.withUnread(
                in.remaining() > 0 ? Optional.of(Set.copyOf(in.list(ByteReader::text))) : Optional.empty()));
    }

    public Voucher omitting(Omissions records) {
        return new Voucher(schema, columns, ranges, sieve, staged, records);
    }

    public byte[] encode() {
        boolean isPlain = sieve.isAll() && staged.positions.isEmpty();
        ByteWriter out = new ByteWriter().text(isPlain ? schema : schema + WITH_EXCEPTIONS);
        omissions.write(out.list(ranges, CacheCodec::writeRange));
        CacheCodec.writeSchema(out, columns.orElseThrow());
        sieve.write(out);
        staged.write(out);
        omissions.unread().ifPresent(paths -> out.list(paths.stream().sorted().toList(), ByteWriter::text));
        return out.toArray();
    }

    /** Whether a selection that it bears out has all of the file's rows. */
    public boolean isAllOf(CacheDirectory.Selection selection) {
        return sieve.isAll()
                && selection.sieve().isAll()
                && LaneRanges.positions(ranges) == LaneRanges.positions(selection.ranges());
    }

    public int heapBytes() {
        long bytes = 150L * ranges.size()
                + 200L * columns.map(all -> all.columns().size()).orElse(0)
                + Long.BYTES * (sieve.positions().size() + staged.positions.size());
        return (int) Math.min(1 << 30, bytes);
    }
}
