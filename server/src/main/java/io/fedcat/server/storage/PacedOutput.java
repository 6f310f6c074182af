package io.fedcat.server.storage;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/**
 * Writes a large file beside the log without holding the log up. One sync of a gigabyte would make the log's syncs wait
 * for all of it. So this syncs a little at a time, and after each stretch of work leaves the disk and its core alone for as long.
 */
public final class PacedOutput extends OutputStream {
    private static final int PIECE_BYTES = 2 << 20;

    /** A cut that waits for the core waits no longer than this. */
    private static final long STRETCH_NANOS = 1_000_000;

    private final FileOutputStream file;
    private long pieceBeganNanos = System.nanoTime();
    private long unsyncedBytes;
    private boolean isLarge;

    public PacedOutput(Path path) throws IOException {
        this.file = new FileOutputStream(path.toFile());
    }

    @Override
    public void write(int oneByte) throws IOException {
        write(new byte[] {(byte) oneByte});
    }

    @Override
    public void write(byte[] bytes, int from, int count) throws IOException {
        file.write(bytes, from, count);
        unsyncedBytes += count;
        if (unsyncedBytes >= PIECE_BYTES) {
            file.getFD().sync();
            unsyncedBytes = 0;
            isLarge = true;
        }
        long workedNanos = System.nanoTime() - pieceBeganNanos;
        if (isLarge && workedNanos >= STRETCH_NANOS) {
            LockSupport.parkNanos(workedNanos);
            pieceBeganNanos = System.nanoTime();
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
