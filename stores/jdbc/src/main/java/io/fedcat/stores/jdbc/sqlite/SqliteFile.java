package io.fedcat.stores.jdbc.sqlite;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.disk.DiskFiles;
import io.fedcat.data.disk.Reserve;
import io.fedcat.data.error.NoRoomException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.RowLength;
import io.fedcat.stores.jdbc.sql.Database;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.sqlite.JDBC;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteConnection;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;
import org.sqlite.SQLiteLimits;
import org.sqlite.SQLiteOpenMode;

/** One process's connections to one database. It has a write-ahead log, so readers and the writer never wait for each other. */
final class SqliteFile implements AutoCloseable {
    /** How long to wait for a lock. A larger database has longer transactions, and costs more to replace. */
    private static final int PATIENCE_MS = 2000;

    private static final int BYTES_PER_FURTHER_MS = 20_000;
    private static final int CHECKPOINT_PATIENCE_MS = 100;
    private static final int BLOCK_BYTES = 64 << 10;

    /** SQLITE_OPEN_NOFOLLOW, for which the driver has no name. */
    private static final int OPEN_NOFOLLOW = 0x01000000;

    /** A process may have thousands of lanes open, and the system caches their files anyway. So a writer keeps no pages at all. */
    private static final int READER_CACHE_KIB = 128;

    /** SQLite's default. */
    private static final int WRITER_CACHE_KIB = 2000;

    /** What is in the cache reaches the log only at the commit, so a disk that is getting full must have room for that too. */
    private static final int TIGHT_WRITER_CACHE_KIB = 256;

    /** Should another program fill the disk, the reserve must be enough for the database to take its log over. */
    private static final int MAX_PENDING_GROWTH = Reserve.BYTES / 4;

    private final Path path;
    private final List<Optional<Object>> fileKeys;
    private final SQLiteConnection reader;
    private @Nullable SQLiteConnection writer;

    private SqliteFile(Path path) throws SQLException {
        this.path = path;
        this.fileKeys = fileKeysOf(path);
        SQLiteConfig config = new SQLiteConfig();
        config.setReadOnly(true);
        config.setCacheSize(-READER_CACHE_KIB);
        this.reader = connect(path, config);
        reader.setLimit(SQLiteLimits.SQLITE_LIMIT_LENGTH, RowLength.MAX_FETCHED_BYTES);
    }

    /** Opens the database and the two files beside it, which the first to read creates. */
    static SqliteFile open(Path path) throws SQLException {
        while (true) {
            SqliteFile file = new SqliteFile(path);
            boolean usable = false;
            try {
                // The reader counts as connected only once it has read.
                LaneOwner.require(file.reader, path);
                usable = !file.wasReplaced();
            } finally {
                if (!usable) {
                    file.close();
                }
            }
            if (usable) {
                return file;
            }
        }
    }

    /** Makes a draft that nobody else has open ready for use, after {@code first} has run on it. */
    static void prepare(Path draft, Database.Update first) throws SQLException {
        try (Connection connection = connect(draft, new SQLiteConfig())) {
            LaneOwner.require(connection, draft);
            // So that deleting rows gives their space back.
            run(connection, "PRAGMA auto_vacuum = FULL");
            run(connection, "PRAGMA synchronous = OFF");
            first.apply(connection);
            run(connection, "PRAGMA journal_mode = WAL");
            // Closing would do this too, but would not say if it failed.
            run(connection, "PRAGMA wal_checkpoint(TRUNCATE)");
        }
    }

    /**
     * Copies a sealed database and its log without SQLite, which would need locks. They are copied until neither has
     * changed meanwhile. The copy is then what a crash would have left, and SQLite recovers it as such.
     */
    static void copy(Path database, Path draft) throws IOException {
        copy(database, draft, () -> {});
    }

    /** @param beforeRepeat runs each time that the files have changed meanwhile */
    static void copy(Path database, Path draft, Runnable beforeRepeat) throws IOException {
        while (true) {
            copyOnce(database, draft);
            if (DiskFiles.exists(logOf(database))) {
                copyOnce(logOf(database), logOf(draft));
            }
            if (!differ(database, draft) && !differ(logOf(database), logOf(draft))) {
                return;
            }
            beforeRepeat.run();
        }
    }

