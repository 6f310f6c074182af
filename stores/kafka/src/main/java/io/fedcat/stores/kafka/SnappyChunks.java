package io.fedcat.stores.kafka;

import java.nio.ByteBuffer;

/** A Snappy stream expands each chunk whole, to up to twenty times its length. */
final class SnappyChunks {
    /** The start of the stream's header, which may be repeated between chunks. A stream without it is one chunk. */
    private static final long MAGIC = 0x82534E4150505900L;

    private static final int HEADER_BYTES = 16;
    private static final int MOST_LENGTH_BYTES = 5;

    private SnappyChunks() {}

    /** The most bytes that any chunk announces, stored or expanded. */
    static long largestIn(ByteBuffer stream) {
        ByteBuffer rest = stream.slice();
        if (!isAtHeader(rest)) {
            return expandedLength(rest);
        }
        long largest = 0;
        while (rest.remaining() >= Integer.BYTES) {
            long stored = HEADER_BYTES;
            if (!isAtHeader(rest)) {
                stored = Integer.toUnsignedLong(rest.getInt());
                largest = Math.max(largest, Math.max(stored, expandedLength(rest)));
            }
            rest.position(rest.position() + (int) Math.min(stored, rest.remaining()));
        }
        return largest;
    }

    private static boolean isAtHeader(ByteBuffer rest) {
        return rest.remaining() >= HEADER_BYTES && rest.getLong(rest.position()) == MAGIC;
    }

    private static long expandedLength(ByteBuffer chunk) {
        long length = 0;
        for (int i = 0; i < Math.min(MOST_LENGTH_BYTES, chunk.remaining()); i++) {
            byte next = chunk.get(chunk.position() + i);
            length |= (next & 0x7fL) << (7 * i);
            if (next >= 0) {
                break;
            }
        }
        return length;
    }
}
