package io.fedcat.stores.jdbc.sqlite;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.NoRoomException;
import io.fedcat.data.error.StoreException;
import io.fedcat.stores.jdbc.sql.Database.Query;
import io.fedcat.stores.jdbc.sql.Database.Update;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The SQLite database of one lane, which a frozen process cannot block.
 *
 * <p>SQLite has no server that could end another process's transaction. So whoever has waited too long for a lock leaves
 * it behind: it seals the database, copies it, and goes on in the copy, which is the next <b>generation</b>. A
 * transaction counts only if its generation is still unsealed after it has committed, since then every copy will have
 * it. Any other runs again in the next generation, where a stale writer meets the newer token.
 *
 * <p>An operator may put another copy of the files in place at any time. So a transaction also counts only if their names
 * led to the open files both before and after it, and otherwise runs again in the new ones.
 */
final class LaneDatabase implements AutoCloseable {
    private static final Duration LOOK_FOR_DELETION_EVERY = Duration.ofSeconds(5);

    /** Four minutes, so that the file is closed before {@code Stores} lets an unused store go. */
    private static final int MOST_UNUSED_LOOKS = 48;

    private static final ScheduledThreadPoolExecutor WATCHER = watcher();

    private final Path directory;
    private final Generations generations;
    private final Update setUp;

    private @Nullable SqliteFile open;
    private @Nullable PrivateCopy copy;
    private @Nullable Future<?> watch;
    private int unusedLooks;
    private long openGeneration;
    private long durableGeneration;

    /** @param setUp creates the tables, before the first write */
    LaneDatabase(Path directory, Update setUp) {
        this.directory = directory;
        this.generations = new Generations(directory);
        this.setUp = setUp;
    }

    boolean exists() {
        return newest().number() > 0;
    }

    synchronized <T> T read(Query<T> query) {
        while (true) {
            long generation = newest().number();
            if (generation == 0) {
                throw new MissingDataException("expected a database in " + directory + "; found none");
            }
            try {
                T result = generations.isUnsafeToOpen(generation)
                        ? copyOf(generation).read(query)
                        : open(generation).read(query);
                // An old generation's files may have been deleted while they were being opened.
                if (newest().number() == generation && (open == null || !open.wasReplaced())) {
                    return result;
                }
            } catch (SQLException | IOException | MissingDataException e) {
                recover(generation, e);
            }
        }
    }

    synchronized void write(Update update) {
        while (true) {
            Generations.Newest newest = newest();
            try {
                if (newest.sealed()) {
                    replace(newest.number());
                } else {
                    SqliteFile file = open(newest.number());
                    syncName(newest.number());
                    file.write(update);
                    if (newest().equals(newest) && !file.wasReplaced()) {
                        return;
                    }
                }
            } catch (SQLException | IOException | MissingDataException e) {
                recover(newest.number(), e);
            }
        }
    }

    /** Gives back the space of old generations and of deleted rows. */
    synchronized void shrink() {
        long generation = newest().number();
        try {
            generations.deleteObsolete();
            if (!generations.isUnsafeToOpen(generation)) {
                open(generation).checkpoint();
            }
        } catch (SQLException | IOException e) {
            recover(generation, e);
        }
    }

    /**
     * Deletes the lane if it passes a test, and returns its size. A write that the second test misses came after the seal, so it
     * runs again in the next generation, which is spared.
     */
    synchronized long drop(Query<Boolean> mayGo) {
        long generation = newest().number();
        try {
            if (generation > 0 && !sealIf(mayGo, generation)) {
                return 0;
            }
            // The space of a file that is open would not come back.
            close();
            return generations.deleteThrough(generation);
        } catch (IOException e) {
            throw new StoreException("could not delete " + directory, e);
        }
    }

    private boolean sealIf(Query<Boolean> mayGo, long generation) throws IOException {
        try {
            if (!read(mayGo)) {
                return false;
            }
            generations.seal(generation);
            return read(mayGo);
        } catch (MissingDataException | IOException e) {
            if (exists()) {
                throw e;
            }
            // Another collector has dropped the lane meanwhile. What this one made since must go too.
            close();
            generations.deleteThrough(0);
            return false;
        }
    }

    long modifiedAtMs() {
        return SqliteFile.modifiedAtMs(generations.database(newest().number()));
    }

    long bytes() {
        try {
            return generations.bytes();
        } catch (IOException e) {
            throw new StoreException("could not list " + directory, e);
        }
    }

    @Override
    public synchronized void close() {
        if (watch != null) {
            watch.cancel(false);
            watch = null;
        }
        try (SqliteFile closing = open;
                PrivateCopy closingCopy = copy) {
            open = null;
            copy = null;
        } catch (SQLException e) {
            throw new StoreException("could not close the database in " + directory, e);
        }
    }

    private void syncName(long generation) throws IOException {
        if (durableGeneration != generation) {
            generations.sync();
            durableGeneration = generation;
        }
    }

