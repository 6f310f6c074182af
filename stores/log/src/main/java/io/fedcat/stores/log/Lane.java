package io.fedcat.stores.log;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.disk.DiskFiles;
import io.fedcat.data.error.MissingDataException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The segments of one lane. Only the newest takes records, and it is never deleted. The threads of one process take
 * turns, only so that they waste no writes on each other.
 */
final class Lane {
    private final Path directory;
    private final long segmentBytes;
    private final NavigableMap<Long, Segment> known = new ConcurrentSkipListMap<>();

    /** The last segment whose name this process has made durable. */
    private @Nullable Segment named;

    private long durableEnd;

    Lane(Path directory, long segmentBytes) {
        this.directory = directory;
        this.segmentBytes = segmentBytes;
    }

    /** @param requireUnfenced runs in every try, after the tail has been read; see {@link WriterFile} */
    long append(List<byte[]> records, Runnable requireUnfenced) throws IOException {
        return append(Frame.Kind.RECORDS, records, requireUnfenced);
    }

    /** Appends an empty frame, so that no append from an earlier tail can count. Returns the lane's end. */
    long changeTail() throws IOException {
        return append(Frame.Kind.SYNCED, List.of(), () -> {});
    }

    private synchronized long append(Frame.Kind kind, List<byte[]> records, Runnable requireUnfenced)
            throws IOException {
        while (true) {
            Segment segment = writable();
            try (FileChannel file = segment.open()) {
                if (!isNewest(segment)) {
                    continue;
                }
                Segment.Tail tail = durableTail(segment, file);
                requireUnfenced.run();
                if (tail.kind() == Frame.Kind.SEALED || (tail.size() >= segmentBytes && tail.end() > segment.first())) {
                    roll(segment, file, tail);
                } else if (segment.tryAppend(file, tail, kind, records)) {
                    return confirm(segment, file, tail.end() + records.size());
                }
            } catch (NoSuchFileException trimmed) {
                refresh();
            }
        }
    }

    synchronized long end() throws IOException {
        while (true) {
            refresh();
            Map.Entry<Long, Segment> newest = known.lastEntry();
            if (newest == null) {
                return 0;
            }
            try (FileChannel file = newest.getValue().open()) {
                return durableTail(newest.getValue(), file).end();
            } catch (NoSuchFileException trimmed) {
                known.remove(newest.getKey());
            }
        }
    }

    /** Deletes the segments that hold nothing from {@code start} on, and returns their size. */
    synchronized long trim(long start) throws IOException {
        refresh();
        Map.Entry<Long, Segment> newest = known.lastEntry();
        if (newest != null && newest.getKey() < start) {
            // A quiet lane would otherwise keep its last records until enough others came to fill the segment.
            try (FileChannel file = newest.getValue().open()) {
                Segment.Tail tail = durableTail(newest.getValue(), file);
                if (tail.end() > newest.getKey() && isNewest(newest.getValue())) {
                    roll(newest.getValue(), file, tail);
                }
            } catch (NoSuchFileException trimmed) {
                refresh();
            }
        }
        Long needed = known.floorKey(start);
        long freed = 0;
        for (Segment segment : known.headMap(needed == null ? 0 : needed).values()) {
            freed += Disk.delete(segment.path());
        }
        return freed;
    }

    /** The first position that has not been trimmed. */
    long first() throws IOException {
        refresh();
        Long first = known.ceilingKey(0L);
        return first == null ? 0 : first;
    }

    /** The frame that holds a position, or null if it was trimmed, is damaged or was never written. */
    @Nullable
    Frame frameOf(long position) throws IOException {
        refresh();
        Map.Entry<Long, Segment> segment = known.floorEntry(position);
        if (segment == null) {
            return null;
        }
        try (FileChannel file = segment.getValue().open()) {
            FrameScanner frames = segment.getValue().scanFrom(file, position, new ScanBudget());
            for (Frame frame = frames.next(); frame != null && frame.first() <= position; frame = frames.next()) {
                if (frame.end() > position) {
                    return frame;
                }
            }
            return null;
        } catch (NoSuchFileException trimmed) {
            return null;
        }
    }

