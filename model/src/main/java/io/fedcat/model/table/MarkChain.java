package io.fedcat.model.table;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.fedcat.model.Limits;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.ListDelta;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.codec.PackedList;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.LongBinaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The marks that a log's readers need: for each column that was added under a key which earlier records may have, every
 * lane's {@code end} at that moment. <b>Positions below a column's mark read as null</b>, whatever their records hold.
 *
 * <p>Only the oldest mark is held in full. Each later one is a link: its rise from the one before, which stays packed until
 * a scan asks for a lane. So a mark takes about a byte for each lane that moved. Adding or removing one rewrites at most
 * one other, and deltas and history hold no more than that.
 */
public final class MarkChain {
    @Omittable.Empty
    public static final MarkChain NONE =
            new MarkChain(LaneVector.EMPTY, PackedList.of(Link.PACKING, List.of()), LaneVector.EMPTY);

    private final LaneVector oldest;

    /** In the order of their columns. The first has no rise. */
    private final PackedList<Link> links;

    /** Spares an add the sum of all the links. Threads may race to set it, since each would find the same. */
    private volatile @Nullable LaneVector newest;

    /** A link in JSON, where the first rises from 0. */
    record Spelt(int column, @Omittable LaneVector rise) {}

    private MarkChain(LaneVector oldest, PackedList<Link> links, @Nullable LaneVector newest) {
        this.oldest = oldest;
        this.links = links;
        this.newest = newest;
    }

    /** @param marks by column. None has fewer lanes than the one before. */
    public static MarkChain of(NavigableMap<Integer, LaneVector> marks) {
        if (marks.isEmpty()) {
            return NONE;
        }
        LaneVector oldest = marks.values().iterator().next();
        LaneVector previous = oldest;
        List<Link> links = new ArrayList<>();
        for (Map.Entry<Integer, LaneVector> mark : marks.entrySet()) {
            links.add(Link.between(mark.getKey(), previous, mark.getValue()));
            previous = mark.getValue();
        }
        return new MarkChain(oldest, PackedList.of(Link.PACKING, links), previous);
    }

    public boolean isEmpty() {
        return links.isEmpty();
    }

    /** The columns that have a mark, in order. */
    public List<Integer> columns() {
        return links.stream().map(Link::column).toList();
    }

    /**
     * For each column that has a mark, the first position of a lane at which it has values. It reads every link, so ask
     * once for each lane.
     */
    public Map<Integer, Long> firstPositions(int lane) {
        Map<Integer, Long> positions = new HashMap<>();
        long position = lane < oldest.size() ? oldest.get(lane) : 0;
        for (Link link : links) {
            position += link.riseOf(lane);
            positions.put(link.column(), position);
        }
        return positions;
    }

    /** @param columns in order, and higher than any that it has */
    public MarkChain plus(Collection<Integer> columns, LaneVector end) {
        if (columns.isEmpty()) {
            return this;
        }
        List<Link> added = new ArrayList<>();
        for (int column : columns) {
            added.add(added.isEmpty() && !isEmpty() ? Link.between(column, newest(), end) : Link.level(column));
        }
        PackedList.Builder<Link> all = new PackedList.Builder<>(Link.PACKING).add(links, 0, links.size());
        return new MarkChain(isEmpty() ? end : oldest, all.add(added).build(), end);
    }

    /** Without the marks of these columns, which need not have any. */
    public MarkChain without(Collection<Integer> columns) {
        return withoutLinks(columns.stream()
                .mapToInt(this::indexOf)
                .filter(index -> index >= 0)
                .sorted()
                .distinct()
                .toArray());
    }

    /**
     * Cuts every mark to so many lanes, and changes its positions.
     *
     * @param change is given a lane and each position but 0 that a mark has in it
     */
    public MarkChain map(int lanes, LongBinaryOperator change) {
        if (isEmpty()) {
            return NONE;
        }
        long[] before = new long[lanes];
        long[] after = new long[lanes];
        UnaryOperator<LaneVector> nextRise = rise -> {
            int size = Math.min(rise.size(), lanes);
            LaneVector.Editor changed = LaneVector.EMPTY.edit(size);
            for (int lane = rise.nextDifference(LaneVector.EMPTY, 0);
                    lane < size;
                    lane = rise.nextDifference(LaneVector.EMPTY, lane + 1)) {
                before[lane] += rise.get(lane);
                long position = change.applyAsLong(lane, before[lane]);
                if (position != after[lane]) {
                    changed.set(lane, position - after[lane]);
                }
                after[lane] = position;
            }
            return changed.build();
        };
        LaneVector first = nextRise.apply(oldest);
        List<Link> changed = new ArrayList<>();
        for (Link link : links) {
            changed.add(
                    link.rises()
                            ? Link.between(
                                    link.column(), LaneVector.EMPTY, nextRise.apply(link.raise(LaneVector.EMPTY)))
                            : link);
        }
        return new MarkChain(first, PackedList.of(Link.PACKING, changed), null);
    }

