package io.fedcat.stores.parquet;

import java.io.IOException;
import org.apache.iceberg.io.SeekableInputStream;

/** A stream that makes its bytes of another's, and moves that one only when it must, since that costs a request on S3. */
abstract class PositionedStream extends SeekableInputStream {
    private final SeekableInputStream original;
    private long position;

    PositionedStream(SeekableInputStream original) {
        this.original = original;
    }

    /** As {@link #read(byte[], int, int)}. */
    abstract int readAt(long position, byte[] into, int offset, int most) throws IOException;

    final SeekableInputStream originalAt(long wanted) throws IOException {
        if (original.getPos() != wanted) {
            original.seek(wanted);
        }
        return original;
    }

    @Override
    public long getPos() {
        return position;
    }

    @Override
    public void seek(long to) {
        position = to;
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] into, int offset, int most) throws IOException {
        int count = readAt(position, into, offset, most);
        position += Math.max(0, count);
        return count;
    }

    @Override
    public void close() throws IOException {
        original.close();
    }
}
