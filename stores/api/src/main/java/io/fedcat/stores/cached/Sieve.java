package io.fedcat.stores.cached;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Which positions of a cached file's ranges count. A correction leaves <em>holes</em> in the files of a row store, and the new rows are in
 * a <em>patch</em>, so it costs only its own size. See journal/decisions/patches.md.
 */
public record Sieve(Kind kind, Positions positions) {
    public static final Sieve ALL = new Sieve(Kind.HOLES, Positions.NONE);

    private static final List<Kind> STORED_KINDS = List.of(Kind.HOLES, Kind.PATCH, Kind.PART_OF_PATCH);

    public enum Kind {
        /** All but these positions count. */
        HOLES,
        /** Only these count, and the file has no others. */
        PATCH,
        /** Only these count. */
        PART_OF_PATCH
    }

    public static Sieve withHoles(Positions holes) {
        return holes.isEmpty() ? ALL : new Sieve(Kind.HOLES, holes);
    }

    public static Sieve read(ByteReader in) {
        return new Sieve(in.oneOf(STORED_KINDS), Positions.read(in));
    }

    public void write(ByteWriter out) {
        positions.write(out.number(STORED_KINDS.indexOf(kind)));
    }

    public boolean isPatch() {
        return kind != Kind.HOLES;
    }

    /** Whether every position of the ranges counts. */
    public boolean isAll() {
        return !isPatch() && positions.isEmpty();
    }

    /** Whether the file may have a row within the ranges that does not count. */
    public boolean hidesRows() {
        return kind != Kind.PATCH && !isAll();
    }

    public boolean passes(int lane, long position) {
        return positions.contains(lane, position) == isPatch();
    }

    /** @param ranges that have all of its positions */
    public long countIn(List<LaneRange> ranges) {
        return isPatch() ? positions.size() : LaneRanges.positions(ranges) - positions.size();
    }

    /** The positions of some ranges that count. */
    public List<LaneRange> applyTo(List<LaneRange> ranges) {
        if (isAll()) {
            return ranges;
        }
        LaneRanges rest = new LaneRanges(ranges);
        List<LaneRange> named = rest.take(ranges.stream()
                .flatMap(range -> LongStream.of(positions.in(range))
                        .mapToObj(position -> range.onFrom(position).upTo(position + 1)))
                .toList());
        return (isPatch() ? new LaneRanges(named) : rest).toList();
    }

    public Positions holes() {
        return isPatch() ? Positions.NONE : positions;
    }

    /** @param fewer some of its positions */
    public Sieve narrowedTo(Positions fewer) {
        return fewer.size() == positions.size()
                ? this
                : isPatch() ? new Sieve(Kind.PART_OF_PATCH, fewer) : withHoles(fewer);
    }
}
