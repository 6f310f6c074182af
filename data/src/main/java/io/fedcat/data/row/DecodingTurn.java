package io.fedcat.data.row;

import java.util.concurrent.Semaphore;

/**
 * The right to decode one record. That can take a hundred times its length of the heap, so the readers of a process take turns at long
 * records. Whoever has a turn must neither ask for another nor wait for a server.
 */
public final class DecodingTurn implements AutoCloseable {
    /** Shorter records never wait. */
    private static final int LONG_BYTES = 64 << 10;

    /** How many bytes of long records are decoded at once. A longer one is decoded alone. */
    private static final int BYTES_AT_ONCE =
            (int) Math.min(Integer.MAX_VALUE, Runtime.getRuntime().maxMemory() / 256);

    private static final Semaphore FREE = new Semaphore(BYTES_AT_ONCE, true);
    private static final DecodingTurn AT_ONCE = new DecodingTurn(0);

    private final int bytes;

    private DecodingTurn(int bytes) {
        this.bytes = bytes;
    }

    public static DecodingTurn await(int recordBytes) {
        if (recordBytes < LONG_BYTES) {
            return AT_ONCE;
        }
        DecodingTurn turn = new DecodingTurn(Math.min(recordBytes, BYTES_AT_ONCE));
        FREE.acquireUninterruptibly(turn.bytes);
        return turn;
    }

    @Override
    public void close() {
        if (bytes > 0) {
            FREE.release(bytes);
        }
    }
}
