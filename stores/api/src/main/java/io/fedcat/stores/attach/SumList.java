package io.fedcat.stores.attach;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.util.Sha256;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A checksum for each of some files. An entry has 8 bytes of its path's SHA-256 and the checksum. They are sorted, so a reader parses nothing. */
public final class SumList {
    public static final SumList EMPTY = new SumList(new byte[0]);
    public static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

    private final ByteBuffer entries;

    public SumList(byte[] bytes) {
        this.entries = ByteBuffer.wrap(bytes.clone());
    }

    /** @param sums by {@link #keyOf} */
    public static SumList of(Map<Long, Integer> sums) {
        ByteBuffer bytes = ByteBuffer.allocate(sums.size() * ENTRY_BYTES);
        new TreeMap<>(sums).forEach((key, sum) -> bytes.putLong(key).putInt(sum));
        return new SumList(bytes.array());
    }

    public static long keyOf(String path) {
        return ByteBuffer.wrap(Sha256.create().digest(path.getBytes(UTF_8))).getLong();
    }

    public int size() {
        return entries.capacity() / ENTRY_BYTES;
    }

    public OptionalInt find(String path) {
        long key = keyOf(path);
        for (int low = 0, high = size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (keyAt(middle) == key) {
                return OptionalInt.of(sumAt(middle));
            } else if (keyAt(middle) < key) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return OptionalInt.empty();
    }

    /** A copy, by {@link #keyOf}. */
    public Map<Long, Integer> toMap() {
        Map<Long, Integer> sums = new HashMap<>();
        for (int entry = 0; entry < size(); entry++) {
            sums.put(keyAt(entry), sumAt(entry));
        }
        return sums;
    }

    public byte[] bytes() {
        return entries.array().clone();
    }

    private long keyAt(int entry) {
        return entries.getLong(entry * ENTRY_BYTES);
    }

    private int sumAt(int entry) {
        return entries.getInt(entry * ENTRY_BYTES + Long.BYTES);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SumList list && Arrays.equals(entries.array(), list.entries.array());
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(entries.array());
    }
}
