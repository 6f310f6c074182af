package io.fedcat.engines.flight.server;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.disk.TemporaryDirectories;
import io.fedcat.engines.duckdb.CopySharing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The private directory in which the server's runners share their copies of remote files. */
final class CopiesDirectory implements AutoCloseable {
    private final int runners;
    private CopySharing.@Nullable Room room;

    CopiesDirectory(int runners) {
        this.runners = runners;
    }

    /** It makes another if a cleaner of the temporary directory has removed the last. */
    synchronized CopySharing.Room room() throws IOException {
        if (room == null || !Files.isDirectory(Path.of(room.directory()))) {
            room = CopySharing.Room.in(TemporaryDirectories.create("copies").toAbsolutePath(), runners);
        }
        return room;
    }

    @Override
    public synchronized void close() {
        try {
            if (room != null) {
                Disk.deleteTree(Path.of(room.directory()));
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(CopiesDirectory.class).warn("Could not delete the copies of remote files", e);
        }
    }
}
