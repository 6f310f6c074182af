package io.fedcat.server.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Syncs one byte whenever the log has been idle for a while, so that {@link DiskHealth} is never out of date. That is how
 * a node notices a stall while it installs a snapshot or has no leader, and a recovery after it has withdrawn.
 */
public final class DiskProbe {
    private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);

    /** The leader's ticks come more often than this, so a voter in a working cluster is seldom probed. */
    private static final long IDLE_MS = 300;

    private static final long CHECK_EVERY_MS = 100;

    private final FileChannel file;
    private final DiskHealth health;

    private DiskProbe(FileChannel file, DiskHealth health) {
        this.file = file;
        this.health = health;
    }

    public static void start(Path dataDirectory, DiskHealth health) throws IOException {
        // On Unix the file loses its name at once, so it is in no copy of the directory.
        FileChannel file = FileChannel.open(dataDirectory.resolve("probe"), CREATE, WRITE, DELETE_ON_CLOSE);
        Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("fedcat-disk-probe", true))
                .scheduleWithFixedDelay(new DiskProbe(file, health)::probeIfIdle, 0, CHECK_EVERY_MS, MILLISECONDS);
    }

    private void probeIfIdle() {
        if (health.idleMs() < IDLE_MS) {
            return;
        }
        try {
            health.timed(() -> {
                file.write(ByteBuffer.allocate(1), 0);
                file.force(false);
            });
        } catch (IOException e) {
            // The probe measures only time. A disk that fails stops the node at the next write that matters.
            LOG.debug("The disk's probe failed", e);
        }
    }
}