    /** Returns if the transaction that failed is worth running again, in another generation. */
    private void recover(long generation, Exception failure) {
        try {
            if (SqliteFile.wasBlocked(failure) && newest().number() == generation) {
                // A seal is for good, and the lane takes no write until the copy has been made.
                requireRoomToCopy(generation, "another process has kept it locked for seconds");
                generations.seal(generation);
                replace(generation);
            }
        } catch (SQLException | IOException e) {
            failure.addSuppressed(e);
        }
        if (newest().number() == generation) {
            // The files may have been opened while they were being copied into place. SQLite reads the write-ahead log
            // anew only once nobody has it open.
            close();
            if (SqliteFile.foundDiskFull(failure)) {
                throw new NoRoomException("could not use the database in " + directory, failure);
            }
            throw failure instanceof StoreException known
                    ? known
                    : new StoreException("could not use the database in " + directory, failure);
        }
    }

    /** Anyone who finds a seal does this, in case the one who left it has stopped. */
    private void replace(long generation) throws SQLException, IOException {
        OptionalLong successor = generations.successorOf(generation);
        if (successor.isEmpty()) {
            return;
        }
        if (generation > 0) {
            if (!hasRoomToCopy(generation)) {
                // A process that died while it made a copy may have left its draft.
                generations.deleteDrafts();
            }
            requireRoomToCopy(generation, "it is sealed");
        }
        Path draft = generations.newDraft(successor.getAsLong());
        try {
            fillAndInstall(draft, generation);
        } finally {
            generations.deleteDraft(draft);
        }
    }

    private void requireRoomToCopy(long generation, String why) throws IOException {
        if (!hasRoomToCopy(generation)) {
            generations.deleteObsolete();
        }
        if (!hasRoomToCopy(generation) && newest().number() == generation) {
            throw new StoreException(
                    ("expected %d free bytes for a copy of the database in %s, since %s; found fewer. Make that room, or end"
                                    + " any frozen process that uses the lane, and try again")
                            .formatted(SqliteFile.bytesToCopy(generations.database(generation)), directory, why));
        }
    }

    private boolean hasRoomToCopy(long generation) {
        return Disk.freeBytes(directory) >= SqliteFile.bytesToCopy(generations.database(generation));
    }

    private void fillAndInstall(Path draft, long generation) throws SQLException, IOException {
        if (generation == 0) {
            SqliteFile.prepare(draft, empty -> {
                LaneOwner.record(empty, draft);
                setUp.apply(empty);
            });
        } else {
            close();
            SqliteFile.copy(generations.database(generation), draft);
            SqliteFile.prepare(draft, copied -> {});
        }
        // If it was replaced meanwhile, its files may have been deleted under the copy.
        if (newest().number() <= generation) {
            generations.install(draft);
        }
    }

    private PrivateCopy copyOf(long generation) throws IOException, SQLException {
        Path database = generations.database(generation);
        if (copy == null || !copy.isCurrentOf(database)) {
            if (copy != null) {
                // Otherwise each write would cost this reader another copy.
                generations.askForName();
            }
            close();
            copy = PrivateCopy.of(database, LaneOwner.ofLane(directory), generations::askForName);
        }
        return copy;
    }

    private SqliteFile open(long generation) throws SQLException {
        unusedLooks = 0;
        if (open == null || openGeneration != generation || open.wasReplaced()) {
            close();
            // Whoever put these files in place may not have synced their names.
            durableGeneration = 0;
            open = SqliteFile.open(generations.database(generation));
            openGeneration = generation;
            long everyMs = LOOK_FOR_DELETION_EVERY.toMillis();
            watch = WATCHER.scheduleWithFixedDelay(this::closeIfUnneeded, everyMs, everyMs, TimeUnit.MILLISECONDS);
        }
        return open;
    }

    /** The space of a file comes back only once nobody has it open, and nobody will use the lane of a dropped table again. Nor may idle tables keep descriptors. */
    private synchronized void closeIfUnneeded() {
        if (open != null && (open.wasReplaced() || ++unusedLooks > MOST_UNUSED_LOOKS)) {
            close();
        }
    }

    private static ScheduledThreadPoolExecutor watcher() {
        ScheduledThreadPoolExecutor watcher = new ScheduledThreadPoolExecutor(1, task -> {
            Thread thread = new Thread(task, "fedcat-sqlite-watcher");
            thread.setDaemon(true);
            return thread;
        });
        watcher.setRemoveOnCancelPolicy(true);
        watcher.setKeepAliveTime(1, TimeUnit.MINUTES);
        watcher.allowCoreThreadTimeOut(true);
        return watcher;
    }

    private Generations.Newest newest() {
        try {
            return generations.newest();
        } catch (IOException e) {
            throw new StoreException("could not list " + directory, e);
        }
    }
}
