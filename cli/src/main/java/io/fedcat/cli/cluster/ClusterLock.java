package io.fedcat.cli.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;

/**
 * Makes the commands that start and stop a local cluster take turns. Two at once would each start what was not running, and
 * only one's processes would be recorded.
 */
final class ClusterLock {
    private ClusterLock() {}

    /** It is synchronized because a lock on a file keeps out other processes only. */
    static synchronized <T> T holding(Path dir, Supplier<T> work) {
        try {
            Path home = Files.isDirectory(dir) ? dir : Files.createDirectories(dir);
            try (FileChannel file = FileChannel.open(home.resolve("lock"), CREATE, WRITE)) {
                file.lock();
                return work.get();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
