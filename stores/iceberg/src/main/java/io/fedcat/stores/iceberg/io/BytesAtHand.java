package io.fedcat.stores.iceberg.io;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.IOUtil;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.RangeReadable;
import org.apache.iceberg.io.SeekableInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A FileIO that has fetched one file, or some spans of it. Libraries ask for a file's length and open it several times, and on an object
 * store each of those is a request. All else is passed on.
 */
public record BytesAtHand(FileIO io, String path, long length, List<Span> spans) implements FileIO {
    @SuppressWarnings("ArrayRecordComponent") // Nothing changes or compares them.
    public record Span(long start, byte[] bytes) {
        long end() {
            return start + bytes.length;
        }
    }

    public static BytesAtHand ofWhole(FileIO io, String path, byte[] bytes) {
        return new BytesAtHand(io, path, bytes.length, List.of(new Span(0, bytes)));
    }

    /** In one request. */
    public static Span fetch(InputFile file, long from, long to) throws IOException {
        byte[] bytes = new byte[Math.toIntExact(to - from)];
        try (SeekableInputStream in = file.newStream()) {
            readFully(in, from, bytes, 0, bytes.length);
        }
        return new Span(from, bytes);
    }

    public long heapBytes() {
        return spans.stream().mapToLong(span -> span.bytes.length).sum();
    }

    @Override
    public InputFile newInputFile(String location) {
        return location.equals(path) ? new Input() : io.newInputFile(location);
    }

    @Override
    public InputFile newInputFile(String location, long bytes) {
        return location.equals(path) && bytes == length ? new Input() : io.newInputFile(location, bytes);
    }

    @Override
    public OutputFile newOutputFile(String location) {
        return io.newOutputFile(location);
    }

    @Override
    public void deleteFile(String location) {
        io.deleteFile(location);
    }

    @Override
    public Map<String, String> properties() {
        return io.properties();
    }

    private static void readFully(SeekableInputStream in, long from, byte[] into, int offset, int count)
            throws IOException {
        if (in instanceof RangeReadable ranges && count > 0) {
            ranges.readFully(from, into, offset, count);
        } else {
            in.seek(from);
            IOUtil.readFully(in, into, offset, count);
        }
    }

    private final class Input implements InputFile {
        @Override
        public long getLength() {
            return length;
        }

        @Override
        public SeekableInputStream newStream() {
            return new Stream();
        }

        @Override
        public String location() {
            return path;
        }

        @Override
        public boolean exists() {
            return true;
        }
    }

    private final class Stream extends SeekableInputStream implements RangeReadable {
        private @Nullable SeekableInputStream stored;
        private long position;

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
            Objects.checkFromIndexSize(offset, most, into.length);
            if (position >= length && most > 0) {
                return -1;
            }
            int count = (int) Math.min(most, length - position);
            readFully(position, into, offset, count);
            position += count;
            return count;
        }

        @Override
        public void readFully(long from, byte[] into, int offset, int count) throws IOException {
            for (Span span : spans) {
                if (span.start <= from && from + count <= span.end()) {
                    System.arraycopy(span.bytes, (int) (from - span.start), into, offset, count);
                    return;
                }
            }
            stored = stored == null ? io.newInputFile(path, length).newStream() : stored;
            BytesAtHand.readFully(stored, from, into, offset, count);
        }

        @Override
        public int readTail(byte[] into, int offset, int most) throws IOException {
            int count = (int) Math.min(length, most);
            readFully(length - count, into, offset, count);
            return count;
        }

        @Override
        public void close() throws IOException {
            if (stored != null) {
                stored.close();
            }
        }
    }
}
