package io.fedcat.stores.parquet;

import java.io.ByteArrayInputStream;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.SeekableInputStream;

/** Every file that it reads has the same bytes. After some reads, each has a flipped bit. */
@SuppressWarnings("serial") // It is never sent anywhere.
final class RottingFiles implements FileIO {
    private final FileIO plain = new PlainFiles();
    private final byte[] bytes;
    private int soundReads;

    RottingFiles(byte[] bytes, int soundReads) {
        this.bytes = bytes;
        this.soundReads = soundReads;
    }

    @Override
    public InputFile newInputFile(String path) {
        return new InputFile() {
            @Override
            public long getLength() {
                return bytes.length;
            }

            @Override
            public SeekableInputStream newStream() {
                return new Reading();
            }

            @Override
            public String location() {
                return path;
            }

            @Override
            public boolean exists() {
                return true;
            }
        };
    }

    @Override
    public OutputFile newOutputFile(String path) {
        return plain.newOutputFile(path);
    }

    @Override
    public void deleteFile(String path) {
        plain.deleteFile(path);
    }

    private final class Reading extends SeekableInputStream {
        private ByteArrayInputStream rest = new ByteArrayInputStream(bytes);

        @Override
        public long getPos() {
            return bytes.length - (long) rest.available();
        }

        @Override
        public void seek(long position) {
            rest = new ByteArrayInputStream(bytes, (int) position, bytes.length);
        }

        @Override
        public int read() {
            return rest.read();
        }

        @Override
        public int read(byte[] into, int offset, int length) {
            int count = rest.read(into, offset, length);
            if (count > 0 && soundReads-- <= 0) {
                into[offset + count / 2] ^= 1;
            }
            return count;
        }
    }
}