    /** When the database was last written. An empty log says nothing, since a reader creates one. */
    static long modifiedAtMs(Path database) {
        return Stream.of(attributesOf(database), attributesOf(logOf(database)).filter(log -> log.size() > 0))
                .flatMap(Optional::stream)
                .mapToLong(file -> file.lastModifiedTime().toMillis())
                .max()
                .orElse(0);
    }

    /** The room that a copy needs. Its database takes over its log, while that is still there. */
    static long bytesToCopy(Path database) {
        return Disk.size(database) + 2 * Disk.size(logOf(database)) + Reserve.BYTES;
    }

    static boolean foundDiskFull(Exception failure) {
        return failure instanceof SQLiteException sql
                && (sql.getErrorCode() == SQLiteErrorCode.SQLITE_FULL.code
                        || sql.getResultCode() == SQLiteErrorCode.SQLITE_IOERR_SHMSIZE);
    }

    /** Whether it failed only because another process would not let go of a lock. */
    static boolean wasBlocked(Exception failure) {
        return failure instanceof SQLException sql
                && (sql.getErrorCode() == SQLiteErrorCode.SQLITE_BUSY.code
                        || sql.getErrorCode() == SQLiteErrorCode.SQLITE_PROTOCOL.code);
    }

    /**
     * Whether a name now leads to another file than the one that is open, or to none. SQLite would go on in the files that it has
     * open, which nobody else sees. A copy that is put in place may differ in the write-ahead log alone.
     */
    boolean wasReplaced() {
        return !fileKeys.equals(fileKeysOf(path));
    }

    <T> T read(Database.Query<T> query) throws SQLException {
        try {
            return inTransaction(reader, "BEGIN", query);
        } catch (SQLException e) {
            if (e.getErrorCode() == SQLiteErrorCode.SQLITE_TOOBIG.code) {
                throw RowLength.tooLongToFetch();
            }
            throw e;
        }
    }

    void write(Database.Update update) throws SQLException {
        SQLiteConnection connection = writer();
        connection.setBusyTimeout(PATIENCE_MS + (int) (Disk.size(path) / BYTES_PER_FURTHER_MS));
        boolean tight = Reserve.isNeeded(path);
        run(connection, "PRAGMA cache_size = -" + (tight ? TIGHT_WRITER_CACHE_KIB : WRITER_CACHE_KIB));
        long growth;
        try {
            growth = inTransaction(connection, "BEGIN IMMEDIATE", locked -> {
                long before = bytesOf(locked);
                update.apply(locked);
                long after = bytesOf(locked);
                if (after > before) {
                    requireRoomToGrow(after - Disk.size(path));
                }
                return after - Disk.size(path);
            });
        } catch (SQLException | NoRoomException e) {
            if (e instanceof NoRoomException || foundDiskFull(e)) {
                // What the transaction wrote to the log would keep the disk full.
                tryCheckpoint();
            }
            throw e;
        }
        if (tight && growth > MAX_PENDING_GROWTH) {
            tryCheckpoint();
        }
        run(connection, "PRAGMA shrink_memory");
    }

    /** A log that the database has no room to take over can never be emptied, and then no deletion frees anything. */
    private void requireRoomToGrow(long growth) {
        if (Disk.freeBytes(path) < growth + (TIGHT_WRITER_CACHE_KIB << 10)) {
            throw new NoRoomException(
                    "expected room for %s to grow by %d bytes; found its disk too full".formatted(path, growth));
        }
    }

    private void tryCheckpoint() {
        try {
            checkpoint();
        } catch (SQLException e) {
            // It changes no row, and the collector's next one reports the failure.
        }
    }

