package io.fedcat.stores.dead;

import io.fedcat.data.file.ColumnRanges;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Origin;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.table.LaneVector;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/** A set of origins whose rows are no longer part of their table. It is immutable, and safe for any number of threads. */
public final class DeadSet {
    public static final DeadSet NONE = new DeadSet(new TreeMap<>());

    private static final int FORMAT = 1;

    /** No bitmap is empty. Sets share them. */
    private final NavigableMap<Block, RoaringBitmap> blocks;

    private final long size;

    private DeadSet(NavigableMap<Block, RoaringBitmap> blocks) {
        this.blocks = blocks;
        this.size = blocks.values().stream()
                .mapToLong(RoaringBitmap::getLongCardinality)
                .sum();
    }

    public long size() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    public boolean contains(Origin origin) {
        RoaringBitmap low = blocks.get(Block.of(origin.source(), origin.lane(), origin.position()));
        return low != null && low.contains((int) origin.position());
    }

    /** The lower 32 bits of a block's dead positions, if it has any. It must not be changed. */
    @Nullable
    RoaringBitmap in(Block block) {
        return blocks.get(block);
    }

    /** The batches without their dead rows. */
    public BatchReader dropFrom(BatchReader batches) {
        return isEmpty() ? batches : batches.map(this::dropFrom);
    }

    /** It closes the reader. */
    public boolean hasAnyOf(BatchReader batches) {
        try (batches) {
            for (Batch batch = batches.next(); batch != null; batch = batches.next()) {
                if (dropFrom(batch).size() < batch.size()) {
                    return true;
                }
            }
        }
        return false;
    }

    public Batch dropFrom(Batch batch) {
        BitSet dead = new BitSet();
        Block block = null;
        RoaringBitmap low = null;
        for (int row = 0; row < batch.size() && !isEmpty(); row++) {
            long position = batch.originPosition(row);
            if (block == null
                    || block.lane() != batch.originLane(row)
                    || block.high() != (int) (position >> 32)
                    || !block.source().equals(batch.originSource(row))) {
                block = Block.of(batch.originSource(row), batch.originLane(row), position);
                low = blocks.get(block);
            }
            if (low != null && low.contains((int) position)) {
                dead.set(row);
            }
        }
        return dead.isEmpty() ? batch : batch.filter(row -> !dead.get(row));
    }

    /** Passes on the dead positions in a range of a lane, in order. */
    public void forEach(String source, int lane, long from, long to, LongConsumer action) {
        if (from >= to) {
            return;
        }
        blocks.subMap(Block.of(source, lane, from), true, Block.of(source, lane, to - 1), true)
                .forEach((block, low) -> {
                    PeekableIntIterator positions = low.getIntIterator();
                    positions.advanceIfNeeded((int) Math.max(0, from - block.first()));
                    while (positions.hasNext()) {
                        long position = block.first() + Integer.toUnsignedLong(positions.next());
                        if (position >= to) {
                            break;
                        }
                        action.accept(position);
                    }
                });
    }

    /** Passes on every origin, in order. */
    public void forEach(Consumer<Origin> action) {
        blocks.forEach((block, low) -> low.stream()
                .forEach(position -> action.accept(
                        new Origin(block.source(), block.lane(), block.first() + Integer.toUnsignedLong(position)))));
    }

    /** How many positions of a range of a lane are dead. */
    public long countIn(String source, LaneRange range) {
        return range.length() <= 0
                ? 0
                : countIn(
                        blocks.subMap(
                                Block.of(source, range.lane(), range.from()),
                                true,
                                Block.of(source, range.lane(), range.to() - 1),
                                true),
                        any -> true,
                        range.from(),
                        range.to() - 1);
    }

    /** How many rows of a file may be dead, as far as the bounds of its origins tell. */
    public long mostIn(DataFile file) {
        DataFile.Range sources = file.rangeOf(DataFile.ORIGIN_SOURCE);
        DataFile.Range lanes = file.rangeOf(DataFile.ORIGIN_LANE);
        DataFile.Range positions = file.rangeOf(DataFile.ORIGIN_POSITION);
        return Math.min(
                file.rows(),
                countIn(
                        blocks,
                        block -> isWithin(sources, block.source()) && isWithin(lanes, block.lane()),
                        positions == null ? 0 : (Long) positions.least(),
                        positions == null ? Long.MAX_VALUE : (Long) positions.most()));
    }

