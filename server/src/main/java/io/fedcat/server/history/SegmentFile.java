package io.fedcat.server.history;

import io.fedcat.catalog.history.Segment;
import io.fedcat.catalog.history.Versions;
import io.fedcat.server.storage.DataDirectory;
import io.fedcat.server.storage.PacedOutput;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * The file that holds one sealed segment of history. Its bytes are the same on every voter.
 *
 * <p>The entries come first. An index follows, with each entry's offset and checksum, then the offset at which the last
 * entry ends, and last the checksum of the whole file. All these numbers take four bytes. So one entry is found and
 * checked with two small reads, and nothing about the file needs to stay in memory.
 */
record SegmentFile(Segment segment, Path path) {
    static final String PREFIX = "history-";

    private static final int INDEX_ENTRY_BYTES = 2 * Integer.BYTES;
    private static final int BUFFER_BYTES = 256 << 10;

    static SegmentFile in(Path directory, Segment segment) {
        return new SegmentFile(segment, directory.resolve(PREFIX + segment.first() + "-" + segment.last()));
    }

    /** Returns once the contents are durable. */
    void write(Versions history) throws IOException {
        Path draft = path.resolveSibling("draft");
        ByteBuffer index = ByteBuffer.allocate(INDEX_ENTRY_BYTES * segment.size() + Integer.BYTES)
                .putInt(0);
        CRC32C whole = new CRC32C();
        try (OutputStream out =
                new CheckedOutputStream(new BufferedOutputStream(new PacedOutput(draft), BUFFER_BYTES), whole)) {
            history.forEachEntryOf(segment, entry -> append(entry, out, index));
            out.write(index.array());
            out.write(ByteBuffer.allocate(Integer.BYTES)
                    .putInt((int) whole.getValue())
                    .array());
        } catch (UncheckedIOException e) {
            throw e.getCause() == null ? new IOException(e) : e.getCause();
        }
        DataDirectory.sync(draft);
        Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
    }

    private void append(byte[] entry, OutputStream out, ByteBuffer index) {
        int offset = index.getInt(index.position() - Integer.BYTES);
        long version = segment.first() + index.position() / INDEX_ENTRY_BYTES;
        index.putInt(checksum(version, entry)).putInt(offset + entry.length);
        try {
            out.write(entry);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** @throws IOException also if the entry or its place in the index is damaged */
    byte[] readEntry(FileChannel file, long version) throws IOException {
        ByteBuffer place =
                read(file, segment.bytes() + (version - segment.first()) * INDEX_ENTRY_BYTES, 3 * Integer.BYTES);
        int start = place.getInt();
        int checksum = place.getInt();
        int end = place.getInt();
        if (0 <= start && start <= end && end <= segment.bytes()) {
            byte[] entry = read(file, start, end - start).array();
            if (checksum(version, entry) == checksum) {
                return entry;
            }
        }
        throw new IOException("The entry of version " + version + " fails its checksum.");
    }

    /** The checksum that the file ends with. */
    int storedChecksum() throws IOException {
        try (FileChannel file = FileChannel.open(path)) {
            return read(file, checkedBytes(), Integer.BYTES).getInt();
        }
    }

    /** Reads the whole file, and fails if any of it is damaged. */
    void verify() throws IOException {
        CRC32C whole = new CRC32C();
        ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
        try (FileChannel file = FileChannel.open(path)) {
            for (long at = 0; at < checkedBytes(); at += BUFFER_BYTES) {
                whole.update(fill(buffer.clear().limit((int) Math.min(BUFFER_BYTES, checkedBytes() - at)), file, at));
            }
            if (read(file, checkedBytes(), Integer.BYTES).getInt() != (int) whole.getValue()) {
                throw new IOException("The file fails its checksum.");
            }
        }
    }

    private long checkedBytes() {
        return segment.bytes() + (long) INDEX_ENTRY_BYTES * segment.size() + Integer.BYTES;
    }

    /** The version is included, so that a sound entry in the wrong place fails too. */
    private static int checksum(long version, byte[] entry) {
        CRC32C crc = new CRC32C();
        crc.update(entry);
        return (int) crc.getValue() ^ Long.hashCode(version);
    }

    private static ByteBuffer read(FileChannel file, long position, int length) throws IOException {
        return fill(ByteBuffer.allocate(length), file, position);
    }

    private static ByteBuffer fill(ByteBuffer bytes, FileChannel file, long position) throws IOException {
        while (bytes.hasRemaining()) {
            if (file.read(bytes, position + bytes.position()) < 0) {
                throw new EOFException("The file ends early.");
            }
        }
        return bytes.flip();
    }
}
