package io.fedcat.server.http;

import io.vertx.core.buffer.Buffer;
import java.io.ByteArrayOutputStream;
import java.util.zip.CRC32;
import java.util.zip.Deflater;

/**
 * Builds one gzip stream from parts that were compressed beforehand, with short texts between them. Every cut has its own
 * version in front of its tables, so whole replies cannot be cached. With this class a table is compressed once for each
 * change, and a reply costs only a copy and a checksum.
 */
final class GzipSplicer {
    private static final byte[] HEADER = {0x1f, (byte) 0x8b, Deflater.DEFLATED, 0, 0, 0, 0, 0, 0, (byte) 0xff};

    private static final int BLOCK_HEADER_BYTES = 5;
    private static final int TRAILER_BYTES = 8;

    private final Buffer out;
    private final CRC32 checksum = new CRC32();
    private int length;

    /** Makes room for parts and texts of so many bytes, with so many texts among them. */
    GzipSplicer(int bytes, int texts) {
        out = Buffer.buffer(HEADER.length + bytes + BLOCK_HEADER_BYTES * texts + TRAILER_BYTES)
                .appendBytes(HEADER);
    }

    /** Compresses a part into deflate blocks that refer to nothing before them, end on a byte, and do not end the stream. */
    static byte[] compress(byte[] bytes, int from) {
        Deflater deflater = new Deflater(Deflater.BEST_SPEED, true);
        try {
            deflater.setInput(bytes, from, bytes.length - from);
            ByteArrayOutputStream blocks = new ByteArrayOutputStream();
            byte[] piece = new byte[8192];
            int written;
            do {
                written = deflater.deflate(piece, 0, piece.length, Deflater.SYNC_FLUSH);
                blocks.write(piece, 0, written);
            } while (written == piece.length);
            return blocks.toByteArray();
        } finally {
            deflater.end();
        }
    }

    /** Adds a text of less than 64 KiB as a block that is not compressed. */
    void addText(byte[] text) {
        addStoredBlock(text, false);
    }

    /** @param compressed what {@link #compress} made of the other two arguments */
    void addCompressed(byte[] bytes, int from, byte[] compressed) {
        out.appendBytes(compressed);
        count(bytes, from);
    }

    Buffer finishWith(byte[] text) {
        addStoredBlock(text, true);
        return out.appendIntLE((int) checksum.getValue()).appendIntLE(length);
    }

    private void addStoredBlock(byte[] text, boolean last) {
        out.appendByte((byte) (last ? 1 : 0))
                .appendShortLE((short) text.length)
                .appendShortLE((short) ~text.length)
                .appendBytes(text);
        count(text, 0);
    }

    private void count(byte[] bytes, int from) {
        checksum.update(bytes, from, bytes.length - from);
        length += bytes.length - from;
    }
}
