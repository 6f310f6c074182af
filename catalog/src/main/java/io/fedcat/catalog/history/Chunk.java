package io.fedcat.catalog.history;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.CheckedBytes;
import io.fedcat.model.codec.MemorySum;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The entries of consecutive versions in one array, so that the garbage collector has few objects to trace. */
final class Chunk {
    static final int MAX_ENTRIES = 256;

    private final byte[] bytes;
    private final int[] offsets;
    private final int[] checksums;

    private Chunk(byte[] bytes, int[] offsets) {
        this.bytes = bytes;
        this.offsets = offsets;
        this.checksums = new int[offsets.length];
        Arrays.setAll(checksums, this::checksumOf);
    }

    static Chunk of(Iterable<CheckedBytes> newestFirst, int count, int totalBytes) {
        byte[] bytes = new byte[totalBytes];
        int[] offsets = new int[count];
        int index = count;
        int offset = totalBytes;
        for (CheckedBytes checked : newestFirst) {
            byte[] entry = checked.get();
            offset -= entry.length;
            offsets[--index] = offset;
            System.arraycopy(entry, 0, bytes, offset, entry.length);
        }
        return new Chunk(bytes, offsets);
    }

    int size() {
        return offsets.length;
    }

    int bytes() {
        return bytes.length;
    }

    byte[] entry(int index) {
        requireIntact(index);
        return Arrays.copyOfRange(bytes, offsets[index], endOf(index));
    }

    private void requireIntact(int index) {
        MemorySum.require(checksums[index], checksumOf(index), "the history");
    }

    private int checksumOf(int index) {
        return MemorySum.of(bytes, offsets[index], Math.max(0, endOf(index) - offsets[index]));
    }

    private int endOf(int index) {
        return index + 1 < size() ? offsets[index + 1] : bytes.length;
    }

    void write(ByteWriter out) {
        IntStream.range(0, size()).forEach(this::requireIntact);
        out.bytes(bytes).number(offsets.length);
        Arrays.stream(offsets).forEach(out::number);
    }

    static Chunk read(ByteReader in) {
        byte[] bytes = in.bytes();
        int[] offsets = new int[in.upTo(MAX_ENTRIES)];
        Arrays.setAll(offsets, i -> in.upTo(bytes.length));
        return new Chunk(bytes, offsets);
    }
}
