package io.fedcat.stores.log;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.disk.DiskFiles;
import io.fedcat.data.error.FencedException;
import io.fedcat.data.error.StoreException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;

/**
 * The empty file that lets a named writer append. The writer looks for it after it has read a lane's tail, and an append
 * counts only if the tail is still the same. So once the file is gone and the lane has grown, the writer can add nothing. It
 * needs no sync, because a loss of power ends the writer too.
 */
record WriterFile(Path log, UUID writer) {
    void create() {
        try {
            Disk.createDirectories(directory());
            DiskFiles.createIfAbsent(path());
        } catch (IOException e) {
            throw new StoreException("could not open a writer of the log in " + log, e);
        }
    }

    void require() {
        if (!DiskFiles.exists(path())) {
            throw new FencedException("the writer %s of the log in %s has been fenced".formatted(writer, log));
        }
    }

    void delete() {
        try {
            DiskFiles.deleteIfExists(path());
        } catch (IOException e) {
            throw new StoreException("could not end a writer of the log in " + log, e);
        }
    }

    private Path path() {
        return directory().resolve(writer.toString());
    }

    private Path directory() {
        return log.resolve("writers");
    }
}
