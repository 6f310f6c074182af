package io.fedcat.catalog.collections;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.MemorySum;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map from bytes to bytes that only grows. However large, it is three objects to the garbage collector.
 *
 * <p>Its entries lie end to end in an array, of which it owns a prefix. Adding one writes behind that prefix, where this
 * value never looks, so the next value shares the array and the index. Only adding to the same value twice needs a copy.
 */
public final class PackedMap {
    private static final int LONGEST_LENGTH = 5;

    private final byte[] bytes;
    private final int length;
    private final int count;
    private final Index index;

    /** The sum of all its bytes, which shows a flipped bit to whoever reads them all. */
    private final byte checksum;

    private PackedMap(byte[] bytes, int length, int count, Index index, int checksum) {
        this.checksum = (byte) checksum;
        this.bytes = bytes;
        this.length = length;
        this.count = count;
        this.index = index;
    }

    public static PackedMap empty() {
        return new PackedMap(new byte[0], 0, 0, new Index(), 0);
    }

    public static PackedMap read(ByteReader in) {
        byte[] bytes = in.bytes();
        return new PackedMap(bytes, bytes.length, in.upTo(bytes.length), new Index(), sumOf(bytes, 0, bytes.length));
    }

    public void write(ByteWriter out) {
        requireIntact();
        out.number(length).raw(bytes, length).number(count);
    }

    public int count() {
        return count;
    }

    public int length() {
        return length;
    }

    public byte @Nullable [] get(byte[] key) {
        int hash = Index.hashOf(key, 0, key.length);
        synchronized (index) {
            long[] slots = indexed().slots;
            for (int slot = index.home(hash); slots[slot] != Index.FREE; slot = index.after(slot)) {
                int offset = Index.offsetIn(slots[slot]);
                // A later value may have added entries.
                if (Index.hashIn(slots[slot]) == hash && offset < length) {
                    ByteReader entry = new ByteReader(bytes, offset, length);
                    byte[] found = entry.bytes();
                    byte[] value = entry.bytes();
                    MemorySum.require(
                            Index.sumIn(slots[slot]), sumOf(bytes, offset, length - entry.remaining()), "an outcome");
                    if (Arrays.equals(found, key)) {
                        return value;
                    }
                }
            }
            return null;
        }
    }

    /** In the order in which the keys were added. */
    public void forEach(BiConsumer<byte[], byte[]> visitor) {
        requireIntact();
        ByteReader in = new ByteReader(bytes, 0, length);
        for (int i = 0; i < count; i++) {
            visitor.accept(in.bytes(), in.bytes());
        }
    }

    private void requireIntact() {
        MemorySum.require(checksum, sumOf(bytes, 0, length), "the outcomes");
    }

    private static byte sumOf(byte[] bytes, int from, int to) {
        int sum = 0;
        for (int i = from; i < to; i++) {
            sum += bytes[i];
        }
        return (byte) sum;
    }

    private int hashOfNext(ByteReader in) {
        int keyLength = in.upTo(in.remaining());
        in.skip(keyLength);
        int keyEnd = length - in.remaining();
        in.skipText();
        return Index.hashOf(bytes, keyEnd - keyLength, keyEnd);
    }

    /** @param key one that is not in the map */
    public PackedMap plus(byte[] key, ByteWriter value) {
        synchronized (index) {
            boolean newest = indexed().count == count;
            int most = length + key.length + value.size() + 2 * LONGEST_LENGTH;
            byte[] grown = newest && most <= bytes.length ? bytes : Arrays.copyOf(bytes, most + most / 2);
            int end = append(grown, append(grown, length, key, key.length), value.array(), value.size());
            byte sum = sumOf(grown, length, end);
            if (newest) {
                index.add(Index.hashOf(key, 0, key.length), length, sum);
            }
            return new PackedMap(grown, end, count + 1, newest ? index : new Index(), checksum + sum);
        }
    }

    /** Writes as {@link ByteWriter#bytes} does, and says where that ended. */
    private static int append(byte[] into, int start, byte[] part, int length) {
        int at = start;
        int rest = length;
        for (; rest > Byte.MAX_VALUE; rest >>>= 7) {
            into[at++] = (byte) (rest | 0x80);
        }
        into[at++] = (byte) rest;
        System.arraycopy(part, 0, into, at, length);
        return at + length;
    }

    /** Most of the maps that a snapshot holds are never asked for a key, so an index is built only then. */
    private Index indexed() {
        if (index.count < count) {
            requireIntact();
            ByteReader in = new ByteReader(bytes, 0, length);
            for (int i = 0; i < count; i++) {
                int offset = length - in.remaining();
                index.add(hashOfNext(in), offset, sumOf(bytes, offset, length - in.remaining()));
            }
        }
        return index;
    }

    /** Where each entry starts, by the hash of its key. A slot has both, so that no other entry need be read, and the sum of the entry's bytes. */
    private static final class Index {
        private static final int HASH_MASK = 0xFF_FFFF;
        private static final int SUM_SHIFT = Long.SIZE - Byte.SIZE;
        private static final long FREE = 0;
        private static final long[] NO_ENTRIES = {FREE};

        /**
         * Clients choose the keys, and could otherwise choose thousands with neighbouring homes, so that every look-up passes
         * them all. An index is never stored or sent, so it does not matter that each process has another secret.
         */
        private static final long SECRET = new SecureRandom().nextLong();

        private long[] slots = NO_ENTRIES;
        private int count;

        void add(int hash, int offset, byte sum) {
            if (3 * ++count > 2 * slots.length) {
                long[] old = slots;
                slots = new long[2 * old.length];
                for (long entry : old) {
                    if (entry != FREE) {
                        put(entry);
                    }
                }
            }
            put((long) sum << SUM_SHIFT | (long) hash << Integer.SIZE | (offset + 1L));
        }

        private void put(long entry) {
            int slot = home(hashIn(entry));
            while (slots[slot] != FREE) {
                slot = after(slot);
            }
            slots[slot] = entry;
        }

        static int hashIn(long entry) {
            return (int) (entry >> Integer.SIZE) & HASH_MASK;
        }

        static byte sumIn(long entry) {
            return (byte) (entry >> SUM_SHIFT);
        }

        static int offsetIn(long entry) {
            return (int) entry - 1;
        }

        static int hashOf(byte[] key, int from, int to) {
            long hash = SECRET + to - from;
            for (int i = from; i < to; i++) {
                hash = Long.rotateLeft((hash ^ key[i]) * 0x9E3779B97F4A7C15L, 29);
            }
            return (int) hash & HASH_MASK;
        }

        int home(int hash) {
            return hash & (slots.length - 1);
        }

        int after(int slot) {
            return (slot + 1) & (slots.length - 1);
        }
    }
}
