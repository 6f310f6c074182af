package io.fedcat.engines.duckdb;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Lets the processes of one server fetch each remote file once, and keep one copy of it. Each links only to those of the tables that it is given. */
public final class CopySharing {
    private static final System.Logger LOG = System.getLogger(CopySharing.class.getName());
    private static final Duration TIDY_EVERY = Duration.ofSeconds(1);
    private static final int TIDYINGS_PER_SWEEP = 15;

    /**
     * What each process is told.
     *
     * @param directory private, and on the file system of the processes' own temporary directories
     * @param processes how many run queries at once
     * @param hasLinks without hard links, each keeps its own copies in an equal part of the room
     */
    public record Room(String directory, long bytes, int processes, boolean hasLinks) {
        public static Room in(Path directory, int processes) throws IOException {
            return new Room(directory.toString(), LocalCopyCache.roomIn(directory), processes, hasLinks(directory));
        }

        private static boolean hasLinks(Path directory) throws IOException {
            Path probe = Files.createFile(directory.resolve("probe"));
            try {
                Files.delete(Files.createLink(directory.resolve("link"), probe));
                return true;
            } catch (FileSystemException | UnsupportedOperationException noLinks) {
                return false;
            } finally {
                Files.delete(probe);
            }
        }
    }

    private final Room room;
    private final SharedCopies shared;
    private long tidyings;

    /** From now on, this process helps to keep the directory tidy. */
    @SuppressWarnings("FutureReturnValueIgnored") // It repeats for the life of the process.
    public CopySharing(Room room) throws IOException {
        this.room = room;
        this.shared = new SharedCopies(Path.of(room.directory()), room.bytes());
        Executors.newSingleThreadScheduledExecutor(Threads.named("tidy-copies"))
                .scheduleWithFixedDelay(this::tidy, 0, TIDY_EVERY.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Call it once, before the process's first query of a table. */
    public void join() {
        LocalCopyCache copies = LocalCopyCache.ofThisProcess();
        if (room.hasLinks()) {
            copies.limitTo(room.bytes());
            copies.share(shared, "");
        } else {
            copies.limitTo(room.bytes() / room.processes());
        }
    }

    private void tidy() {
        try {
            if (shared.isNearlyFull() || tidyings++ % TIDYINGS_PER_SWEEP == 0) {
                shared.sweep(shared.isNearlyFull() ? Duration.ZERO : SharedCopies.KEEP_UNWANTED);
            }
            LocalCopyCache.ifInUse().ifPresent(copies -> copies.tidy(room.bytes() / room.processes()));
        } catch (IOException | UncheckedIOException e) {
            LOG.log(System.Logger.Level.DEBUG, "Could not tidy the copies of remote files", e);
        }
    }
}
