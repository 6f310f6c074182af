package io.fedcat.server.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.catalog.CatalogView;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.server.admission.QueueLimit;
import io.fedcat.server.read.FairReadQueue.Waiting;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Where one event loop's requests wait for the {@link ReadBarrier}. It is woken once a round, however many they are.
 *
 * <p>It is also where reads queue when there are too many. They are served in slices, between which the loop gets to its
 * writes, and principals take turns. A cut that would wait too long is refused as it arrives, by the rules of {@link QueueLimit}.
 */
public final class ReadQueue {
    /** The line of the reads that this node makes for itself or its peers. No principal has this name. */
    public static final String NODE = "";

    private static final long FORGET_LINES_MS = 60_000;
    private static final long SWEEP_MS = 50;
    private static final long SLICE_NANOS = MILLISECONDS.toNanos(5);
    private static final long MAX_WAIT_IN_BURST_NANOS = MILLISECONDS.toNanos(500);
    private static final long MAX_WAIT_WHEN_LASTING_NANOS = MILLISECONDS.toNanos(150);

    /** A slice counts for no longer, so that a pause of this process is not taken for overload. */
    private static final long LONGEST_SLICE_NANOS = MILLISECONDS.toNanos(50);

    private static final int SLICES_AVERAGED = 8;

    private final ScheduledExecutorService loop;
    private final ReadBarrier barrier;

    private final FairReadQueue waiting;
    private final AtomicBoolean needsWaking = new AtomicBoolean();
    private final QueueLimit limit =
            new QueueLimit(MAX_WAIT_IN_BURST_NANOS, MAX_WAIT_WHEN_LASTING_NANOS, System.nanoTime());

    /** How many slices in a row have ended with reads unserved that had passed the barrier. Another is then due. */
    private long fullSlices;

    private long sliceEndedAtNanos;

    /** What full slices have lately taken, with the loop's other work between them, and how many reads they served. */
    private double nanosPerSlice;

    private double readsPerSlice;

    /** @param maxBytes the memory that the waiting reads may hold, by the sizes that they enter with */
    public ReadQueue(ScheduledExecutorService loop, ReadBarrier barrier, long maxBytes) {
        this.waiting = new FairReadQueue(maxBytes);
        this.loop = loop;
        this.barrier = barrier;
        barrier.onPass(() -> {
            if (needsWaking.getAndSet(false)) {
                loop.execute(this::admit);
            }
        });
        loop.scheduleWithFixedDelay(this::sweep, SWEEP_MS, SWEEP_MS, MILLISECONDS);
        loop.scheduleWithFixedDelay(waiting::forgetEmptyLines, FORGET_LINES_MS, FORGET_LINES_MS, MILLISECONDS);
    }

    /**
     * Cuts ask this before they enter. Other reads are few, and writers need the clock. Time spent waiting for a majority,
     * as in an election, does not count.
     *
     * @throws CatalogException {@code overloaded}, with a hint
     */
    public void requireRoom(String principal) {
        // A single full slice may have been a pause, and says nothing of the pace.
        if (fullSlices >= SLICES_AVERAGED && !limit.admits(expectedWaitNanos(principal), System.nanoTime())) {
            throw new CatalogException(new Problem(
                    ErrorCode.OVERLOADED, "this node is asked for more cuts than it can serve", limit.retryAfterMs()));
        }
    }

    /** A principal whose line keeps up waits for at most one slice of each line, however long the other lines are. */
    private long expectedWaitNanos(String principal) {
        double slices = waiting.size() / readsPerSlice;
        return (long) (nanosPerSlice * (waiting.isBehind(principal) ? slices : Math.min(slices, waiting.lineCount())));
    }

    /** Calls {@code read} with a catalog that holds every commit saved before now; or, if that fails, {@code fail}. */
    public void enter(String principal, long bytes, Consumer<CatalogView> read, Consumer<Throwable> fail) {
        // Before the ticket, so that its round cannot pass unnoticed.
        if (!needsWaking.get()) {
            needsWaking.set(true);
        }
        if (!waiting.offer(principal, new Waiting(barrier.ticket(), System.nanoTime(), bytes, read, fail))) {
            fail.accept(overloaded());
        }
    }

    private void admit() {
        if (fullSlices == 0) {
            serveSlice();
        }
    }

    private void serveSlice() {
        needsWaking.set(true);
        long passed = barrier.passed();
        CatalogView fresh = barrier.fresh().view();
        long startNanos = System.nanoTime();
        long sinceNanos = fullSlices > 0 ? sliceEndedAtNanos : startNanos;
        int served = 0;
        boolean behind = false;
        // Each line gets at most one turn in a slice. A turn lasts while the line has reads that have passed the
        // barrier.
        int turnsLeft = waiting.lineCount();
        boolean turnHasWholeSlice = true;
        while (!behind && turnsLeft > 0) {
            if (waiting.peek().ticket() > passed) {
                waiting.markTurnBehind(false);
                waiting.passTurn();
                turnsLeft--;
                turnHasWholeSlice = served == 0;
                continue;
            }
            boolean endsTurn = waiting.turnHasOneRead();
            serve(waiting.remove(), fresh);
            served++;
            behind = System.nanoTime() - startNanos > SLICE_NANOS;
            if (endsTurn) {
                turnsLeft--;
                turnHasWholeSlice = false;
            } else if (behind && turnHasWholeSlice) {
                waiting.markTurnBehind(true);
                waiting.passTurn();
            }
        }
        fullSlices = behind ? fullSlices + 1 : 0;
        if (behind) {
            noteFullSlice(sinceNanos, served);
            // Unlike a task that is merely queued, this waits until the loop has read its sockets.
            loop.schedule(this::serveSlice, 0, MILLISECONDS);
        } else if (waiting.size() == 0) {
            needsWaking.set(false);
        }
    }

    private static void serve(Waiting request, CatalogView fresh) {
        try {
            request.read().accept(fresh);
        } catch (RuntimeException e) {
            request.fail().accept(e);
        }
    }

    private void noteFullSlice(long sinceNanos, int served) {
        sliceEndedAtNanos = System.nanoTime();
        nanosPerSlice +=
                (Math.min(LONGEST_SLICE_NANOS, sliceEndedAtNanos - sinceNanos) - nanosPerSlice) / SLICES_AVERAGED;
        readsPerSlice += (served - readsPerSlice) / SLICES_AVERAGED;
    }

    private void sweep() {
        long now = System.nanoTime();
        // This goes once round all the lines, so the turn ends up where it was.
        int linesLeft = waiting.lineCount();
        while (linesLeft > 0) {
            if (now - waiting.peek().sinceNanos() <= ReadBarrier.PATIENCE_NANOS) {
                waiting.passTurn();
                linesLeft--;
                continue;
            }
            linesLeft -= waiting.turnHasOneRead() ? 1 : 0;
            // As in requireRoom, one full slice may have been a pause. Clients that hear of overload would back off for
            // nothing.
            CatalogException why = fullSlices >= SLICES_AVERAGED
                    ? overloaded()
                    : ErrorCode.UNAVAILABLE.exception(
                            "this node cannot reach a majority of the voters, or has fallen behind them");
            waiting.remove().fail().accept(why);
        }
    }

    private CatalogException overloaded() {
        return ErrorCode.OVERLOADED.exception("%d reads are waiting already", waiting.size());
    }
}
