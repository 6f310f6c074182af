package io.fedcat.stores.log;

import io.fedcat.data.error.StoreException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The header of one write to a segment. Its payload is the records, each after its length.
 *
 * <p>A header's checksum covers the offset that the frame was meant for, which was the size of the file when its writer
 * last looked. The operating system puts each append at the real end. So a frame is valid only if nobody else appended
 * in between: an append is a compare-and-swap on the file's size. The loser's bytes, like those of a torn write, are
 * never a frame to anyone, and are skipped. Nothing is ever truncated or overwritten.
 *
 * @param offset of the header in its segment
 * @param first the position of its first record; if it has none, the position that the next record will have
 */
record Frame(long offset, Kind kind, long first, int count, long timeMs, int payloadBytes, int payloadChecksum) {
    static final int HEADER_BYTES = 44;

    /** No UTF-8 text holds the first of these bytes, so JSON records are quick to skip. */
    private static final int MAGIC = 0xFEDCA701;

    private static final int CHECKSUM_AT = HEADER_BYTES - Integer.BYTES;
    private static final int MAX_PAYLOAD_BYTES = 256 << 20;

    enum Kind {
        RECORDS(1),
        /** Follows a sync. Without it, damage to the last records would look like a torn write that nobody was told of. */
        SYNCED(2),
        /** Ends the segment. The next one is named after this frame's position. */
        SEALED(3);

        private final int code;

        Kind(int code) {
            this.code = code;
        }

        static Kind of(int code) {
            for (Kind kind : values()) {
                if (kind.code == code) {
                    return kind;
                }
            }
            throw new StoreException("expected a known kind of frame; found %d. Upgrade fedcat.".formatted(code));
        }
    }

    /** The position after its last record. */
    long end() {
        return first + count;
    }

    long nextOffset() {
        return offset + HEADER_BYTES + payloadBytes;
    }

    /** @throws StoreException if they are too many for one frame */
    static int payloadBytesOf(List<byte[]> records) {
        long payloadBytes = records.stream()
                .mapToLong(record -> Integer.BYTES + record.length)
                .sum();
        if (payloadBytes > MAX_PAYLOAD_BYTES) {
            throw new StoreException(
                    "expected at most %d bytes in one append; found %d".formatted(MAX_PAYLOAD_BYTES, payloadBytes));
        }
        return (int) payloadBytes;
    }

    static ByteBuffer encode(long offset, Kind kind, long first, List<byte[]> records) {
        int payloadBytes = payloadBytesOf(records);
        ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + payloadBytes).position(HEADER_BYTES);
        records.forEach(record -> bytes.putInt(record.length).put(record));
        bytes.position(0)
                .putInt(MAGIC)
                .putInt(kind.code)
                .putLong(first)
                .putInt(records.size())
                .putLong(System.currentTimeMillis())
                .putInt(payloadBytes)
                .putInt(checksum(bytes.slice(HEADER_BYTES, payloadBytes)))
                // Lets two writers of the same records at the same moment tell which of them won.
                .putInt(ThreadLocalRandom.current().nextInt());
        return bytes.putInt(headerChecksum(bytes, 0, offset)).rewind();
    }

    /** The header at {@code index} of the buffer, if one is there, was meant for {@code offset} and has sizes that a writer can give it. */
    static @Nullable Frame decode(ByteBuffer bytes, int index, long offset) {
        if (bytes.getInt(index) != MAGIC || bytes.getInt(index + CHECKSUM_AT) != headerChecksum(bytes, index, offset)) {
            return null;
        }
        ByteBuffer fields = bytes.slice(index, HEADER_BYTES).position(Integer.BYTES);
        Frame frame = new Frame(
                offset,
                Kind.of(fields.getInt()),
                fields.getLong(),
                fields.getInt(),
                fields.getLong(),
                fields.getInt(),
                fields.getInt());
        boolean isWritable = frame.count >= 0 && frame.payloadBytes >= 0 && frame.payloadBytes <= MAX_PAYLOAD_BYTES;
        return isWritable ? frame : null;
    }

    /** The first index from {@code from} on at which a header may begin, or else the buffer's limit. */
    static int nextCandidate(ByteBuffer bytes, int from) {
        int index = from;
        while (index < bytes.limit() && bytes.get(index) != (byte) (MAGIC >> 24)) {
            index += index + Long.BYTES <= bytes.limit() && bytes.getLong(index) == 0 ? Long.BYTES : 1;
        }
        return index;
    }

    static int checksum(ByteBuffer payload) {
        CRC32C crc = new CRC32C();
        crc.update(payload.duplicate());
        return (int) crc.getValue();
    }

    private static int headerChecksum(ByteBuffer bytes, int index, long offset) {
        return checksum(ByteBuffer.allocate(CHECKSUM_AT + Long.BYTES)
                .put(bytes.slice(index, CHECKSUM_AT))
                .putLong(offset)
                .flip());
    }
}
