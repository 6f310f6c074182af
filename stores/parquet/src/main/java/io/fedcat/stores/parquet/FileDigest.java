package io.fedcat.stores.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.stores.parquet.Checksums.Part;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.IOUtil;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.SeekableInputStream;
import org.jspecify.annotations.Nullable;

/**
 * What one reading of an attached file has found: a checksum of the whole, which can be compared with the catalog's, and checksums of its
 * parts, which then vouch for every later reading. A file whose pages have CRCs needs neither, and is not read.
 */
public final class FileDigest {
    private static final FileDigest NOT_NEEDED = new FileDigest(0, new TreeMap<>());
    private static final int PART_BYTES = 512 << 10;
    private static final int HEAP_PER_PART = 100;

    private final int checksum;
    private final NavigableMap<Long, Part> parts;

    private FileDigest(int checksum, NavigableMap<Long, Part> parts) {
        this.checksum = checksum;
        this.parts = parts;
    }

    public static FileDigest of(FileIO io, String path) {
        try (CheckedFile file = CheckedFile.open(io.newInputFile(path))) {
            return file.foreign().haveCrcs() ? NOT_NEEDED : read(file, path);
        } catch (IOException e) {
            throw new MissingDataException(CheckedFile.DAMAGED.formatted(path), e);
        }
    }

    private static FileDigest read(CheckedFile file, String path) {
        NavigableMap<Long, Integer> fieldFrom =
                new TreeMap<>(Map.of(0L, Checksums.EVERY_FIELD, file.length(), Checksums.EVERY_FIELD));
        for (ForeignPages.Chunk chunk : file.foreign().chunks()) {
            fieldFrom.put(chunk.start(), chunk.field());
            fieldFrom.put(chunk.end(), Checksums.EVERY_FIELD);
        }
        NavigableMap<Long, Part> parts = new TreeMap<>();
        CRC32C whole = new CRC32C();
        // Otherwise two files of a group could change places.
        whole.update(path.getBytes(UTF_8));
        byte[] bytes = new byte[(int) Math.min(PART_BYTES, file.length())];
        for (long start = 0; start < file.length(); ) {
            int length = (int) Math.min(bytes.length, requireNonNull(fieldFrom.higherKey(start)) - start);
            file.readUnchecked(start, bytes, 0, length);
            whole.update(bytes, 0, length);
            parts.put(
                    start,
                    new Part(
                            requireNonNull(fieldFrom.floorEntry(start)).getValue(),
                            start,
                            length,
                            Checksums.of(bytes, length)));
            start += length;
        }
        return new FileDigest((int) whole.getValue(), parts);
    }

    public boolean isNeeded() {
        return !parts.isEmpty();
    }

    /** It is 0 unless it is needed. */
    public int checksum() {
        return checksum;
    }

    public long heapBytes() {
        return (long) HEAP_PER_PART * parts.size();
    }

    /** The same file, whose streams hand out no byte that has changed since. */
    public InputFile guarding(InputFile file) {
        return isNeeded() ? new Guarded(file) : file;
    }

    /** Whether a local copy has the file's pages of these fields. */
    public boolean matches(Path copy, List<FileField> fields) {
        Set<Integer> wanted = fields.stream().map(FileField::id).collect(Collectors.toSet());
        try (GuardedStream in = new GuardedStream(org.apache.iceberg.Files.localInput(copy.toFile()))) {
            for (Part part : parts.values()) {
                if (wanted.contains(part.field())) {
                    in.load(part);
                }
            }
            return true;
        } catch (IOException | MissingDataException | NotFoundException absentOrDamaged) {
            return false;
        }
    }

    private final class Guarded implements InputFile {
        private final InputFile file;

        Guarded(InputFile file) {
            this.file = file;
        }

        @Override
        public long getLength() {
            return file.getLength();
        }

        @Override
        public SeekableInputStream newStream() {
            return new GuardedStream(file);
        }

        @Override
        public String location() {
            return file.location();
        }

        @Override
        public boolean exists() {
            return file.exists();
        }
    }

    private final class GuardedStream extends PositionedStream {
        private final String path;
        private @Nullable Part loaded;
        private byte[] buffer = new byte[0];

        GuardedStream(InputFile file) {
            super(file.newStream());
            this.path = file.location();
        }

        @Override
        int readAt(long position, byte[] into, int offset, int most) throws IOException {
            Part part = requireNonNull(parts.floorEntry(position)).getValue();
            long skipped = position - part.start();
            if (skipped >= part.length()) {
                return -1;
            }
            if (!part.equals(loaded)) {
                load(part);
            }
            int count = (int) Math.min(most, part.length() - skipped);
            System.arraycopy(buffer, (int) skipped, into, offset, count);
            return count;
        }

        void load(Part part) throws IOException {
            loaded = null;
            buffer = buffer.length < part.length() ? new byte[part.length()] : buffer;
            IOUtil.readFully(originalAt(part.start()), buffer, 0, part.length());
            if (Checksums.of(buffer, part.length()) != part.checksum()) {
                throw new MissingDataException(CheckedFile.DAMAGED.formatted(path));
            }
            loaded = part;
        }
    }
}
