package io.fedcat.server.history;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.history.HistoryArchive;
import io.fedcat.catalog.history.Segment;
import io.fedcat.catalog.history.Versions;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.TableName;
import io.fedcat.server.runtime.Halt;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * A voter's archive of history: one immutable file for each sealed segment.
 *
 * <p>A snapshot includes the files by hard links, so each is written once, however many snapshots need it. Only snapshots
 * are trusted after a restart. This directory is emptied then, and filled with links to the files of the snapshot that the
 * node loads. Replaying the log seals the later segments again.
 *
 * <p>One thread changes the directory, in the order in which the apply thread asks. Any thread may read entries.
 */
public final class HistoryFiles implements HistoryArchive {
    /** A file outlives the horizon by this long, because queries that began earlier may still be walking towards it. */
    private static final long GRACE_S = 30;

    private record OpenFile(SegmentFile file, FileChannel channel) {}

    private final Path directory;
    private final ScheduledExecutorService writer =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("fedcat-history", true));

    /** By the last version in each. */
    private final NavigableMap<Long, SegmentFile> files = new ConcurrentSkipListMap<>();

    /** The checksum of each file, by its segment. Only the writer uses it. */
    private final Map<Segment, Integer> checksums = new HashMap<>();

    /** A walk reads the files in turn, so one open file for each reading thread is enough. */
    @SuppressWarnings("ThreadLocalUsage") // A process has one archive, but tests run several voters in one.
    private final ThreadLocal<@Nullable OpenFile> lastRead = new ThreadLocal<>();

    private volatile long writtenThrough;

    // Only the apply thread uses these.
    private long queuedThrough;
    private long releasedThrough;
    private long firstRetained;

    public HistoryFiles(Path directory) throws IOException {
        this.directory = directory;
        try (DirectoryStream<Path> leftovers = Files.newDirectoryStream(directory)) {
            for (Path leftover : leftovers) {
                Files.delete(leftover);
            }
        }
    }

    /** Whether a file of a snapshot is one of these. */
    public static boolean isHistory(String name) {
        return name.startsWith(SegmentFile.PREFIX);
    }

    /**
     * Starts to write the segments that are newly sealed, and returns the same catalog without the heap's copy of those that
     * have been written. The apply thread calls it after each entry. It never waits for the disk.
     */
    public Catalog offload(Catalog catalog) {
        Versions history = catalog.versions();
        if (history.lastSealed() > queuedThrough) {
            for (Segment segment : history.segments()) {
                if (segment.last() > queuedThrough) {
                    change(() -> write(segment, history));
                }
            }
            queuedThrough = history.lastSealed();
        }
        long first = history.first();
        if (first > firstRetained && !files.headMap(first).isEmpty()) {
            firstRetained = first;
            writer.schedule(() -> change(() -> deleteBelow(first)), GRACE_S, SECONDS);
        }
        long written = writtenThrough;
        if (written <= releasedThrough) {
            return catalog;
        }
        releasedThrough = written;
        return catalog.withHistoryArchived(written, this);
    }

    /**
     * Links the files of a catalog's segments into a snapshot's directory. The apply thread calls it with the catalog that it
     * applied last, so the files are written before, and deleted after.
     *
     * @return the checksum of each file, by its name
     */
    public CompletableFuture<Map<String, Integer>> linkInto(Path snapshot, Catalog catalog) {
        Map<String, Integer> linked = new HashMap<>();
        return change(() -> {
                    for (Segment segment : catalog.versions().segments()) {
                        Path link = SegmentFile.in(snapshot, segment).path();
                        Files.createLink(
                                link, SegmentFile.in(directory, segment).path());
                        linked.put(link.getFileName().toString(), checksums.get(segment));
                    }
                })
                .thenApply(unused -> linked);
    }

    /** Takes over the files of a snapshot that the apply thread is loading, and returns its catalog with its history. */
    public Catalog adopt(Path snapshot, Catalog loaded) {
        Versions history = loaded.versions();
        List<SegmentFile> adopted = new ArrayList<>();
        change(() -> {
                    for (Segment segment : history.segments()) {
                        if (!checksums.containsKey(segment)) {
                            SegmentFile file = SegmentFile.in(directory, segment);
                            Files.createLink(
                                    file.path(),
                                    SegmentFile.in(snapshot, segment).path());
                            add(file);
                            adopted.add(file);
                        }
                    }
                })
                .join();
        queuedThrough = history.lastSealed();
        releasedThrough = history.lastSealed();
        // The node does not wait for this check, because each entry is checked again when it is read.
        new DefaultThreadFactory("fedcat-history-check", true)
                .newThread(() -> adopted.forEach(HistoryFiles::verify))
                .start();
        return loaded.withHistoryArchived(history.lastSealed(), this);
    }

    @Override
    public byte[] entry(long version, TableName unusedTable) {
        OpenFile open = openFileOf(version);
        try {
            return open.file.readEntry(open.channel, version);
        } catch (IOException e) {
            throw Halt.because("the history in " + open.file.path() + " cannot be read", e);
        }
    }

    private OpenFile openFileOf(long version) {
        Map.Entry<Long, SegmentFile> found = files.ceilingEntry(version);
        if (found == null || found.getValue().segment().first() > version) {
            throw unavailable(version, "the horizon has passed it");
        }
        OpenFile open = lastRead.get();
        if (open != null && open.file.equals(found.getValue())) {
            return open;
        }
        try {
            lastRead.remove();
            if (open != null) {
                open.channel.close();
            }
            open = new OpenFile(
                    found.getValue(), FileChannel.open(found.getValue().path()));
            lastRead.set(open);
            return open;
        } catch (IOException e) {
            // The file was deleted a moment ago, or clients have used up the open files. Neither is a fault of the
            // disk.
            throw unavailable(version, e.toString());
        }
    }

    private static CatalogException unavailable(long version, String why) {
        return ErrorCode.UNAVAILABLE.exception("the history of version %d cannot be read now: %s", version, why);
    }

    private void write(Segment segment, Versions history) throws IOException {
        SegmentFile file = SegmentFile.in(directory, segment);
        file.write(history);
        add(file);
    }

    private void add(SegmentFile file) throws IOException {
        checksums.put(file.segment(), file.storedChecksum());
        files.put(file.segment().last(), file);
        writtenThrough = Math.max(writtenThrough, file.segment().last());
    }

    private void deleteBelow(long version) throws IOException {
        for (SegmentFile file : files.headMap(version).values()) {
            files.remove(file.segment().last());
            checksums.remove(file.segment());
            Files.delete(file.path());
        }
    }

    private static void verify(SegmentFile file) {
        try {
            file.verify();
        } catch (NoSuchFileException deletedMeanwhile) {
            // The horizon has passed the segment.
        } catch (IOException e) {
            throw Halt.because("the history in " + file.path() + " cannot be read", e);
        }
    }

    private interface Change {
        void make() throws IOException;
    }

    private CompletableFuture<Void> change(Change change) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        change.make();
                    } catch (IOException | RuntimeException e) {
                        throw Halt.because("the history in " + directory + " cannot be written or is damaged", e);
                    }
                },
                writer);
    }
}