    private static long bytesOf(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet size = statement.executeQuery(
                        "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size")) {
            return size.getLong(1);
        }
    }

    /** Empties the write-ahead log, unless someone is using it. Only then do the files shrink. */
    void checkpoint() throws SQLException {
        if (Disk.size(logOf(path)) > 0) {
            SQLiteConnection connection = writer();
            connection.setBusyTimeout(CHECKPOINT_PATIENCE_MS);
            run(connection, "PRAGMA wal_checkpoint(TRUNCATE)");
        }
    }

    /**
     * The last connection to close would lock everyone out, readers too, while it tidied up. One that can only read does
     * not, so that one is closed last.
     */
    @Override
    public void close() throws SQLException {
        try (reader) {
            if (writer != null) {
                writer.close();
            }
        }
    }

    private SQLiteConnection writer() throws SQLException {
        if (writer == null) {
            SQLiteConfig config = new SQLiteConfig();
            config.setSynchronous(SQLiteConfig.SynchronousMode.FULL);
            SQLiteConnection connection = connect(path, config);
            try {
                LaneOwner.require(connection, path);
            } catch (SQLException | RuntimeException e) {
                connection.close();
                throw e;
            }
            writer = connection;
        }
        return writer;
    }

    private static List<Optional<Object>> fileKeysOf(Path database) {
        return Stream.of(database, logOf(database), Path.of(database + "-shm"))
                .map(file -> attributesOf(file).map(BasicFileAttributes::fileKey))
                .toList();
    }

    private static Optional<BasicFileAttributes> attributesOf(Path file) {
        try {
            return DiskFiles.attributes(file);
        } catch (IOException e) {
            throw new StoreException("could not look at " + file, e);
        }
    }

    private static Path logOf(Path database) {
        return Path.of(database + "-wal");
    }

    private static void copyOnce(Path original, Path copy) throws IOException {
        try (InputStream from = DiskFiles.newInputStream(original);
                OutputStream to = DiskFiles.newOutputStream(
                        copy, StandardOpenOption.CREATE, StandardOpenOption.TRUNCATE_EXISTING)) {
            from.transferTo(to);
        }
    }

    private static boolean differ(Path original, Path copy) throws IOException {
        if (!DiskFiles.exists(copy)) {
            return DiskFiles.exists(original);
        }
        try (InputStream one = DiskFiles.newInputStream(original);
                InputStream other = DiskFiles.newInputStream(copy)) {
            while (true) {
                byte[] block = one.readNBytes(BLOCK_BYTES);
                if (!Arrays.equals(block, other.readNBytes(BLOCK_BYTES))) {
                    return true;
                }
                if (block.length == 0) {
                    return false;
                }
            }
        }
    }

    private static SQLiteConnection connect(Path path, SQLiteConfig config) throws SQLException {
        // Looking at the files refuses a link that is there already. LaneOwner guards against one that comes later.
        List<Optional<Object>> unused = fileKeysOf(path);
        config.resetOpenMode(SQLiteOpenMode.CREATE);
        config.setBusyTimeout(PATIENCE_MS);
        config.setGetGeneratedKeys(false);
        if (!Disk.isWalked(path)) {
            return JDBC.createConnection("jdbc:sqlite:" + path.toUri(), config.toProperties());
        }
        // A link in the file's own place would give it another name, and only its name keeps it from another source's
        // files.
        Properties properties = config.toProperties();
        properties.setProperty(
                SQLiteConfig.Pragma.OPEN_MODE.pragmaName, Integer.toString(config.getOpenModeFlags() | OPEN_NOFOLLOW));
        return JDBC.createConnection("jdbc:sqlite:" + inRealDirectory(path).toUri(), properties);
    }

    /** SQLite refuses all links or none, and those above the tenants' directories are the operator's. */
    private static Path inRealDirectory(Path file) throws SQLException {
        try {
            return requireNonNull(file.getParent()).toRealPath().resolve(file.getFileName());
        } catch (IOException e) {
            throw new SQLException("could not find the directory of " + file, e);
        }
    }

    private static <T> T inTransaction(Connection connection, String begin, Database.Query<T> work)
            throws SQLException {
        run(connection, begin);
        try {
            T result = work.apply(connection);
            run(connection, "COMMIT");
            return result;
        } catch (SQLException | RuntimeException e) {
            try {
                run(connection, "ROLLBACK");
            } catch (SQLException rolledBackAlready) {
                e.addSuppressed(rolledBackAlready);
            }
            throw e;
        }
    }

    private static void run(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
