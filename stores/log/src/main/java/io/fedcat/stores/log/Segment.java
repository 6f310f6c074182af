package io.fedcat.stores.log;

import io.fedcat.data.disk.DiskFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** One file of a lane, and what this process has learned of it. Its bytes never change, so that stays true. */
final class Segment {
    private static final String SUFFIX = ".segment";
    private static final int INDEX_GAP_BYTES = 32 << 10;

    private final Path path;
    private final long first;

    /** A few of its frames, by position. */
    private final NavigableMap<Long, Frame> index = new TreeMap<>();

    private Tail tail;

    /**
     * The segment as it was at one size.
     *
     * @param kind that of its last frame
     * @param scanned the offset after its last frame
     */
    record Tail(long end, Frame.Kind kind, long scanned, long size) {}

    Segment(Path path) {
        this.path = path;
        this.first = firstOf(path);
        this.tail = new Tail(first, Frame.Kind.SYNCED, 0, 0);
    }

    static Path pathOf(Path directory, long first) {
        String digits = Long.toString(first);
        return directory.resolve("0".repeat(19 - digits.length()) + digits + SUFFIX);
    }

    static boolean isSegment(Path path) {
        return path.toString().endsWith(SUFFIX);
    }

    static long firstOf(Path path) {
        return Long.parseLong(path.getFileName().toString().replace(SUFFIX, ""));
    }

    Path path() {
        return path;
    }

    long first() {
        return first;
    }

    FileChannel open() throws IOException {
        return DiskFiles.open(path, StandardOpenOption.READ);
    }

    /** Reads what has been appended since the last time. */
    Tail catchUp(FileChannel file) throws IOException {
        return catchUp(file, new ScanBudget());
    }

    private synchronized Tail catchUp(FileChannel file, ScanBudget budget) throws IOException {
        long size = file.size();
        ScanBudget.requireOrdinarySize(size);
        if (size < tail.size()) {
            // Somebody has put an older copy in its place.
            index.clear();
            tail = new Tail(first, Frame.Kind.SYNCED, 0, 0);
        }
        if (size > tail.size()) {
            Tail found = tail;
            FrameScanner frames = new FrameScanner(file, tail.scanned(), size, budget);
            for (Frame frame = frames.next(); frame != null; frame = frames.next()) {
                if (index.isEmpty()
                        || frame.offset() >= index.lastEntry().getValue().offset() + INDEX_GAP_BYTES) {
                    index.putIfAbsent(frame.first(), frame);
                }
                found = new Tail(frame.end(), frame.kind(), frame.nextOffset(), size);
            }
            tail = new Tail(found.end(), found.kind(), found.scanned(), size);
        }
        return tail;
    }

    /** Appends a frame, and says whether the segment was still as {@code seen}. If not, the bytes count for nothing. */
    boolean tryAppend(FileChannel file, Tail seen, Frame.Kind kind, List<byte[]> records) throws IOException {
        ByteBuffer frame = Frame.encode(seen.size(), kind, seen.end(), records);
        try (FileChannel appending = DiskFiles.open(path, StandardOpenOption.APPEND)) {
            // A loser's bytes make the next writer lose as well, so they must be rare.
            if (appending.size() != seen.size()) {
                return false;
            }
            // One call: the rest of a short write could land after another process's bytes.
            if (appending.write(frame) != frame.limit()) {
                throw new IOException("only part of a write reached " + path + "; is the disk full?");
            }
        }
        if (file.size() < seen.size() + frame.limit()) {
            // The frame may count in the other file, so a second try could double it.
            throw new IOException(path + " was replaced during an append, which may have reached it");
        }
        ByteBuffer header = ByteBuffer.allocate(Frame.HEADER_BYTES);
        file.read(header, seen.size());
        return header.flip().equals(frame.slice(0, Frame.HEADER_BYTES));
    }

    /** Scans from a frame at or before the one that holds {@code position}. */
    synchronized FrameScanner scanFrom(FileChannel file, long position, ScanBudget budget) throws IOException {
        if (position > tail.end()) {
            catchUp(file, budget);
        }
        Map.Entry<Long, Frame> before = index.floorEntry(position);
        return new FrameScanner(file, before == null ? 0 : before.getValue().offset(), file.size(), budget);
    }

    /** The position of the first frame from {@code from} on whose time is from {@code timeMs} to {@code latestMs}, or else the end. */
    synchronized long positionAt(FileChannel file, long from, long timeMs, long latestMs, ScanBudget budget)
            throws IOException {
        long end = catchUp(file, budget).end();
        long older = from;
        for (Frame frame : index.tailMap(from).values()) {
            if (frame.timeMs() >= timeMs) {
                break;
            }
            older = frame.first();
        }
        FrameScanner frames = scanFrom(file, older, budget);
        for (Frame frame = frames.next(); frame != null; frame = frames.next()) {
            if (frame.end() > from && frame.timeMs() >= timeMs && frame.timeMs() <= latestMs) {
                return frame.first();
            }
        }
        return end;
    }
}
