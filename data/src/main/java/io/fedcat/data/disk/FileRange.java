package io.fedcat.data.disk;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Some bytes of an open file. Many can share a channel, which they do not close. */
public final class FileRange extends InputStream {
    /** A channel reads into the heap through native memory of the same size, which each thread keeps. */
    private static final int MOST_AT_ONCE = 256 << 10;

    private final FileChannel file;
    private final long end;
    private long at;

    public FileRange(FileChannel file, long start, long end) {
        this.file = file;
        this.at = start;
        this.end = end;
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] into, int offset, int count) throws IOException {
        if (at >= end) {
            return count == 0 ? 0 : -1;
        }
        int read = file.read(ByteBuffer.wrap(into, offset, Math.min(Math.min(count, MOST_AT_ONCE), available())), at);
        if (read < 0) {
            throw new EOFException("the file ends before byte " + end);
        }
        at += read;
        return read;
    }

    @Override
    public int available() {
        return (int) Math.min(Integer.MAX_VALUE, Math.max(0, end - at));
    }
}
