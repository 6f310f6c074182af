package io.fedcat.stores.parquet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.IOUtil;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.SeekableInputStream;

/**
 * A FileIO for a job that looks at the same Parquet footers several times. Each costs it one request for the file's length and one for its
 * end, where every look would take three. Once it is closed, or has no room left, it remembers no more. It is safe for any thread.
 */
public final class FootersOnce implements FileIO {
    private static final int GUESSED_BYTES = 64 << 10;
    private static final int TRAILER_BYTES = 8;

    private final FileIO io;
    private final AtomicLong room = new AtomicLong(Runtime.getRuntime().maxMemory() / 32);
    private final Map<String, Long> lengths = new ConcurrentHashMap<>();
    private final Map<String, byte[]> footers = new ConcurrentHashMap<>();
    private volatile boolean closed;

    public FootersOnce(FileIO io) {
        this.io = io;
    }

    @Override
    public InputFile newInputFile(String path) {
        Long length = lengths.get(path);
        return length == null ? remembering(path, io.newInputFile(path)) : newInputFile(path, length);
    }

    @Override
    public InputFile newInputFile(String path, long length) {
        return remembering(path, io.newInputFile(path, length));
    }

    @Override
    public OutputFile newOutputFile(String path) {
        return io.newOutputFile(path);
    }

    @Override
    public void deleteFile(String path) {
        io.deleteFile(path);
    }

    @Override
    public void close() {
        closed = true;
        lengths.clear();
        footers.clear();
    }

    private InputFile remembering(String path, InputFile file) {
        return closed ? file : new Remembered(path, file);
    }

    private final class Remembered implements InputFile {
        private final String path;
        private final InputFile file;

        Remembered(String path, InputFile file) {
            this.path = path;
            this.file = file;
        }

        @Override
        public long getLength() {
            long length = file.getLength();
            lengths.put(path, length);
            return length;
        }

        @Override
        public SeekableInputStream newStream() {
            long length = getLength();
            return new PositionedStream(file.newStream()) {
                private byte[] footer = footers.getOrDefault(path, new byte[0]);

                @Override
                int readAt(long position, byte[] into, int offset, int most) throws IOException {
                    if (footer.length == 0 && position == length - TRAILER_BYTES) {
                        footer = fetch(originalAt(Math.max(0, length - GUESSED_BYTES)), length);
                    }
                    long at = position - (length - footer.length);
                    if (at < 0 || position >= length) {
                        return originalAt(position).read(into, offset, most);
                    }
                    int count = (int) Math.min(most, length - position);
                    System.arraycopy(footer, (int) at, into, offset, count);
                    return count;
                }
            };
        }

        @Override
        public String location() {
            return file.location();
        }

        @Override
        public boolean exists() {
            return file.exists();
        }

        /** Of a longer footer it gives only the end. */
        private byte[] fetch(SeekableInputStream in, long length) throws IOException {
            byte[] end = new byte[(int) (length - in.getPos())];
            IOUtil.readFully(in, end, 0, end.length);
            long said = Integer.toUnsignedLong(
                    ByteBuffer.wrap(end).order(LITTLE_ENDIAN).getInt(end.length - TRAILER_BYTES));
            byte[] footer = Arrays.copyOfRange(end, (int) Math.max(0, end.length - TRAILER_BYTES - said), end.length);
            if (!closed && room.addAndGet(-footer.length) >= 0) {
                footers.put(path, footer);
            }
            return footer;
        }
    }
}
