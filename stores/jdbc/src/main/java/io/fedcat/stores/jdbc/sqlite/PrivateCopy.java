package io.fedcat.stores.jdbc.sqlite;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.disk.DiskFiles;
import io.fedcat.stores.jdbc.sql.Database;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * A copy of a database with a plain name, for a process that must not let SQLite open that name; see {@link Generations}. A writer
 * replaces such a database with a named one. A reader may not, since it may be checking the stores of a catalog that still runs.
 */
final class PrivateCopy implements AutoCloseable {
    /** Every commit changes this header of SQLite's shared memory, also one that a file's size and time do not show. */
    private static final int INDEX_HEADER_BYTES = 48;

    private final Path original;
    private final List<String> state;
    private final SqliteFile file;

    private PrivateCopy(Path original, List<String> state, SqliteFile file) {
        this.original = original;
        this.state = state;
        this.file = file;
    }

    /**
     * @param owner see {@link LaneOwner}
     * @param whenBusy runs each time that a write spoils the copy
     */
    static PrivateCopy of(Path original, String owner, Runnable whenBusy) throws IOException, SQLException {
        Path home = Files.createTempDirectory("fedcat-lane");
        try {
            Path copy =
                    Files.createDirectories(home.resolve(owner).resolve("lane")).resolve("copy.db");
            List<String> state = stateOf(original);
            SqliteFile.copy(original, copy, whenBusy);
            return new PrivateCopy(original, state, SqliteFile.open(copy));
        } finally {
            // The files stay for as long as they are open, so a process that is killed leaves nothing behind.
            Disk.deleteTree(home);
        }
    }

    boolean isCurrentOf(Path database) throws IOException {
        return original.equals(database) && state.equals(stateOf(original));
    }

    <T> T read(Database.Query<T> query) throws SQLException {
        return file.read(query);
    }

    @Override
    public void close() throws SQLException {
        file.close();
    }

    private static List<String> stateOf(Path database) throws IOException {
        List<String> state = new ArrayList<>();
        for (Path path : List.of(database, Path.of(database + "-wal"))) {
            state.add(DiskFiles.attributes(path)
                    .map(found -> found.fileKey() + " " + found.size() + " " + found.lastModifiedTime())
                    .orElse(""));
        }
        try (InputStream index = DiskFiles.newInputStream(Path.of(database + "-shm"))) {
            state.add(HexFormat.of().formatHex(index.readNBytes(INDEX_HEADER_BYTES)));
        } catch (NoSuchFileException nobodyHasItOpen) {
            state.add("");
        }
        return state;
    }
}