    long positionAt(long from, long to, long timeMs, long latestMs) throws IOException {
        long position = from;
        ScanBudget budget = new ScanBudget();
        while (position < to) {
            Segment segment = segmentOf(position);
            long found;
            try (FileChannel file = segment.open()) {
                found = segment.positionAt(file, position, timeMs, latestMs, budget);
            }
            if (found <= position) {
                break;
            }
            position = found;
        }
        return position;
    }

    /** The only segment that can hold a position. */
    Segment segmentOf(long position) throws IOException {
        refresh();
        Map.Entry<Long, Segment> segment = known.floorEntry(position);
        if (segment == null) {
            throw missing(position);
        }
        return segment.getValue();
    }

    MissingDataException missing(long position) {
        return new MissingDataException(whyMissing(position));
    }

    String whyMissing(long position) {
        return "position %d of %s was trimmed, is damaged or was never written".formatted(position, this);
    }

    /**
     * Catches up, and syncs records whose writer has not. So no frame is written or published before all that precede
     * it are durable, and a loss of power leaves no hole.
     */
    private Segment.Tail durableTail(Segment segment, FileChannel file) throws IOException {
        Segment.Tail tail = segment.catchUp(file);
        // The end falls only if somebody has put back an older copy of the lane.
        durableEnd = Math.min(durableEnd, tail.end());
        if (tail.kind() == Frame.Kind.RECORDS && tail.end() > durableEnd) {
            file.force(false);
            durableEnd = tail.end();
        }
        return tail;
    }

    /** Syncs the records below {@code end} that this process has just appended, and leaves a frame that says so. */
    private long confirm(Segment segment, FileChannel file, long end) throws IOException {
        Segment.Tail tail = durableTail(segment, file);
        if (tail.kind() == Frame.Kind.RECORDS) {
            try {
                // If another frame comes first, it serves as well.
                segment.tryAppend(file, tail, Frame.Kind.SYNCED, List.of());
            } catch (NoSuchFileException trimmed) {
                // The records have been published and handed off already. To try again would double them.
                return end;
            }
        }
        return end;
    }

    /** Seals a segment and starts the next. Anyone who finds a seal does the second step, in case its writer stopped. */
    private void roll(Segment segment, FileChannel file, Segment.Tail tail) throws IOException {
        if (tail.kind() == Frame.Kind.SEALED || segment.tryAppend(file, tail, Frame.Kind.SEALED, List.of())) {
            file.force(false);
            create(tail.end());
            Disk.sync(directory);
        }
    }

    private Segment writable() throws IOException {
        if (named == null || known.isEmpty()) {
            Disk.createDirectories(directory);
        }
        Map.Entry<Long, Segment> newest = known.lastEntry();
        while (newest == null) {
            refresh();
            if (known.isEmpty()) {
                create(0);
            }
            newest = known.lastEntry();
        }
        if (!newest.getValue().equals(named)) {
            Disk.sync(directory);
            named = newest.getValue();
        }
        return newest.getValue();
    }

    private void create(long first) throws IOException {
        DiskFiles.createIfAbsent(Segment.pathOf(directory, first));
        refresh();
    }

    /**
     * To be asked with the file open. A process that was frozen just before it created a segment may bring back, empty,
     * one that has been filled and trimmed since. Records appended to that would be lost.
     */
    private boolean isNewest(Segment segment) throws IOException {
        refresh();
        return known.higherKey(segment.first()) == null;
    }

    private void refresh() throws IOException {
        synchronized (known) {
            Map<Long, Path> found = new HashMap<>();
            for (Path path : Disk.list(directory)) {
                if (Segment.isSegment(path)) {
                    found.put(Segment.firstOf(path), path);
                }
            }
            found.forEach((first, path) -> known.computeIfAbsent(first, unused -> new Segment(path)));
            known.keySet().retainAll(found.keySet());
        }
    }

    @Override
    public String toString() {
        return directory.toString();
    }
}
