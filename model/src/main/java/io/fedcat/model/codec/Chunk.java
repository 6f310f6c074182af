package io.fedcat.model.codec;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Some neighbouring items of a {@link PackedList}, as bytes that are known to decode. */
final class Chunk<T> {
    /** An edit copies about this much. A chunk ends with the item that fills it, so it may be larger. */
    static final int FULL_BYTES = 4096;

    final byte[] bytes;
    final int size;

    /** Spares a reader that keeps coming back. Threads may race to set it, since each would decode the same. */
    private volatile @Nullable WeakReference<List<T>> decoded;

    private volatile @Nullable Summary summary;

    private record Summary(Function<?, ?> by, Object value) {}

    private Chunk(byte[] bytes, int size) {
        this.bytes = bytes;
        this.size = size;
    }

    /** The first of these items, as many as fill a chunk. */
    static <T> Chunk<T> pack(Packing<T> packing, List<T> items) {
        ByteWriter out = new ByteWriter(Math.min(FULL_BYTES, 32 * items.size()));
        int size = 0;
        while (size < items.size() && out.size() < FULL_BYTES) {
            packing.write(out, items.get(size++));
        }
        return new Chunk<>(out.toArray(), size);
    }

    /** Checks and copies the next items: {@code most}, or as many as fill a chunk. */
    static <T> Chunk<T> take(Packing<T> packing, ByteReader in, int most) {
        int before = in.remaining();
        int size = 0;
        for (; size < most && before - in.remaining() < FULL_BYTES; size++) {
            packing.check(in);
        }
        return new Chunk<>(in.last(before - in.remaining()), size);
    }

    List<T> items(Packing<T> packing) {
        WeakReference<List<T>> earlier = decoded;
        List<T> items = earlier == null ? null : earlier.get();
        if (items == null) {
            items = new ArrayList<>(size);
            for (ByteReader in = new ByteReader(bytes); in.remaining() > 0; ) {
                items.add(packing.read(in));
            }
            decoded = new WeakReference<>(items);
        }
        return items;
    }

    @SuppressWarnings({"unchecked", "ReferenceEquality"}) // The same function made it.
    <S> S summary(Packing<T> packing, Function<List<T>, S> summarise) {
        Summary kept = summary;
        if (kept == null || kept.by != summarise) {
            kept = new Summary(summarise, summarise.apply(items(packing)));
            summary = kept;
        }
        return (S) kept.value;
    }

    Chunk<T> slice(Packing<T> packing, int from, int to) {
        if (to - from == size) {
            return this;
        }
        ByteReader in = new ByteReader(bytes);
        for (int skipped = 0; skipped < from; skipped++) {
            packing.check(in);
        }
        return take(packing, in, to - from);
    }

    Chunk<T> followedBy(Chunk<T> next) {
        byte[] joined = Arrays.copyOf(bytes, bytes.length + next.bytes.length);
        System.arraycopy(next.bytes, 0, joined, bytes.length, next.bytes.length);
        return new Chunk<>(joined, size + next.size);
    }

    boolean hasSameItems(Chunk<?> other) {
        return Arrays.equals(bytes, other.bytes);
    }
}
