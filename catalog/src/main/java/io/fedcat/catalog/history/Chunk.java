package io.fedcat.catalog.history;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import java.util.Arrays;

/** The entries of consecutive versions in one array, so that the garbage collector has few objects to trace. */
final class Chunk {
    static final int MAX_ENTRIES = 256;

    private final byte[] bytes;
    private final int[] offsets;

    private Chunk(byte[] bytes, int[] offsets) {
        this.bytes = bytes;
        this.offsets = offsets;
    }

    static Chunk of(Iterable<byte[]> newestFirst, int count, int totalBytes) {
        byte[] bytes = new byte[totalBytes];
        int[] offsets = new int[count];
        int index = count;
        int offset = totalBytes;
        for (byte[] entry : newestFirst) {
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
        return Arrays.copyOfRange(bytes, offsets[index], index + 1 < size() ? offsets[index + 1] : bytes.length);
    }

    void write(ByteWriter out) {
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
