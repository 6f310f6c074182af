package io.fedcat.model.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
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

    /** Where each item starts, once that was needed. None starts beyond {@link #FULL_BYTES}. */
    private volatile char @Nullable [] starts;

    private final int checksum;

    /** 1 or 0 once {@link #hasAny} knows. */
    private volatile byte knownToHaveAny = -1;

    private record Summary(Function<?, ?> by, Object value) {}

    private Chunk(byte[] bytes, int size) {
        this.bytes = bytes;
        this.size = size;
        this.checksum = MemorySum.of(bytes) ^ size;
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
            for (ByteReader in = new ByteReader(intact()); in.remaining() > 0; ) {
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

    /** See {@link PackedList#hasAny}. */
    boolean hasAny(Packing<T> packing, String held, Predicate<T> test) {
        if (knownToHaveAny < 0) {
            boolean found = new String(bytes, ISO_8859_1).contains(held)
                    && items(packing).stream().anyMatch(test);
            knownToHaveAny = (byte) (found ? 1 : 0);
        }
        return knownToHaveAny > 0;
    }

    /** One item, without building the others. */
    T item(Packing<T> packing, int index) {
        return packing.read(new ByteReader(intact(), startOf(packing, index)));
    }

    Chunk<T> slice(Packing<T> packing, int from, int to) {
        return to - from == size
                ? this
                : new Chunk<>(Arrays.copyOfRange(intact(), startOf(packing, from), startOf(packing, to)), to - from);
    }

    Chunk<T> followedBy(Chunk<T> next) {
        byte[] joined = Arrays.copyOf(intact(), bytes.length + next.bytes.length);
        System.arraycopy(next.intact(), 0, joined, bytes.length, next.bytes.length);
        return new Chunk<>(joined, size + next.size);
    }

    /** How many items in a row are the same, from an index in each chunk on: some, and 0 only if the first differ. */
    @SuppressWarnings("ReferenceEquality")
    int sameFrom(Packing<T> packing, int index, Chunk<T> other, int otherIndex) {
        if (this == other && index == otherIndex) {
            return size - index;
        }
        int start = startOf(packing, index);
        int alike = Arrays.mismatch(
                intact(), start, bytes.length, other.intact(), other.startOf(packing, otherIndex), other.bytes.length);
        if (alike < 0 || start + alike == bytes.length) {
            return size - index;
        }
        int found = Arrays.binarySearch(starts(packing), (char) Math.min(start + alike, Character.MAX_VALUE));
        int same = (found < 0 ? -found - 2 : found) - index;
        // Bytes that were received may spell the same item in a longer way.
        return same == 0 && item(packing, index).equals(other.item(packing, otherIndex)) ? 1 : same;
    }

    /** The CRC-32C of its bytes. */
    int checksum() {
        return checksum ^ size;
    }

    /** Its bytes, for whoever reads or copies them. */
    byte[] intact() {
        MemorySum.require(checksum(), MemorySum.of(bytes), "a table's columns, mappings, marks or manifests");
        return bytes;
    }

    void forgetDecoded() {
        if (decoded != null) {
            decoded = null;
        }
    }

    private int startOf(Packing<T> packing, int index) {
        return index == 0 ? 0 : index == size ? bytes.length : starts(packing)[index];
    }

    private char[] starts(Packing<T> packing) {
        char[] known = starts;
        if (known == null) {
            known = new char[size];
            ByteReader in = new ByteReader(intact());
            for (int index = 1; index < size; index++) {
                packing.check(in);
                known[index] = (char) (bytes.length - in.remaining());
            }
            starts = known;
        }
        return known;
    }
}
