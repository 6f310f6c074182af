package io.fedcat.server.recovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.fedcat.server.election.Candidacy;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time that a voter gets to apply its log before it listens for clients. It could serve them nothing yet, and on a
 * small node even turning a crowd away takes most of the core. A closed port costs nothing, and sends them on at once.
 *
 * <p>Only speed rests on this. See {@code journal/restarting.md}.
 */
public final class HeadStart {
    private static final Logger LOG = LoggerFactory.getLogger(HeadStart.class);
    static final long LOOK_MS = 20;

    /** A voter that gets nowhere may need an operator, who must be able to ask it why. */
    static final long MOST_STILL_MS = SECONDS.toMillis(3);

    /** A supervisor must not take it for dead. */
    static final long MOST_MS = SECONDS.toMillis(30);

    /**
     * How far a voter has come, in entries of the log.
     *
     * @param needed the last that it knows of, on any disk
     * @param installing whether it is being sent a snapshot, which moves none of the others until it is whole
     */
    public record Progress(long needed, long stored, long applied, boolean installing) {
        boolean isFarBehind() {
            return needed - applied > Candidacy.LONG_REPLAY;
        }

        boolean hasMovedSince(Progress before) {
            return installing || stored != before.stored || applied != before.applied;
        }
    }

    private final ScheduledExecutorService loop;
    private final Supplier<Progress> progress;
    private final CompletableFuture<Void> over = new CompletableFuture<>();
    private boolean begun;

    public HeadStart(ScheduledExecutorService loop, Supplier<Progress> progress) {
        this.loop = loop;
        this.progress = progress;
    }

    /** The first call begins it. Make that as late as can be, when the other voters have said how long the log is. */
    public synchronized CompletableFuture<Void> over() {
        if (!begun) {
            begun = true;
            Progress first = progress.get();
            if (first.isFarBehind()) {
                LOG.info("Applying {} entries before it listens for clients", first.needed - first.applied);
            }
            look(first, 0, 0);
        }
        return over;
    }

    /** Time is counted in looks, so that a pause of this process is not taken for a standstill. */
    private void look(Progress before, long spentMs, long stillMs) {
        Progress now = progress.get();
        if (!now.isFarBehind() || spentMs >= MOST_MS || stillMs >= MOST_STILL_MS) {
            over.complete(null);
        } else {
            long nextStillMs = now.hasMovedSince(before) ? 0 : stillMs + LOOK_MS;
            loop.schedule(() -> look(now, spentMs + LOOK_MS, nextStillMs), LOOK_MS, MILLISECONDS);
        }
    }
}
