package io.fedcat.model.table;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.fedcat.model.codec.MemorySum;
import io.fedcat.model.codec.Omittable;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An immutable number for each lane. It is stored in chunks that successive values share, so that changing a lane, and
 * finding what changed, costs little however many lanes there are.
 */
public final class LaneVector {
    @Omittable.Empty
    public static final LaneVector EMPTY = new LaneVector(new long[0][], 0);

    public static final int CHUNK = 64;

    /** Every chunk but the last is full. Each has its lanes, and then their sum, which shows a flipped bit. */
    private final long[][] chunks;

    private final int size;

    private LaneVector(long[][] chunks, int size) {
        this.chunks = chunks;
        this.size = size;
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static LaneVector of(long... values) {
        Editor editor = EMPTY.edit(values.length);
        for (int lane = 0; lane < values.length; lane++) {
            editor.set(lane, values[lane]);
        }
        return editor.build();
    }

    public static LaneVector zeros(int size) {
        return EMPTY.edit(size).build();
    }

    public int size() {
        return size;
    }

    public long get(int lane) {
        return chunks[Objects.checkIndex(lane, size) / CHUNK][lane % CHUNK];
    }

    public LaneVector with(int lane, long value) {
        return edit(size).set(lane, value).build();
    }

    /** Starts a changed copy with {@code newSize} lanes. Lanes beyond the present ones start at 0. */
    public Editor edit(int newSize) {
        return new Editor(this, newSize);
    }

    /**
     * The first lane at or after {@code from} whose value differs in {@code other}, or {@link #size} if there is none.
     * Lanes that {@code other} lacks count as 0 there.
     */
    public int nextDifference(LaneVector other, int from) {
        int lane = from;
        while (lane < size) {
            int chunk = lane / CHUNK;
            if (lane < other.size && chunks[chunk] == other.chunks[chunk]) {
                lane = (chunk + 1) * CHUNK;
            } else if (get(lane) == (lane < other.size ? other.get(lane) : 0)) {
                lane++;
            } else {
                return lane;
            }
        }
        return size;
    }

    /**
     * Takes {@code other}'s values from this one's, from a lane to the end of its chunk, and says how many lanes those are.
     * Lanes that {@code other} lacks count as 0 there.
     *
     * @param differences where they go. It has room for a {@link #CHUNK}.
     */
    public int subtract(LaneVector other, int from, long[] differences) {
        long[] own = chunks[from / CHUNK];
        int first = from % CHUNK;
        System.arraycopy(own, first, differences, 0, lanesOf(own) - first);
        if (from < other.size) {
            long[] others = other.chunks[from / CHUNK];
            for (int i = first; i < Math.min(lanesOf(own), lanesOf(others)); i++) {
                differences[i - first] -= others[i];
            }
        }
        return lanesOf(own) - first;
    }

    /** Whether it is at or past {@code other} in each of that one's lanes, all of which it must have. */
    public boolean hasReached(LaneVector other) {
        for (int lane = 0; lane < other.size; lane++) {
            if (get(lane) < other.get(lane)) {
                return false;
            }
        }
        return true;
    }

    /** The lower of the two in each lane that either has. It is built on {@code next}, so it shares that vector's chunks. */
    public LaneVector lowest(LaneVector next) {
        Editor lowest = next.edit(Math.max(size(), next.size()));
        for (int lane = nextDifference(next, 0); lane < size(); lane = nextDifference(next, lane + 1)) {
            if (lane >= next.size() || get(lane) < next.get(lane)) {
                lowest.set(lane, get(lane));
            }
        }
        return lowest.build();
    }

    /** Roughly the memory that it takes beyond what it shares with {@code other}. */
    public long bytesBeyond(LaneVector other) {
        long bytes = chunks == other.chunks ? 0 : (long) Long.BYTES * chunks.length;
        for (int chunk = 0; chunks != other.chunks && chunk < chunks.length; chunk++) {
            boolean shared = chunk < other.chunks.length && chunks[chunk] == other.chunks[chunk];
            bytes += shared ? 0 : (long) Long.BYTES * lanesOf(chunks[chunk]);
        }
        return bytes;
    }

    @JsonValue
    public long[] toArray() {
        long[] values = new long[size];
        for (int chunk = 0; chunk < chunks.length; chunk++) {
            System.arraycopy(intact(chunks[chunk]), 0, values, chunk * CHUNK, lanesOf(chunks[chunk]));
        }
        return values;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof LaneVector vector && size == vector.size && nextDifference(vector, 0) == size;
    }

    @Override
    public int hashCode() {
        return Arrays.deepHashCode(chunks);
    }

    @Override
    public String toString() {
        return Arrays.toString(toArray());
    }

    /** Checks the chunks that {@code other} does not share. */
    void requireIntactBeyond(LaneVector other) {
        for (int chunk = 0; chunks != other.chunks && chunk < chunks.length; chunk++) {
            if (chunk >= other.chunks.length || chunks[chunk] != other.chunks[chunk]) {
                var unused = intact(chunks[chunk]);
            }
        }
    }

    private static long[] intact(long[] chunk) {
        MemorySum.require(chunk[lanesOf(chunk)], sumOf(chunk), "a table's lanes");
        return chunk;
    }

    private static long sumOf(long[] chunk) {
        long sum = 0;
        for (int i = 0; i < lanesOf(chunk); i++) {
            sum += chunk[i];
        }
        return sum;
    }

    private static int lanesOf(long[] chunk) {
        return chunk.length - 1;
    }

    /** Writes to some places of a chunk, and must not keep it. */
    public interface ChunkChange {
        void apply(long[] chunk, int from, int to);
    }

    /** Copies each chunk the first time that it is written to. It must not be used after {@link #build}. */
    public static final class Editor {
        private static final long[] NO_LANES = {0};

        private final long[][] shared;
        private final long[][] chunks;
        private final int size;

        private Editor(LaneVector base, int size) {
            this.shared = base.chunks;
            this.size = size;
            this.chunks = size == 0 ? EMPTY.chunks : Arrays.copyOf(shared, (size + CHUNK - 1) / CHUNK);
            for (int chunk = Math.max(0, Math.min(shared.length, chunks.length) - 1); chunk < chunks.length; chunk++) {
                long[] old = chunk < shared.length ? shared[chunk] : NO_LANES;
                int length = Math.min(CHUNK, size - chunk * CHUNK);
                if (lanesOf(old) != length) {
                    chunks[chunk] = new long[length + 1];
                    System.arraycopy(intact(old), 0, chunks[chunk], 0, Math.min(length, lanesOf(old)));
                }
            }
        }

        public long get(int lane) {
            return chunks[Objects.checkIndex(lane, size) / CHUNK][lane % CHUNK];
        }

        public Editor set(int lane, long value) {
            writable(Objects.checkIndex(lane, size) / CHUNK)[lane % CHUNK] = value;
            return this;
        }

        /** Lets {@code change} write to {@code count} lanes from {@code first} on, a chunk at a time. */
        public void change(int first, int count, ChunkChange change) {
            for (int lane = first; lane < first + count; lane += CHUNK - lane % CHUNK) {
                int from = lane % CHUNK;
                change.apply(writable(lane / CHUNK), from, Math.min(CHUNK, from + first + count - lane));
            }
        }

        public LaneVector build() {
            for (int chunk = 0; chunk < chunks.length; chunk++) {
                if (chunk >= shared.length || chunks[chunk] != shared[chunk]) {
                    chunks[chunk][lanesOf(chunks[chunk])] = sumOf(chunks[chunk]);
                }
            }
            return size == 0 ? EMPTY : new LaneVector(chunks, size);
        }

        private long[] writable(int chunk) {
            if (chunk < shared.length && chunks[chunk] == shared[chunk]) {
                chunks[chunk] = intact(chunks[chunk]).clone();
            }
            return chunks[chunk];
        }
    }
}