    /** Without those that every lane has passed. The first that must stay ends the search. */
    public MarkChain notPassedBy(LaneVector start) {
        int passed = 0;
        for (LaneVector mark = oldest; passed < links.size(); passed++) {
            Link link = links.get(passed);
            mark = link.raise(mark);
            // Thousands of columns may share a mark, and comparing its lanes for each would hold up all commits.
            if ((passed == 0 || link.rises()) && !start.hasReached(mark)) {
                break;
            }
        }
        return withoutLinks(IntStream.range(0, passed).toArray());
    }

    /** Roughly the memory that it takes. */
    public long bytes() {
        return (long) Long.BYTES * oldest.size() + links.bytes();
    }

    /** Roughly the memory that it takes beyond what it shares with {@code other}. */
    public long bytesBeyond(MarkChain other) {
        return oldest.bytesBeyond(other.oldest) + links.bytesBeyond(other.links);
    }

    /** The mark of the first column. With {@link #checksumOfLinks}, it stands for the whole chain. */
    public LaneVector oldest() {
        return oldest;
    }

    void forgetDecoded() {
        PackedList.forgetDecoded(links);
    }

    public int checksumOfLinks() {
        return links.checksum();
    }

    /**
     * Writes its difference from {@code base}.
     *
     * @param start the log's, which is the nearest that a reader with no marks has to the oldest
     */
    public void write(ByteWriter out, MarkChain base, LaneVector start) {
        boolean same = equals(base);
        out.flag(same);
        if (!same) {
            ListDelta.write(out, base.links, links, Link.PACKING);
            VectorDelta.write(out, base.isEmpty() ? start : base.oldest, oldest);
        }
    }

    public static MarkChain read(ByteReader in, MarkChain base, LaneVector start) {
        if (in.flag()) {
            return base;
        }
        List<Link> links = ListDelta.read(in, base.links, Limits.COLUMNS_PER_TABLE, Link.PACKING);
        LaneVector oldest = VectorDelta.read(in, base.isEmpty() ? start : base.oldest);
        return links.isEmpty() ? NONE : new MarkChain(oldest, PackedList.of(Link.PACKING, links), null);
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Successive versions share it until an alter.
    public boolean equals(@Nullable Object other) {
        return other instanceof MarkChain chain
                && (this == chain || (links.equals(chain.links) && oldest.equals(chain.oldest)));
    }

    @Override
    public int hashCode() {
        return 31 * oldest.hashCode() + links.size();
    }

    @Override
    public String toString() {
        return spelt().toString();
    }

    /** It unpacks each link only as that is written, since all of them would take eight times their bytes. */
    @JsonValue
    List<Spelt> spelt() {
        return new AbstractList<>() {
            @Override
            public Spelt get(int index) {
                Link link = links.get(index);
                return new Spelt(link.column(), link.raise(index == 0 ? oldest : LaneVector.EMPTY));
            }

            @Override
            public int size() {
                return links.size();
            }
        };
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static MarkChain ofSpelt(List<Spelt> spelt) {
        List<Link> links = new ArrayList<>();
        for (Spelt each : spelt) {
            links.add(Link.between(each.column, LaneVector.EMPTY, links.isEmpty() ? LaneVector.EMPTY : each.rise));
        }
        return links.isEmpty() ? NONE : new MarkChain(spelt.get(0).rise, PackedList.of(Link.PACKING, links), null);
    }

    /** The link that follows some that go takes over their rises, so its mark and all later ones stay as they were. */
    private MarkChain withoutLinks(int[] gone) {
        if (gone.length == 0 || gone.length == links.size()) {
            return gone.length == 0 ? this : NONE;
        }
        PackedList.Builder<Link> kept = new PackedList.Builder<>(Link.PACKING);
        LaneVector first = null;
        LaneVector carried = oldest;
        for (int i = 0, from = 0; i <= gone.length; i++) {
            int to = i < gone.length ? gone[i] : links.size();
            if (from < to) {
                Link head = links.get(from);
                LaneVector rise = head.raise(carried);
                kept.add(List.of(Link.between(head.column(), first == null ? rise : LaneVector.EMPTY, rise)));
                kept.add(links, from + 1, to);
                first = first == null ? rise : first;
                carried = LaneVector.EMPTY;
            }
            carried = to < links.size() ? links.get(to).raise(carried) : carried;
            from = to + 1;
        }
        boolean keepsNewest = gone[gone.length - 1] < links.size() - 1;
        return new MarkChain(requireNonNull(first), kept.build(), keepsNewest ? newest : null);
    }

    private LaneVector newest() {
        LaneVector known = newest;
        if (known == null) {
            known = oldest;
            for (Link link : links) {
                known = link.raise(known);
            }
            newest = known;
        }
        return known;
    }

    /** The index of a column's link, or -1. */
    private int indexOf(int column) {
        for (int low = 0, high = links.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            int found = links.get(middle).column();
            if (found == column) {
                return middle;
            }
            low = found < column ? middle + 1 : low;
            high = found < column ? high : middle;
        }
        return -1;
    }
}
