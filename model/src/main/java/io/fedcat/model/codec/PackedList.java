package io.fedcat.model.codec;

import static java.util.function.Predicate.not;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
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

    /** For each chunk, how many items it and those before it have. With these an edit need not touch the other chunks. */
    private final int[] ends;

    /** Every commit to a table asks for it. Threads may race to set it, since each would find the same. */
    private volatile long knownBytes = -1;

    /** 1 or 0 once {@link #hasAny} knows. Threads may race to set it too. */
    private volatile byte knownToHaveAny = -1;

    private PackedList(Packing<T> packing, List<Chunk<T>> chunks, int[] ends) {
        this.packing = packing;
        this.chunks = chunks;
        this.ends = ends;
    }

    public static <T> PackedList<T> of(Packing<T> packing, List<T> items) {
        return items instanceof PackedList<T> packed
                ? packed
                : new Builder<>(packing).add(items).build();
    }

    @Override
    public int size() {
        return firstOf(ends.length);
    }

    /** Builds the item's whole chunk and keeps it for a while, since most who ask for one item go on to the next. */
    @Override
    public T get(int index) {
        int chunk = chunkOf(Objects.checkIndex(index, size()));
        return chunks.get(chunk).items(packing).get(index - firstOf(chunk));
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

    /** @param test always the same one for lists of one kind, since the answer is kept */
    public boolean hasAny(Predicate<T> test) {
        return hasAny("", test);
    }

    /** Likewise, for a test that an item passes only if its bytes hold this ASCII text. It decodes no chunk that lacks it. */
    public boolean hasAny(String held, Predicate<T> test) {
        if (knownToHaveAny < 0) {
            knownToHaveAny = (byte) (chunks.stream().anyMatch(chunk -> chunk.hasAny(packing, held, test)) ? 1 : 0);
        }
        return knownToHaveAny > 0;
    }

    /** In order, at least the items of those chunks whose {@linkplain #summaries summary} passes a test. */
    public <S> Stream<T> itemsWhere(Function<List<T>, S> summarise, Predicate<S> mayMatter) {
        return chunks.stream()
                .filter(chunk -> !isLong() || mayMatter.test(chunk.summary(packing, summarise)))
                .flatMap(chunk -> chunk.items(packing).stream());
    }

    /** In order, at least those of its items that {@code other} lacks. They are few if one was made from the other. */
    public Stream<T> itemsBeyond(PackedList<T> other) {
        return chunksBeyond(other).flatMap(chunk -> chunk.items(packing).stream());
    }

    /** Items that were built earlier have no checksum. After this, they are built anew from bytes that have. */
    public static void forgetDecoded(List<?> list) {
        if (list instanceof PackedList<?> packed) {
            packed.chunks.forEach(Chunk::forgetDecoded);
        }
    }

    /** The memory that its items take, and the bytes that they take to send. */
    public long bytes() {
        if (knownBytes >= 0) {
            return knownBytes;
        }
        long bytes = 0;
        for (int chunk = 0; chunk < chunks.size(); chunk++) {
            bytes += chunks.get(chunk).bytes.length;
        }
        knownBytes = bytes;
        return bytes;
    }

    /**
     * The CRC-32C of all its bytes. Equal lists have equal bytes, however they were built.
     *
     * <p>Only the benchmark's checker asks, but for every cut. It is here because each chunk keeps its own sum: from
     * outside, every edit of a wide table would cost a pass over all of its bytes.
     */
    public int checksum() {
        int checksum = 0;
        for (int i = 0; i < chunks.size(); i++) {
            checksum = Crc.join(checksum, chunks.get(i).checksum(), chunks.get(i).bytes.length);
        }
        return checksum;
    }

    @Override
    @SuppressWarnings("unchecked") // They have the same packing.
    public boolean equals(@Nullable Object other) {
        if (other instanceof PackedList<?> packed && packed.packing.equals(packing)) {
            int size = size();
            return size == packed.size() && sameFrom(0, (PackedList<T>) packed, 0) == size;
        }
        return super.equals(other);
    }

    @Override
    public int hashCode() {
        return super.hashCode();
    }

    /** Builds this item alone. A delta reads a few that lie far apart, and {@link #get} would build hundreds for each. */
    T pick(int index) {
        int chunk = chunkOf(index);
        return chunks.get(chunk).item(packing, index - firstOf(chunk));
    }

    /** How many items in a row are the same, from an index in each list on. Chunks that they share are not read. */
    int sameFrom(int index, PackedList<T> other, int otherIndex) {
        int own = chunkOf(index);
        int theirs = other.chunkOf(otherIndex);
        int same = 0;
        for (int step = 1; step > 0 && own < ends.length && theirs < other.ends.length; ) {
            step = chunks.get(own)
                    .sameFrom(
                            packing,
                            index + same - firstOf(own),
                            other.chunks.get(theirs),
                            otherIndex + same - other.firstOf(theirs));
            same += step;
            own += index + same == ends[own] ? 1 : 0;
            theirs += otherIndex + same == other.ends[theirs] ? 1 : 0;
        }
        return same;
    }

    /** The bytes of those of its chunks that {@code other} does not share. */
    public long bytesBeyond(PackedList<T> other) {
        return chunksBeyond(other).mapToLong(chunk -> chunk.bytes.length).sum();
    }

    void writeTo(ByteWriter out) {
        chunks.forEach(chunk -> out.raw(chunk.intact()));
    }

    /** Summaries of the short lists would add to every table of a large catalog, and save next to nothing. */
    private boolean isLong() {
        return chunks.size() > 1;
    }

    private Stream<Chunk<T>> chunksBeyond(PackedList<T> other) {
        return chunks.stream().filter(not(new HashSet<>(other.chunks)::contains));
    }

    /** The chunk that has this item, or the number of chunks for the list's end. */
    private int chunkOf(int index) {
        int found = Arrays.binarySearch(ends, index);
        return found < 0 ? -found - 1 : found + 1;
    }

    private int firstOf(int chunk) {
        return chunk == 0 ? 0 : ends[chunk - 1];
    }

    /** Makes a list of new items and of stretches of other lists. */
    public static final class Builder<T> {
        private final Packing<T> packing;
        private final List<Chunk<T>> chunks = new ArrayList<>(2);
        private int[] ends = new int[2];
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
            int first = list.chunkOf(from);
            int last = from < to ? list.chunkOf(to - 1) : -1;
            for (int chunk = first; chunk <= last; chunk++) {
                // Only the chunks at the two ends can have become small enough to be joined to a neighbour.
                if (chunk == first + 2 && chunk < last) {
                    share(list, chunk, last);
                    chunk = last;
                }
                int before = list.firstOf(chunk);
                append(list.chunks
                        .get(chunk)
                        .slice(packing, Math.max(from, before) - before, Math.min(to, list.ends[chunk]) - before));
            }
            return this;
        }

        public PackedList<T> build() {
            return new PackedList<>(packing, List.copyOf(chunks), Arrays.copyOf(ends, chunks.size()));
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
            makeRoom();
            size += chunk.size;
            ends[chunks.size() - 1] = size;
            return chunk.size;
        }

        /** Takes whole chunks without looking at them, which would cost a miss in the processor's cache for each. */
        private void share(PackedList<T> list, int fromChunk, int toChunk) {
            int next = chunks.size();
            int shift = size - list.firstOf(fromChunk);
            chunks.addAll(list.chunks.subList(fromChunk, toChunk));
            makeRoom();
            for (int chunk = fromChunk; chunk < toChunk; chunk++) {
                ends[next++] = list.ends[chunk] + shift;
            }
            size = ends[next - 1];
        }

        private void makeRoom() {
            if (ends.length < chunks.size()) {
                ends = Arrays.copyOf(ends, 2 * chunks.size());
            }
        }
    }
}
