package io.fedcat.catalog.collections;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.function.ToIntBiFunction;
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

    private PackedMap(byte[] bytes, int length, int count, Index index) {
        this.bytes = bytes;
        this.length = length;
        this.count = count;
        this.index = index;
    }

    public static PackedMap empty() {
        return new PackedMap(new byte[0], 0, 0, new Index());
    }

    public static PackedMap read(ByteReader in) {
        byte[] bytes = in.bytes();
        return new PackedMap(bytes, bytes.length, in.upTo(bytes.length), new Index());
    }

    public void write(ByteWriter out) {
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
                    if (Arrays.equals(entry.bytes(), key)) {
                        return entry.bytes();
                    }
                }
            }
            return null;
        }
    }

    /** Is given a key as a stretch of an array, which it must not change. */

    /** In the order in which the keys were added. */
    public int[] hashesOfEntries(ToIntBiFunction<byte[], byte[]> hash) {
        int[] hashes = new int[count];
        ByteReader in = new ByteReader(bytes, 0, length);
        for (int i = 0; i < count; i++) {
            hashes[i] = hash.applyAsInt(in.bytes(), in.bytes());
        }
        return hashes;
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
            if (newest) {
                index.add(Index.hashOf(key, 0, key.length), length);
            }
            return new PackedMap(grown, end, count + 1, newest ? index : new Index());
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
            ByteReader in = new ByteReader(bytes, 0, length);
            for (int i = 0; i < count; i++) {
                int offset = length - in.remaining();
                index.add(hashOfNext(in), offset);
            }
        }
        return index;
    }

    /** Where each entry starts, by the hash of its key. A slot has both, so that no other entry need be read. */
    private static final class Index {
        private static final long FREE = 0;
        private static final long[] NO_ENTRIES = {FREE};

        /**
         * Clients choose the keys, and could otherwise choose thousands with neighbouring homes, so that every look-up passes
         * them all. An index is never stored or sent, so it does not matter that each process has another secret.
         */
        private static final long SECRET = new SecureRandom().nextLong();

        private long[] slots = NO_ENTRIES;
        private int count;

        void add(int hash, int offset) {
            if (3 * ++count > 2 * slots.length) {
                long[] old = slots;
                slots = new long[2 * old.length];
                for (long entry : old) {
                    if (entry != FREE) {
                        put(entry);
                    }
                }
            }
            put((long) hash << Integer.SIZE | (offset + 1L));
        }

        private void put(long entry) {
            int slot = home(hashIn(entry));
            while (slots[slot] != FREE) {
                slot = after(slot);
            }
            slots[slot] = entry;
        }

        static int hashIn(long entry) {
            return (int) (entry >> Integer.SIZE);
        }

        static int offsetIn(long entry) {
            return (int) entry - 1;
        }

        static int hashOf(byte[] key, int from, int to) {
            long hash = SECRET + to - from;
            for (int i = from; i < to; i++) {
                hash = Long.rotateLeft((hash ^ key[i]) * 0x9E3779B97F4A7C15L, 29);
            }
            return (int) hash;
        }

        int home(int hash) {
            return hash & (slots.length - 1);
        }

        int after(int slot) {
            return (slot + 1) & (slots.length - 1);
        }
    }
}
