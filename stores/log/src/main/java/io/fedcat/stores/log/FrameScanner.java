package io.fedcat.stores.log;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;

/** Finds the whole, valid frames in part of a segment, and skips all other bytes. */
final class FrameScanner {
    private static final int READ_BYTES = 64 << 10;

    private final FileChannel file;
    private final long limit;
    private long offset;
    private ByteBuffer window = ByteBuffer.allocate(0);
    private long windowOffset;

    FrameScanner(FileChannel file, long offset, long limit) {
        this.file = file;
        this.offset = offset;
        this.limit = limit;
    }

    @Nullable
    Frame next() throws IOException {
        for (; offset + Frame.HEADER_BYTES <= limit; offset++) {
            int index = load(offset, Frame.HEADER_BYTES);
            Frame frame = Frame.decode(window, index, offset);
            if (frame != null
                    && frame.nextOffset() <= limit
                    && Frame.checksum(payload(frame)) == frame.payloadChecksum()) {
                offset = frame.nextOffset();
                return frame;
            }
        }
        return null;
    }

    /** A view of a frame's payload, which the next call may overwrite. */
    ByteBuffer payload(Frame frame) throws IOException {
        int index = load(frame.offset() + Frame.HEADER_BYTES, frame.payloadBytes());
        return window.slice(index, frame.payloadBytes());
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