    /** Whether a file or a block of files may have one, as far as the bounds of its origins tell. */
    public boolean mayBeIn(ColumnRanges ranges) {
        DataFile.Range sources = ranges.rangeOf(DataFile.ORIGIN_SOURCE);
        DataFile.Range lanes = ranges.rangeOf(DataFile.ORIGIN_LANE);
        DataFile.Range positions = ranges.rangeOf(DataFile.ORIGIN_POSITION);
        long first = positions == null ? 0 : (Long) positions.least();
        long last = positions == null ? Long.MAX_VALUE : (Long) positions.most();
        for (Map.Entry<Block, RoaringBitmap> entry : blocks.entrySet()) {
            Block block = entry.getKey();
            long base = block.first();
            if (last >= base && first - base < Block.POSITIONS && isWithin(lanes, block.lane())) {
                long next = entry.getValue().nextValue((int) Math.max(0, first - base));
                if (next >= 0 && next <= last - base && isWithin(sources, block.source())) {
                    return true;
                }
            }
        }
        return false;
    }

    private static long countIn(Map<Block, RoaringBitmap> some, Predicate<Block> counts, long first, long last) {
        long count = 0;
        for (Map.Entry<Block, RoaringBitmap> entry : some.entrySet()) {
            long base = entry.getKey().first();
            if (last >= base && first - base < Block.POSITIONS && counts.test(entry.getKey())) {
                count += entry.getValue()
                        .rangeCardinality(Math.max(0, first - base), Math.min(Block.POSITIONS - 1, last - base) + 1);
            }
        }
        return count;
    }

    private static boolean isWithin(DataFile.@Nullable Range range, Object value) {
        return range == null
                || (DataFile.Range.compare(range.least(), value) <= 0
                        && DataFile.Range.compare(value, range.most()) <= 0);
    }

    public static DeadSet union(List<DeadSet> sets) {
        if (sets.size() <= 1) {
            return sets.isEmpty() ? NONE : sets.get(0);
        }
        Map<Block, List<RoaringBitmap>> parts = new HashMap<>();
        sets.forEach(set -> set.blocks.forEach((block, low) ->
                parts.computeIfAbsent(block, none -> new ArrayList<>()).add(low)));
        NavigableMap<Block, RoaringBitmap> all = new TreeMap<>();
        parts.forEach(
                (block, lows) -> all.put(block, lows.size() == 1 ? lows.get(0) : RoaringBitmap.or(lows.iterator())));
        return new DeadSet(all);
    }

    public boolean hasAnyOf(DeadSet other) {
        if (other.blocks.size() < blocks.size()) {
            return other.hasAnyOf(this);
        }
        for (Map.Entry<Block, RoaringBitmap> entry : blocks.entrySet()) {
            RoaringBitmap theirs = other.blocks.get(entry.getKey());
            if (theirs != null && RoaringBitmap.intersects(entry.getValue(), theirs)) {
                return true;
            }
        }
        return false;
    }

    /** Those that the other has too. */
    public DeadSet among(DeadSet other) {
        return other.size < size ? other.minus(other.minus(this)) : minus(minus(other));
    }

    /** Those of a source that lie at or beyond a position of each of its lanes. */
    public DeadSet from(String source, LaneVector first) {
        DeadSet ofSource = renamed(source, lane -> lane < first.size() ? Long.MAX_VALUE : 0, source);
        return ofSource.minus(ofSource.renamed(source, first::get, source));
    }

    public DeadSet plus(DeadSet other) {
        if (isEmpty() || other.isEmpty()) {
            return isEmpty() ? other : this;
        }
        NavigableMap<Block, RoaringBitmap> both = new TreeMap<>(blocks);
        other.blocks.forEach((block, low) -> both.merge(block, low, (one, two) -> RoaringBitmap.or(one, two)));
        return new DeadSet(both);
    }

    public DeadSet minus(DeadSet other) {
        if (isEmpty() || other.isEmpty()) {
            return this;
        }
        NavigableMap<Block, RoaringBitmap> rest = new TreeMap<>();
        blocks.forEach((block, low) -> {
            RoaringBitmap taken = other.blocks.get(block);
            RoaringBitmap left = taken == null ? low : RoaringBitmap.andNot(low, taken);
            if (!left.isEmpty()) {
                rest.put(block, left);
            }
        });
        return new DeadSet(rest);
    }

