package io.fedcat.server.storage;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/**
 * Writes a large file beside the log without holding the log up. One sync of a gigabyte would make the log's syncs wait
 * for all of it. So this syncs a little at a time, and after each piece leaves the disk and its core alone for as long.
 */
public final class PacedOutput extends OutputStream {
    private static final int PIECE_BYTES = 2 << 20;

    private final FileOutputStream file;
    private long pieceBeganNanos = System.nanoTime();
    private long unsyncedBytes;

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
            LockSupport.parkNanos(System.nanoTime() - pieceBeganNanos);
            pieceBeganNanos = System.nanoTime();
            unsyncedBytes = 0;
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
