package io.fedcat.stores.log;

import java.io.IOException;
import java.nio.ByteBuffer;

/** The records of the frame that a scanner has found last. It holds one piece of the frame, or one record if that is larger. */
final class FrameRecords {
    private final FrameScanner scanner;
    private final Frame frame;
    private int nextPiece;
    private ByteBuffer held = ByteBuffer.allocate(0);

    FrameRecords(FrameScanner scanner, Frame frame) {
        this.scanner = scanner;
        this.frame = frame;
    }

    /** The position after the last record. */
    long end() {
        return frame.end();
    }

    /** A view of the present record, which the next call may overwrite. */
    ByteBuffer peek() throws IOException {
        hold(Integer.BYTES);
        int length = held.getInt(held.position());
        if (length < 0 || length > frame.payloadBytes() - Integer.BYTES) {
            // Sound checksums prove little, since whoever may write the log can compute them.
            throw new IOException("expected a record within its frame of %d bytes; found a length of %d"
                    .formatted(frame.payloadBytes(), length));
        }
        hold(Integer.BYTES + length);
        return held.slice(held.position() + Integer.BYTES, length);
    }

    /** Moves past the record that {@link #peek} gave last. */
    void skip() {
        int length = held.getInt();
        held.position(held.position() + length);
    }

    private void hold(int bytes) throws IOException {
        if (!held.hasRemaining()) {
            held = nextPiece();
        }
        if (held.remaining() < bytes) {
            // The next piece overwrites this one.
            ByteBuffer joined =
                    ByteBuffer.allocate(bytes + FrameScanner.PIECE_BYTES).put(held);
            try {
                while (joined.position() < bytes) {
                    joined.put(nextPiece());
                }
            } finally {
                // Nothing is skipped if the reader asks again after a failure.
                held = joined.flip();
            }
        }
    }

    private ByteBuffer nextPiece() throws IOException {
        ByteBuffer piece = scanner.piece(frame, nextPiece);
        nextPiece++;
        return piece;
    }
}
