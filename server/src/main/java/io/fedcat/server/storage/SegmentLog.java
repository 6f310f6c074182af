package io.fedcat.server.storage;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Numbered records in append-only files. One thread writes; any may read. Every change but {@link #dropBefore} is durable
 * when it returns, and a crash in the middle of one leaves a run of records without a gap.
 */
public final class SegmentLog implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentLog.class);

    private final Path directory;
    private final int segmentBytes;
    private final NavigableMap<Long, Segment> segments = new ConcurrentSkipListMap<>();
    private final LogEnd end;

    /** Deleting a segment takes some 30 ms, for which no append should wait. */
    private final ExecutorService deleter =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("fedcat-log-deleter", true));

    /** Each deletion follows the one before, and none follows a failure, since it would leave a gap. */
    private CompletableFuture<Void> deletions = CompletableFuture.completedFuture(null);

    /**
     * Keeps every whole record. What follows the last is dropped as a write that a crash has torn, unless the {@link LogEnd}
     * shows that the log went further.
     */
    public SegmentLog(Path directory, int segmentBytes) throws IOException {
        this.directory = directory;
        this.segmentBytes = segmentBytes;
        try {
            for (long firstIndex : Segment.list(directory)) {
                if (!segments.isEmpty() && nextIndex() != firstIndex) {
                    throw new IOException("Expected the log in %s to go on up to entry %d; found it damaged at %d."
                            .formatted(directory, firstIndex, nextIndex()));
                }
                segments.put(firstIndex, new Segment(directory, firstIndex));
            }
            requireNothingLost();
        } catch (IOException e) {
            closeSegments();
            throw e;
        }
        if (segments.isEmpty()) {
            startSegment(1);
        }
        if (last().strayBytes() > 0) {
            LOG.warn(
                    "Dropping the last {} bytes of the log in {}, where entry {} is not whole",
                    last().strayBytes(),
                    directory,
                    nextIndex());
        }
        // This also syncs what a killed process wrote and did not sync, before it is acknowledged to anyone.
        last().truncate(nextIndex());
        DataDirectory.sync(directory);
        end = new LogEnd(LogEnd.of(directory), nextIndex());
    }

    public long firstIndex() {
        return segments.firstKey();
    }

    public long nextIndex() {
        return last().nextIndex();
    }

    /** Null if the log does not hold it. */
    public byte @Nullable [] read(long index) throws IOException {
        Map.Entry<Long, Segment> segment = segments.floorEntry(index);
        return segment == null ? null : segment.getValue().read(index);
    }

    /** See {@link Segment#headIfLarge}. The log must hold the record. */
    public byte[] headIfLarge(long index, int length) throws IOException {
        return segments.floorEntry(index).getValue().headIfLarge(index, length);
    }

    public void append(List<byte[]> records) throws IOException {
        if (deletions.isCompletedExceptionally()) {
            awaitDeletions();
        }
        if (last().bytes() >= segmentBytes) {
            startSegment(nextIndex());
        }
        last().append(records);
        end.set(nextIndex());
    }

    /** Makes sure that damage to the records so far is noticed even after a power loss. */
    public void syncEnd() throws IOException {
        end.sync();
    }

    /** Removes the records from {@code index} on, the newest first. */
    public void dropFrom(long index) throws IOException {
        // Lowered first, or a crash in between would look like damage.
        end.set(Math.min(index, nextIndex()));
        end.sync();
        while (segments.size() > 1 && last().firstIndex() >= index) {
            delete(last());
        }
        last().truncate(Math.max(last().firstIndex(), Math.min(index, nextIndex())));
    }

    /**
     * Frees the segments that hold nothing from {@code index} on. Their files go in the background, so a crash may bring the
     * newest of them back. If the log ends before that index, it goes on from there.
     */
    public void dropBefore(long index) throws IOException {
        if (index > nextIndex()) {
            restartAt(index);
        }
        while (segments.size() > 1 && segments.firstEntry().getValue().nextIndex() <= index) {
            Segment oldest = segments.pollFirstEntry().getValue();
            deletions = deletions.thenRunAsync(
                    () -> {
                        try {
                            deleteFile(oldest);
                        } catch (IOException e) {
                            throw new UncheckedIOException(e);
                        }
                    },
                    deleter);
        }
    }

    /** Removes every record, and goes on from {@code index}. A rename does the last step, so there is never a gap. */
    public void restartAt(long index) throws IOException {
        awaitDeletions();
        dropFrom(0);
        Segment empty = last();
        if (empty.firstIndex() != index) {
            segments.put(index, empty.renameFor(index));
            segments.remove(empty.firstIndex());
            DataDirectory.sync(directory);
        }
        end.set(index);
    }

    @Override
    public void close() throws IOException {
        awaitDeletions();
        deleter.shutdown();
        closeSegments();
        end.close();
    }

    private void awaitDeletions() throws IOException {
        try {
            deletions.join();
        } catch (CompletionException e) {
            throw new IOException("An old segment of the log in " + directory + " cannot be deleted.", e.getCause());
        }
    }

    private void requireNothingLost() throws IOException {
        Path file = LogEnd.of(directory);
        if (!Files.exists(file)) {
            return;
        }
        OptionalLong known = LogEnd.read(file);
        long found = segments.isEmpty() ? 1 : nextIndex();
        if (known.isPresent() && found < known.getAsLong()) {
            throw new ShortLogException(
                    directory,
                    "it went up to entry %s, and now only up to %s".formatted(known.getAsLong() - 1, found - 1));
        }
        if (known.isEmpty() && !segments.isEmpty() && last().strayBytes() > 0) {
            throw new ShortLogException(
                    directory,
                    "entry %s is not whole, and %s, which says how far it went, is damaged".formatted(found, file));
        }
    }

    private void closeSegments() throws IOException {
        for (Segment segment : segments.values()) {
            segment.close();
        }
    }

    private Segment last() {
        return segments.lastEntry().getValue();
    }

    private void startSegment(long firstIndex) throws IOException {
        segments.put(firstIndex, new Segment(directory, firstIndex));
        DataDirectory.sync(directory);
    }

    private void delete(Segment segment) throws IOException {
        segments.remove(segment.firstIndex());
        deleteFile(segment);
    }

    /** Synced one by one, or a power loss could undo an earlier deletion and keep a later one. */
    private void deleteFile(Segment segment) throws IOException {
        segment.delete();
        DataDirectory.sync(directory);
    }
}
