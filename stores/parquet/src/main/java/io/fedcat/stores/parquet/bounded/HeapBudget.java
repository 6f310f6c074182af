package io.fedcat.stores.parquet.bounded;

import java.io.IOException;
import java.io.InputStream;

/**
 * The heap that the decoding of one file may take. Libraries allocate whatever size a file gives, so whoever may write beside one
 * table could otherwise end a pool or a front that serves all.
 */
public final class HeapBudget {
    /** A text of JSON becomes a tree. */
    static final int HEAP_PER_BYTE_OF_JSON = 24;

    private static final long MAX_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 4, Integer.MAX_VALUE - 8);

    private final String path;
    private long left = MAX_BYTES;
    private long leftAtLastLook = MAX_BYTES;

    public HeapBudget(String path) {
        this.path = path;
    }

    /**
     * Call it before allocating.
     *
     * @throws TooLargeException if less is left
     */
    public void take(long bytes) {
        if (bytes > left) {
            throw new TooLargeException(path, MAX_BYTES);
        }
        left -= Math.max(0, bytes);
        if (leftAtLastLook - left >= HeapRoom.LOOK_EVERY) {
            leftAtLastLook = left;
            HeapRoom.requireBefore(bytes, path);
        }
    }

    /** Reads to the end, and takes twice the length, since the bytes are gathered in pieces and then joined. */
    public byte[] readAll(InputStream in) throws IOException {
        byte[] bytes = in.readNBytes((int) (left / 2 + 1));
        take(2L * bytes.length);
        return bytes;
    }

    void giveBack(long bytes) {
        left += bytes;
    }

    long left() {
        return left;
    }
}
