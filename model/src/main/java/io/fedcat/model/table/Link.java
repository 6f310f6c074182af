package io.fedcat.model.table;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Packing;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One column's place in a {@link MarkChain}: how far its mark lies beyond the one before. */
final class Link {
    static final Packing<Link> PACKING = new LinkPacking();

    private static final byte[] NO_RISE = pack(LaneVector.EMPTY, LaneVector.EMPTY);

    private final int column;

    /** A {@link VectorDelta} from the mark before, which is known to decode. It has no lanes if none moved. */
    private final byte[] rise;

    private Link(int column, byte[] rise) {
        this.column = column;
        this.rise = rise;
    }

    /** For a column that was added at the same bounds as the one before. */
    static Link level(int column) {
        return new Link(column, NO_RISE);
    }

    static Link between(int column, LaneVector before, LaneVector mark) {
        return mark.nextDifference(before, 0) == mark.size() ? level(column) : new Link(column, pack(before, mark));
    }

    int column() {
        return column;
    }

    boolean rises() {
        return !Arrays.equals(rise, NO_RISE);
    }

    long riseOf(int lane) {
        return VectorDelta.differenceAt(new ByteReader(rise), lane);
    }

    /** Adds its rise to each lane. Applied to the mark before, that gives its own. */
    LaneVector raise(LaneVector before) {
        return rises() ? VectorDelta.read(new ByteReader(rise), before) : before;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Link link && column == link.column && Arrays.equals(rise, link.rise);
    }

    /** No two links of a chain have the same column, and a rise may be long. */
    @Override
    public int hashCode() {
        return column;
    }

    private static byte[] pack(LaneVector before, LaneVector mark) {
        ByteWriter out = new ByteWriter();
        VectorDelta.write(out, before, mark);
        return out.toArray();
    }

    private static final class LinkPacking implements Packing<Link> {
        @Override
        public void write(ByteWriter out, Link link) {
            out.number(link.column).raw(link.rise);
        }

        @Override
        public Link read(ByteReader in) {
            int column = in.upTo(Integer.MAX_VALUE);
            int before = in.remaining();
            VectorDelta.check(in);
            return new Link(column, in.last(before - in.remaining()));
        }

        @Override
        public void check(ByteReader in) {
            in.upTo(Integer.MAX_VALUE);
            VectorDelta.check(in);
        }
    }
}
