package io.fedcat.server.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.catalog.CatalogSnapshot;
import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.server.runtime.Halt;
import io.fedcat.server.state.Applied;
import io.fedcat.server.state.Checkpoint;
import io.fedcat.server.state.Entries;
import io.fedcat.server.state.ReplicatedCatalog;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One copy of the catalog and the entries after it, on their way into a replica's machine. Entries queue up behind the
 * copy while it loads, so the voter need not keep them. The peer loop adds to it, and the apply thread does the work.
 */
final class Mirror {
    private static final Logger LOG = LoggerFactory.getLogger(Mirror.class);
    private static final long MAX_QUEUED_BYTES = Runtime.getRuntime().maxMemory() / 4;

    /** It has caught up once the newest entries are applied this soon after they arrive. */
    private static final long PROMPT_NANOS = MILLISECONDS.toNanos(100);

    private final Executor applyThread;
    private final ReplicatedCatalog machine;
    private final AtomicLong queuedBytes = new AtomicLong();

    private long received;
    private volatile boolean caughtUp;
    private volatile boolean abandoned;

    /** @param copied the last entry that the copy includes */
    Mirror(Executor applyThread, ReplicatedCatalog machine, Checkpoint copied, InputStream copy) {
        this.applyThread = applyThread;
        this.machine = machine;
        this.received = copied.index();
        applyThread.execute(() -> {
            try {
                machine.restore(new Applied(copied.index(), copied.hash(), CatalogSnapshot.read(copy)));
            } catch (IOException | UncheckedIOException | BrokenInvariant e) {
                abandon("its copy did not arrive whole: " + e.getMessage());
            }
        });
    }

    long received() {
        return received;
    }

    boolean hasCaughtUp() {
        return caughtUp && !abandoned;
    }

    boolean isFull() {
        return queuedBytes.get() > MAX_QUEUED_BYTES;
    }

    boolean isAbandoned() {
        return abandoned;
    }

    void abandon(String why) {
        LOG.warn("This replica starts again from a new copy of the catalog, because {}", why);
        abandoned = true;
    }

    /**
     * @param run it must begin at or before {@link #received}
     * @param newest whether its voter had nothing more
     */
    void add(RecentEntries.Run run, boolean newest) {
        long after = received;
        if (run.through() <= after && caughtUp) {
            return;
        }
        received = Math.max(after, run.through());
        long arrivedNanos = System.nanoTime();
        queuedBytes.addAndGet(run.entries().limit());
        applyThread.execute(() -> {
            if (!abandoned) {
                run.forEach(after, this::apply);
                queuedBytes.addAndGet(-run.entries().limit());
                if (newest && System.nanoTime() - arrivedNanos < PROMPT_NANOS) {
                    caughtUp = true;
                }
            }
        });
    }

    private void apply(long index, ByteBuffer entry) {
        try {
            machine.apply(0, index, entry, Entries.decode(entry));
        } catch (RuntimeException e) {
            throw Halt.because(
                    "entry " + index + " of the log cannot be applied",
                    () ->
                            "Start this read replica again, with the voters' release. It will copy the catalog from a voter.",
                    e);
        }
    }
}
