package io.fedcat.server.storage;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One file of a {@link SegmentLog}, named for its first index. A record is its length, a checksum over its index and its
 * bytes, then the bytes. One thread writes; any may read.
 */
final class Segment {
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int READ_AHEAD_BYTES = 64 << 10;
    private static final int LARGE_BYTES = 4 << 10;
    private static final Pattern NAME = Pattern.compile("\\d{19}\\.log");

    private final Path path;
    private final long firstIndex;

    /** Not a channel: the Raft library interrupts its threads, and an interrupt would close one. */
    private final RandomAccessFile file;

    /** Where each record starts, and where the last one ends. */
    private int[] offsets = new int[1024];

    private int count;

    /** The bytes last read, from {@code windowStart} on. Records are mostly read in order. */
    private byte[] window = {};

    private int windowStart;
    private byte[] otherWindow = new byte[0];
    private int otherWindowStart;

    /** Opens or creates the file, and takes in its records up to the first that is not whole. */
    Segment(Path directory, long firstIndex) throws IOException {
        this.path = directory.resolve(nameFor(firstIndex));
        this.firstIndex = firstIndex;
        this.file = new RandomAccessFile(path.toFile(), "rw");
        takeInRecords();
    }

    private void takeInRecords() throws IOException {
        long fileBytes = file.length();
        byte[] record = new byte[0];
        try (DataInputStream in =
                new DataInputStream(new BufferedInputStream(new FileInputStream(path.toFile()), READ_AHEAD_BYTES))) {
            while (fileBytes - bytes() >= HEADER_BYTES) {
                int length = in.readInt();
                int checksum = in.readInt();
                if (length <= 0 || length > fileBytes - bytes() - HEADER_BYTES) {
                    return;
                }
                record = length > record.length ? new byte[length] : record;
                in.readFully(record, 0, length);
                if (checksum(nextIndex(), record, length) != checksum) {
                    return;
                }
                endsAt(bytes() + HEADER_BYTES + length);
            }
        }
    }

    /** The first indexes of the segments in a directory, in order. */
    static List<Long> list(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(NAME.asMatchPredicate())
                    .map(name -> Long.parseLong(name.substring(0, name.indexOf('.'))))
                    .sorted()
                    .toList();
        }
    }

    long firstIndex() {
        return firstIndex;
    }

    synchronized long nextIndex() {
        return firstIndex + count;
    }

    synchronized int bytes() {
        return offsets[count];
    }

    /** How many bytes follow the last whole record. */
    synchronized long strayBytes() throws IOException {
        return file.length() - bytes();
    }

    /** Returns once the records are durable. Readers are not held up by the wait for the disk. */
    void append(List<byte[]> records) throws IOException {
        ByteBuffer batch = ByteBuffer.allocate(records.stream()
                .mapToInt(record -> HEADER_BYTES + record.length)
                .sum());
        long index = nextIndex();
        for (byte[] record : records) {
            batch.putInt(record.length)
                    .putInt(checksum(index++, record, record.length))
                    .put(record);
        }
        synchronized (this) {
            file.seek(bytes());
            file.write(batch.array());
            records.forEach(record -> endsAt(bytes() + HEADER_BYTES + record.length));
        }
        file.getFD().sync();
    }

    /** Null if the record is not in this segment, or no longer. */
    synchronized byte @Nullable [] read(long index) throws IOException {
        if (index < firstIndex || index >= nextIndex()) {
            return null;
        }
        int slot = (int) (index - firstIndex);
        byte[] record = readRecord(bytesBetween(offsets[slot], offsets[slot + 1]), index);
        if (record == null) {
            throw new IOException("Entry " + index + " in " + path + " fails its checksum.");
        }
        return record;
    }

    /** The first bytes of a record that this segment has, unchecked. It gives none of a small one, which is as quick to read whole. */
    synchronized byte[] headIfLarge(long index, int length) throws IOException {
        int slot = (int) (index - firstIndex);
        byte[] head = new byte[offsets[slot + 1] - offsets[slot] > LARGE_BYTES ? length : 0];
        if (head.length > 0) {
            file.seek((long) offsets[slot] + HEADER_BYTES);
            file.readFully(head);
        }
        return head;
    }

    /** Durably removes the records from {@code index} on, and whatever else follows the ones before it. */
    void truncate(long index) throws IOException {
        synchronized (this) {
            count = (int) (index - firstIndex);
            window = new byte[0];
            otherWindow = window;
            file.setLength(bytes());
        }
        file.getFD().sync();
    }

    synchronized void close() throws IOException {
        count = 0;
        file.close();
    }

    /** Turns an empty segment into one that starts elsewhere. */
    Segment renameFor(long newFirstIndex) throws IOException {
        close();
        Files.move(path, path.resolveSibling(nameFor(newFirstIndex)), StandardCopyOption.ATOMIC_MOVE);
        return new Segment(path.resolveSibling(""), newFirstIndex);
    }

    void delete() throws IOException {
        close();
        Files.delete(path);
    }

    private static String nameFor(long firstIndex) {
        return String.format(Locale.ROOT, "%019d.log", firstIndex);
    }

    private ByteBuffer bytesBetween(int start, int end) throws IOException {
        if (start < windowStart || end > windowStart + window.length) {
            swapWindows();
        }
        if (start < windowStart || end > windowStart + window.length) {
            byte[] read = new byte[Math.max(end - start, Math.min(READ_AHEAD_BYTES, bytes() - start))];
            file.seek(start);
            file.readFully(read);
            window = read;
            windowStart = start;
        }
        return ByteBuffer.wrap(window, start - windowStart, end - start);
    }

    /** Two threads often read on from two places, and each would drop what the other has read ahead. */
    private void swapWindows() {
        byte[] bytes = window;
        int start = windowStart;
        window = otherWindow;
        windowStart = otherWindowStart;
        otherWindow = bytes;
        otherWindowStart = start;
    }

    private void endsAt(int offset) {
        if (count + 1 == offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * offsets.length);
        }
        offsets[++count] = offset;
    }

    private static byte @Nullable [] readRecord(ByteBuffer in, long index) {
        if (in.remaining() < HEADER_BYTES) {
            return null;
        }
        int length = in.getInt();
        int checksum = in.getInt();
        if (length <= 0 || length > in.remaining()) {
            return null;
        }
        byte[] record = new byte[length];
        in.get(record);
        return checksum(index, record, length) == checksum ? record : null;
    }

    private static int checksum(long index, byte[] record, int length) {
        CRC32C crc = new CRC32C();
        crc.update(ByteBuffer.allocate(Long.BYTES).putLong(0, index));
        crc.update(record, 0, length);
        return (int) crc.getValue();
    }
}
