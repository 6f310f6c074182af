package io.fedcat.stores.log;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Finds the whole, valid frames in part of a segment, and skips all other bytes. */
final class FrameScanner {
    private static final int READ_BYTES = 64 << 10;

    /** A frame may be far larger than its reader's part of the heap, so its payload is read in pieces. */
    static final int PIECE_BYTES = 256 << 10;

    /** That of a piece of a hole, which no text has. */
    private static final int BLANK_CHECKSUM = Frame.checksum(ByteBuffer.allocate(PIECE_BYTES));

    private final FileChannel file;
    private final long limit;
    private final ScanBudget budget;
    private long offset;
    private ByteBuffer window = ByteBuffer.allocate(0);
    private long windowOffset;

    /** Of each piece of the last frame, as it was when the whole was checked. Empty if it has only one. */
    private final List<Integer> pieceChecksums = new ArrayList<>();

    FrameScanner(FileChannel file, long offset, long limit, ScanBudget budget) {
        this.budget = budget;
        this.file = file;
        this.offset = offset;
        this.limit = limit;
    }

    @Nullable
    Frame next() throws IOException {
        while (offset + Frame.HEADER_BYTES <= limit) {
            int index = load(offset, Frame.HEADER_BYTES);
            Frame frame = Frame.decode(window, index, offset);
            if (frame != null && frame.nextOffset() <= limit && isSound(frame)) {
                offset = frame.nextOffset();
                return frame;
            }
            // Checking a payload has moved the window.
            int skipped = frame == null ? Frame.nextCandidate(window, index + 1) - index : 1;
            budget.spend(skipped);
            offset += skipped;
        }
        return null;
    }

    /** A view of one piece of the payload of the frame that was found last. The next call may overwrite it. */
    ByteBuffer piece(Frame frame, int number) throws IOException {
        ByteBuffer piece = uncheckedPiece(frame, number);
        if (!pieceChecksums.isEmpty() && Frame.checksum(piece) != pieceChecksums.get(number)) {
            throw new IOException("a frame has changed while it was read");
        }
        return piece;
    }

    private boolean isSound(Frame frame) throws IOException {
        CRC32C whole = new CRC32C();
        pieceChecksums.clear();
        for (int number = 0; (long) number * PIECE_BYTES < frame.payloadBytes(); number++) {
            ByteBuffer piece = uncheckedPiece(frame, number);
            if (frame.payloadBytes() > PIECE_BYTES) {
                pieceChecksums.add(Frame.checksum(piece));
            }
            budget.spend(piece.remaining());
            whole.update(piece);
        }
        if ((int) whole.getValue() != frame.payloadChecksum()) {
            return false;
        }
        long blank = (long) PIECE_BYTES * Collections.frequency(pieceChecksums, BLANK_CHECKSUM);
        budget.earn(Math.max(0, frame.nextOffset() - frame.offset() - blank));
        return true;
    }

    private ByteBuffer uncheckedPiece(Frame frame, int number) throws IOException {
        int start = number * PIECE_BYTES;
        int length = Math.min(PIECE_BYTES, frame.payloadBytes() - start);
        int index = load(frame.offset() + Frame.HEADER_BYTES + start, length);
        return window.slice(index, length);
    }

    /** Brings some bytes of the file into the window, and returns where in it they are. */
    private int load(long from, int length) throws IOException {
        if (from < windowOffset || from + length > windowOffset + window.limit()) {
            int wanted = (int) Math.min(limit - from, Math.max(length, READ_BYTES));
            window = window.capacity() < wanted
                    ? ByteBuffer.allocate(wanted)
                    : window.clear().limit(wanted);
            windowOffset = from;
            while (window.hasRemaining()) {
                if (file.read(window, from + window.position()) < 0) {
                    throw new EOFException("a segment has become shorter");
                }
            }
        }
        return (int) (from - windowOffset);
    }
}
