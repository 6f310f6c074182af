package io.fedcat.engines.duckdb;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A directory through which the processes of one SQL server share their copies, and the room for them. A process reads a copy through a
 * hard link of its own. So nobody can take a copy away from a query, and the count of links shows whether anybody still wants it.
 *
 * <p>An entry's name is a digest and the copy's full size. The file {@code ledger} holds the sum of those sizes, and is the object of all
 * locks. Any process may be killed at any point: a copy is checked before it is read, and each sweep counts anew.
 */
final class SharedCopies {
    /** A process that was killed with its query leaves its copies to the next one. */
    static final Duration KEEP_UNWANTED = Duration.ofMinutes(1);

    /** Whoever holds a lock for longer is taken to be frozen. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private static final Duration LOOK_AGAIN = Duration.ofMillis(1);
    private static final long LEDGER_LOCK = 0;

    private final Path directory;
    private final long maxBytes;
    private final RandomAccessFile ledger;

    SharedCopies(Path directory, long maxBytes) throws IOException {
        this.directory = directory;
        this.maxBytes = maxBytes;
        this.ledger = new RandomAccessFile(directory.resolve("ledger").toFile(), "rw");
    }

    /** @param identity equal only for copies that have the same bytes, and may be read by the same callers */
    Path entryOf(String identity, long size) {
        try {
            byte[] digest = MessageDigest.getInstance("SHA-256").digest(identity.getBytes(UTF_8));
            return directory.resolve(HexFormat.of().formatHex(digest) + "-" + size);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("Every JDK has SHA-256", e);
        }
    }

    /** Gives an entry a further name, and first makes it if it is new. Returns false if there is no room for that. */
    synchronized boolean link(Path entry, Path own) throws IOException {
        try (FileLock lock = lockLedger()) {
            if (!Files.exists(entry)) {
                long total = total() + sizeOf(entry);
                if (total > maxBytes) {
                    return false;
                }
                setTotal(total);
                Files.createFile(entry);
            }
            Files.createLink(own, entry);
            return true;
        }
    }

    /** Deletes an entry, unless a process has a link to it. */
    synchronized void deleteIfUnwanted(Path entry) throws IOException {
        try (FileLock lock = lockLedger()) {
            if (Files.exists(entry) && isUnwantedSince(entry, Instant.MAX)) {
                Files.delete(entry);
                setTotal(total() - sizeOf(entry));
            }
        }
    }

    /** Deletes the entries that nobody has wanted for this long. */
    synchronized void sweep(Duration unwantedFor) throws IOException {
        Instant since = Instant.now().minus(unwantedFor);
        try (FileLock lock = lockLedger();
                DirectoryStream<Path> entries = Files.newDirectoryStream(directory, "*-*")) {
            long total = 0;
            for (Path entry : entries) {
                if (isUnwantedSince(entry, since)) {
                    Files.delete(entry);
                } else {
                    total += sizeOf(entry);
                }
            }
            setTotal(total);
        }
    }

    synchronized boolean isNearlyFull() throws IOException {
        return total() > maxBytes - maxBytes / 8;
    }

    /** Lets one process at a time fetch into an entry. That only saves work, since all of them write the same bytes. */
    void inTurn(Path entry, Runnable fetch) {
        long place = 1
                + (ByteBuffer.wrap(HexFormat.of().parseHex(nameOf(entry), 0, 16))
                                .getLong()
                        >>> 2);
        try (FileLock turn = awaitLock(place)) {
            fetch.run();
        } catch (IOException e) {
            throw new QueryException("could not lock a copy in " + directory, e);
        }
    }

    private FileLock lockLedger() throws IOException {
        FileLock lock = awaitLock(LEDGER_LOCK);
        if (lock == null) {
            throw new IOException("another process has kept the lock of " + directory);
        }
        return lock;
    }

    private @Nullable FileLock awaitLock(long place) throws IOException {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        try {
            FileLock lock = ledger.getChannel().tryLock(place, 1, false);
            while (lock == null && System.nanoTime() - deadline < 0) {
                LockSupport.parkNanos(LOOK_AGAIN.toNanos());
                lock = ledger.getChannel().tryLock(place, 1, false);
            }
            return lock;
        } catch (OverlappingFileLockException heldByThisProcess) {
            return null;
        }
    }

    /** Making or removing a link sets a file's ctime. */
    private static boolean isUnwantedSince(Path entry, Instant since) throws IOException {
        Map<String, Object> found = Files.readAttributes(entry, "unix:nlink,ctime");
        return Integer.valueOf(1).equals(found.get("nlink"))
                && found.get("ctime") instanceof FileTime changed
                && !changed.toInstant().isAfter(since);
    }

    private long total() throws IOException {
        ledger.seek(0);
        return ledger.length() < Long.BYTES ? 0 : ledger.readLong();
    }

    private void setTotal(long total) throws IOException {
        ledger.seek(0);
        ledger.write(ByteBuffer.allocate(Long.BYTES).putLong(total).array());
    }

    private static long sizeOf(Path entry) {
        return Long.parseLong(nameOf(entry).substring(nameOf(entry).indexOf('-') + 1));
    }

    private static String nameOf(Path entry) {
        return String.valueOf(entry.getFileName());
    }
}
