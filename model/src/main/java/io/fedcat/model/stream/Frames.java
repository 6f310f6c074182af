package io.fedcat.model.stream;

import io.fedcat.model.Limits;
import io.fedcat.model.codec.ByteReader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;

/** Cuts a byte stream into frames. A frame is a length of four bytes, highest first, and that many bytes. */
public final class Frames {
    public static final String PATH = "/v1/stream";
    public static final String PROTOCOL = "fedcat-stream-1";

    private static final byte[] NOTHING = {};

    private final int mostBytes;

    /** The start of a frame that has not all arrived. It grows with what arrives, not with what the length claims. */
    private byte[] partial = NOTHING;

    private int partialBytes;

    public Frames(int mostBytes) {
        this.mostBytes = mostBytes;
    }

    /**
     * Takes the next bytes of the stream, and passes on each frame that they complete.
     *
     * @throws CatalogException if a frame is too long, after which the stream is of no more use
     */
    public void feed(byte[] bytes, Consumer<ByteReader> frames) {
        ByteBuffer in = partialBytes == 0 ? ByteBuffer.wrap(bytes) : afterPartial(bytes);
        while (in.remaining() >= Integer.BYTES) {
            int length = (int) Limits.between("the length of a frame", in.getInt(in.position()), 0, mostBytes);
            int start = in.position() + Integer.BYTES;
            if (in.limit() - start < length) {
                break;
            }
            in.position(start + length);
            frames.accept(new ByteReader(in.array(), start, start + length));
        }
        partialBytes = in.remaining();
        partial = partialBytes == 0
                ? NOTHING
                : in.position() == 0 ? in.array() : Arrays.copyOfRange(in.array(), in.position(), in.limit());
    }

    /** How much it holds of a frame that has not all arrived. */
    public int unfinishedBytes() {
        return partialBytes;
    }

    private ByteBuffer afterPartial(byte[] bytes) {
        int total = partialBytes + bytes.length;
        byte[] joined = total <= partial.length ? partial : Arrays.copyOf(partial, 2 * total);
        System.arraycopy(bytes, 0, joined, partialBytes, bytes.length);
        return ByteBuffer.wrap(joined, 0, total);
    }
}
