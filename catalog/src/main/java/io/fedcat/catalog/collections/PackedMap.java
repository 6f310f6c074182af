package io.fedcat.catalog.collections;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
        return indexed(new byte[0], 0, 0);
    }

    public static PackedMap read(ByteReader in) {
        byte[] bytes = in.bytes();
        return indexed(bytes, bytes.length, in.upTo(bytes.length));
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
        synchronized (index) {
            for (int slot = index.home(key, 0, key.length);
                    index.offsets[slot] != Index.FREE;
                    slot = index.after(slot)) {
                // A later value may have added entries.
                if (index.offsets[slot] < length) {
                    ByteReader entry = new ByteReader(bytes, index.offsets[slot], length);
                    int keyLength = entry.upTo(length);
                    int start = length - entry.remaining();
                    if (Arrays.equals(bytes, start, start + keyLength, key, 0, key.length)) {
                        entry.skip(keyLength);
                        return entry.bytes();
                    }
                }
            }
            return null;
        }
    }

    public List<byte[]> keys() {
        List<byte[]> keys = new ArrayList<>(count);
        ByteReader in = new ByteReader(bytes, 0, length);
        for (int i = 0; i < count; i++) {
            keys.add(in.bytes());
            in.bytes();
        }
        return keys;
    }

    /** @param key one that is not in the map */
    public PackedMap plus(byte[] key, ByteWriter value) {
        synchronized (index) {
            boolean newest = index.count == count;
            int most = length + key.length + value.size() + 2 * LONGEST_LENGTH;
            byte[] grown = newest && most <= bytes.length ? bytes : Arrays.copyOf(bytes, most + most / 2);
            int end = append(grown, append(grown, length, key, key.length), value.array(), value.size());
            if (newest) {
                index.add(index.home(key, 0, key.length), length);
            }
            return newest && !index.isFull()
                    ? new PackedMap(grown, end, count + 1, index)
                    : indexed(grown, end, count + 1);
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

    private static PackedMap indexed(byte[] bytes, int length, int count) {
        Index index = new Index(count);
        ByteReader in = new ByteReader(bytes, 0, length);
        for (int i = 0; i < count; i++) {
            int offset = length - in.remaining();
            int keyLength = in.upTo(in.remaining());
            in.skip(keyLength);
            int keyEnd = length - in.remaining();
            index.add(index.home(bytes, keyEnd - keyLength, keyEnd), offset);
            in.skipText();
        }
        return new PackedMap(bytes, length, count, index);
    }

    /** Where each entry starts, by the hash of its key. */
    private static final class Index {
        private static final int FREE = -1;

        /**
         * Clients choose the keys, and could otherwise choose thousands with neighbouring homes, so that every look-up passes
         * them all. An index is never stored or sent, so it does not matter that each process has another secret.
         */
        private static final long SECRET = new SecureRandom().nextLong();

        private final int[] offsets;
        private int count;

        Index(int expected) {
            offsets = new int[Integer.highestOneBit(8 * expected + 8)];
            Arrays.fill(offsets, FREE);
        }

        boolean isFull() {
            return 2 * count >= offsets.length;
        }

        void add(int home, int offset) {
            int slot = home;
            while (offsets[slot] != FREE) {
                slot = after(slot);
            }
            offsets[slot] = offset;
            count++;
        }

        int home(byte[] key, int from, int to) {
            long hash = SECRET + to - from;
            for (int i = from; i < to; i++) {
                hash = Long.rotateLeft((hash ^ key[i]) * 0x9E3779B97F4A7C15L, 29);
            }
            return (int) hash & (offsets.length - 1);
        }

        int after(int slot) {
            return (slot + 1) & (offsets.length - 1);
        }
    }
}
