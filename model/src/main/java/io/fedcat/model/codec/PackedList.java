package io.fedcat.model.codec;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list that keeps its items as the bytes that they travel as. So sending and receiving it are little more than
 * copying, and it is a handful of objects to the collector however long it is. The bytes are checked on arrival, and
 * reading an item cannot fail.
 *
 * <p>It is stored in chunks that successive values share, so an edit costs what it changes.
 */
public final class PackedList<T> extends AbstractList<T> implements RandomAccess {
    private final Packing<T> packing;
    private final List<Chunk<T>> chunks;
    private final int size;

    private PackedList(Packing<T> packing, List<Chunk<T>> chunks, int size) {
        this.packing = packing;
        this.chunks = chunks;
        this.size = size;
    }

    public static <T> PackedList<T> of(Packing<T> packing, List<T> items) {
        return items instanceof PackedList<T> packed
                ? packed
                : new Builder<>(packing).add(items).build();
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public T get(int index) {
        return cursor(Objects.checkIndex(index, size)).item();
    }

    @Override
    public Iterator<T> iterator() {
        return stream().iterator();
    }

    @Override
    public Stream<T> stream() {
        return chunks.stream().flatMap(chunk -> chunk.items(packing).stream());
    }

    /**
     * A summary of each chunk. A long list's chunks keep theirs, so a later version pays only for what was edited.
     *
     * @param summarise a constant, and always the same one for lists of one kind
     */
    public <S> Stream<S> summaries(Function<List<T>, S> summarise) {
        return chunks.stream()
                .map(chunk -> isLong() ? chunk.summary(packing, summarise) : summarise.apply(chunk.items(packing)));
    }

    /** In order, at least the items of those chunks whose {@linkplain #summaries summary} passes a test. */
    public <S> Stream<T> itemsWhere(Function<List<T>, S> summarise, Predicate<S> mayMatter) {
        return chunks.stream()
                .filter(chunk -> !isLong() || mayMatter.test(chunk.summary(packing, summarise)))
                .flatMap(chunk -> chunk.items(packing).stream());
    }

    /** The memory that its items take, and the bytes that they take to send. */
    public long bytes() {
        long bytes = 0;
        for (int chunk = 0; chunk < chunks.size(); chunk++) {
            bytes += chunks.get(chunk).bytes.length;
        }
        return bytes;
    }

    /** Adds all its bytes to a checksum. Equal lists have equal bytes, however they were built. */
    public void addTo(Checksum checksum) {
        chunks.forEach(chunk -> checksum.update(chunk.bytes));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        if (other instanceof PackedList<?> packed && packed.packing.equals(packing)) {
            return size == packed.size && sameFrom(0, packed, 0) == size;
        }
        return super.equals(other);
    }

    @Override
    public int hashCode() {
        return super.hashCode();
    }

    /** How many items in a row are the same, from an index in each list on. Chunks that they share are not read. */
    int sameFrom(int index, PackedList<?> other, int otherIndex) {
        Cursor own = cursor(index);
        PackedList<?>.Cursor theirs = other.cursor(otherIndex);
        int same = 0;
        while (index + same < size && otherIndex + same < other.size) {
            boolean whole = own.within == 0 && theirs.within == 0 && own.chunk().hasSameItems(theirs.chunk());
            if (!whole && !own.item().equals(theirs.item())) {
                break;
            }
            int step = whole ? own.chunk().size : 1;
            own.skip(step);
            theirs.skip(step);
            same += step;
        }
        return same;
    }

    void writeTo(ByteWriter out) {
        chunks.forEach(chunk -> out.raw(chunk.bytes));
    }

    /** Summaries of the short lists would add to every table of a large catalog, and save next to nothing. */
    private boolean isLong() {
        return chunks.size() > 1;
    }

    private Cursor cursor(int index) {
        Cursor cursor = new Cursor();
        cursor.skip(index);
        return cursor;
    }

    /** A place in the list, or its end. */
    private final class Cursor {
        private int chunk;
        private int within;

        void skip(int items) {
            within += items;
            while (chunk < chunks.size() && within >= chunk().size) {
                within -= chunks.get(chunk++).size;
            }
        }

        Chunk<T> chunk() {
            return chunks.get(chunk);
        }

        T item() {
            return chunk().items(packing).get(within);
        }
    }

    /** Makes a list of new items and of stretches of other lists. */
    public static final class Builder<T> {
        private final Packing<T> packing;
        private final List<Chunk<T>> chunks = new ArrayList<>(2);
        private int size;

        public Builder(Packing<T> packing) {
            this.packing = packing;
        }

        public Builder<T> add(List<T> items) {
            for (int done = 0; done < items.size(); ) {
                done += append(Chunk.pack(packing, items.subList(done, items.size())));
            }
            return this;
        }

        /** Adds the items of {@code list} from one index up to another, sharing all the chunks that it can. */
        public Builder<T> add(PackedList<T> list, int from, int to) {
            int first = 0;
            for (Chunk<T> chunk : list.chunks) {
                if (Math.max(from, first) < Math.min(to, first + chunk.size)) {
                    append(chunk.slice(packing, Math.max(0, from - first), Math.min(chunk.size, to - first)));
                }
                first += chunk.size;
            }
            return this;
        }

        public PackedList<T> build() {
            return new PackedList<>(packing, List.copyOf(chunks), size);
        }

        void read(ByteReader in, int count) {
            for (int done = 0; done < count; ) {
                done += append(Chunk.take(packing, in, count - done));
            }
        }

        int size() {
            return size;
        }

        /** Small neighbours are joined, or a list that is often edited would crumble. */
        private int append(Chunk<T> chunk) {
            int last = chunks.size() - 1;
            if (last >= 0 && chunks.get(last).bytes.length + chunk.bytes.length <= Chunk.FULL_BYTES) {
                chunks.set(last, chunks.get(last).followedBy(chunk));
            } else {
                chunks.add(chunk);
            }
            size += chunk.size;
            return chunk.size;
        }
    }
}
