package io.fedcat.stores.log;

import static io.fedcat.stores.log.FrameScanner.PIECE_BYTES;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;

/** The records of the frame that a scanner has found last. It holds one piece of the frame. */
final class FrameRecords {
    private static final int NONE = -1;

    private final FrameScanner scanner;
    private final Frame frame;
    private ByteBuffer piece = ByteBuffer.allocate(0);
    private int pieceNumber = NONE;

    /** Where in the payload the present record's length is. */
    private int start;

    private int length = NONE;

    FrameRecords(FrameScanner scanner, Frame frame) {
        this.scanner = scanner;
        this.frame = frame;
    }

    /** The position after the last record. */
    long end() {
        return frame.end();
    }

    /** That of the present record, which is not read for it. */
    int length() throws IOException {
        if (length == NONE) {
            int found = bytes(start, Integer.BYTES).getInt(0);
            if (found < 0 || found > frame.payloadBytes() - start - Integer.BYTES) {
                // Sound checksums prove little, since whoever may write the log can compute them.
                throw new IOException("expected a record within its frame of %d bytes; found a length of %d"
                        .formatted(frame.payloadBytes(), found));
            }
            length = found;
        }
        return length;
    }

    /** A view of the present record, which the next call may overwrite. */
    ByteBuffer peek() throws IOException {
        return bytes(start + Integer.BYTES, length());
    }

    /** Moves past the present record, whether or not it has been read. */
    void skip() throws IOException {
        start += Integer.BYTES + length();
        length = NONE;
    }

    private ByteBuffer bytes(int from, int count) throws IOException {
        if (count > 0 && from % PIECE_BYTES + count <= PIECE_BYTES) {
            return withinPiece(from, count);
        }
        ByteBuffer joined = ByteBuffer.allocate(count);
        while (joined.hasRemaining()) {
            int at = from + joined.position();
            joined.put(withinPiece(at, Math.min(joined.remaining(), PIECE_BYTES - at % PIECE_BYTES)));
        }
        return joined.flip();
    }

    private ByteBuffer withinPiece(int from, int count) throws IOException {
        if (from + count > frame.payloadBytes()) {
            throw new EOFException("a frame has fewer records than it says");
        }
        if (pieceNumber != from / PIECE_BYTES) {
            // A read that fails may have overwritten the last piece.
            pieceNumber = NONE;
            piece = scanner.piece(frame, from / PIECE_BYTES);
            pieceNumber = from / PIECE_BYTES;
        }
        return piece.slice(from % PIECE_BYTES, count);
    }
}
