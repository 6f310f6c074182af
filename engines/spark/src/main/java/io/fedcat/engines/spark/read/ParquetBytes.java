package io.fedcat.engines.spark.read;

import io.fedcat.stores.FileBytes;
import java.io.InputStream;
import org.apache.parquet.io.DelegatingSeekableInputStream;
import org.apache.parquet.io.InputFile;
import org.apache.parquet.io.SeekableInputStream;

/** A file's bytes, in the form that Parquet's library reads. Closing one of its streams leaves the file open. */
record ParquetBytes(FileBytes bytes, String path) implements InputFile {
    @Override
    public long getLength() {
        return bytes.length();
    }

    @Override
    public SeekableInputStream newStream() {
        Cursor cursor = new Cursor();
        return new DelegatingSeekableInputStream(cursor) {
            @Override
            public long getPos() {
                return cursor.position;
            }

            @Override
            public void seek(long position) {
                cursor.position = position;
            }
        };
    }

    @Override
    public String toString() {
        return path;
    }

    private final class Cursor extends InputStream {
        private long position;

        @Override
        public int read() {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
        }

        @Override
        public int read(byte[] into, int offset, int most) {
            if (position >= bytes.length()) {
                return -1;
            }
            int count = (int) Math.min(most, bytes.length() - position);
            bytes.read(position, into, offset, count);
            position += count;
            return count;
        }
    }
}