    /** The dead positions of a source that lie below a limit for each lane, as those of another name. */
    public DeadSet renamed(String source, IntToLongFunction below, String name) {
        NavigableMap<Block, RoaringBitmap> copied = new TreeMap<>();
        blocks.forEach((block, low) -> {
            long positions = block.source().equals(source) ? below.applyAsLong(block.lane()) - block.first() : 0;
            if (positions > Integer.toUnsignedLong(low.first())) {
                copied.put(
                        new Block(name, block.lane(), block.high()),
                        positions < Block.POSITIONS ? RoaringBitmap.remove(low, positions, Block.POSITIONS) : low);
            }
        });
        return new DeadSet(copied);
    }

    public DeadSet inLanes(IntPredicate lanes) {
        NavigableMap<Block, RoaringBitmap> some = new TreeMap<>(blocks);
        some.keySet().removeIf(block -> !lanes.test(block.lane()));
        return new DeadSet(some);
    }

    /** Those of any source that lie in these ranges. */
    public DeadSet within(List<LaneRange> ranges) {
        Builder all = new Builder();
        blocks.keySet().stream()
                .map(Block::source)
                .distinct()
                .forEach(source -> ranges.stream()
                        .filter(range -> countIn(source, range) > 0)
                        .forEach(range -> all.add(source, range)));
        return minus(minus(all.build()));
    }

    @Override
    public boolean equals(@Nullable Object object) {
        return object == this || (object instanceof DeadSet other && size == other.size && blocks.equals(other.blocks));
    }

    @Override
    public int hashCode() {
        return Long.hashCode(size);
    }

    public long heapBytes() {
        return blocks.values().stream()
                .mapToLong(low -> 200 + low.getLongSizeInBytes())
                .sum();
    }

    /** The format's number and the count of blocks, then for each its source, lane, upper bits and portable Roaring bitmap. */
    public byte[] encode() {
        ByteWriter out = new ByteWriter().number(FORMAT).number(blocks.size());
        blocks.forEach((block, positions) -> {
            // Cutting a run short leaves a form that the library's own validation refuses.
            RoaringBitmap low = positions.clone();
            low.runOptimize();
            ByteBuffer bitmap = ByteBuffer.allocate(low.serializedSizeInBytes());
            low.serialize(bitmap);
            out.text(block.source()).number(block.lane()).number(block.high()).bytes(bitmap.array());
        });
        return out.toArray();
    }

    public static DeadSet decode(byte[] bytes) throws IOException {
        ByteReader in = new ByteReader(bytes);
        long format = in.number();
        if (format != FORMAT) {
            throw new IOException("expected dead origins of format %s; found %s".formatted(FORMAT, format));
        }
        NavigableMap<Block, RoaringBitmap> blocks = new TreeMap<>();
        for (long left = in.number(); left > 0; left--) {
            Block block = new Block(in.text(), in.upTo(Integer.MAX_VALUE), in.upTo(Integer.MAX_VALUE));
            RoaringBitmap low = new RoaringBitmap();
            low.deserialize(ByteBuffer.wrap(in.bytes()));
            if (low.isEmpty() || !low.validate()) {
                throw new IOException("expected a sound bitmap for " + block);
            }
            blocks.put(block, low);
        }
        return new DeadSet(blocks);
    }

    /** One thread may use it, until it has built its set. */
    public static final class Builder {
        private final Map<Block, RoaringBitmap> blocks = new HashMap<>();

        /** Returns whether it is new. */
        public boolean add(Origin origin) {
            // All attached rows share one origin.
            if (origin.lane() < 0 || origin.position() < 0) {
                throw new IllegalArgumentException(
                        "expected the origin of one of the table's own rows; found " + origin);
            }
            return blocks.computeIfAbsent(
                            Block.of(origin.source(), origin.lane(), origin.position()), none -> new RoaringBitmap())
                    .checkedAdd((int) origin.position());
        }

        public void add(String source, LaneRange range) {
            for (long from = range.from(); from < range.to(); ) {
                Block block = Block.of(source, range.lane(), from);
                long end = Math.min(range.to() - block.first(), Block.POSITIONS);
                blocks.computeIfAbsent(block, none -> new RoaringBitmap()).add(from - block.first(), end);
                from = block.first() + end;
            }
        }

        void add(Block block, int low) {
            blocks.computeIfAbsent(block, none -> new RoaringBitmap()).add(low);
        }

        public DeadSet build() {
            blocks.values().forEach(RoaringBitmap::runOptimize);
            return new DeadSet(new TreeMap<>(blocks));
        }
    }
}
