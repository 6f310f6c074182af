package io.fedcat.server.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.catalog.CatalogView;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.table.TableName;
import io.fedcat.server.admission.QueueLimit;
import io.fedcat.server.read.FairReadQueue.Waiting;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Where one event loop's requests wait for the {@link ReadBarrier}. It is woken once a round, however many they are.
 *
 * <p>It is also where reads queue when there are too many. Principals take turns of equal time, between which the loop gets to
 * its sockets and writes. The pace is measured over slices of one or more turns. A cut that would wait too long at that pace is
 * refused as it arrives, by the rules of {@link QueueLimit}.
 */
public final class ReadQueue {
    /** The line of the reads that this node makes for itself, its peers and writes. It is not "", which all clients are without security. */
    public static final String NODE = "\0";

    /** A turn where there are several principals. Another's request waits for about two. Shorter ones slow a saturated node. */
    public static final long SHORT_TURN_NANOS = MILLISECONDS.toNanos(1);

    /** A turn where all clients are one principal, so that only writes have to pass. */
    public static final long LONG_TURN_NANOS = MILLISECONDS.toNanos(5);

    private static final long FORGET_LINES_MS = 60_000;
    private static final long SWEEP_MS = 50;
    private static final long SLICE_NANOS = MILLISECONDS.toNanos(5);
    /** It stays this long in a lasting overload too, because clients throttle themselves by their waits in the queue. */
    private static final long MAX_WAIT_NANOS = MILLISECONDS.toNanos(500);

    /** A slice counts for no longer, so that a pause of this process is not taken for overload. */
    private static final long LONGEST_SLICE_NANOS = MILLISECONDS.toNanos(50);

    private static final int SLICES_AVERAGED = 8;

    /** About as many places in memory as a processor can wait for at once. */
    private static final int PREFETCHED_TABLES = 32;

    private final ScheduledExecutorService loop;
    private final ReadBarrier barrier;
    private final long turnNanos;

    private final FairReadQueue waiting;
    private final LoopRest rest;
    private final AtomicBoolean needsWaking = new AtomicBoolean();
    private final QueueLimit limit = new QueueLimit(MAX_WAIT_NANOS, MAX_WAIT_NANOS, System.nanoTime());

    /** Whether the last turn ran out of time. Another is then scheduled. */
    private boolean behind;

    /** The last round whose reads have had a turn. */
    private long servedThrough;

    /** How many slices in a row have ended with reads unserved that had passed the barrier. */
    private long fullSlices;

    private long sliceBeganAtNanos;
    private int readsInSlice;

    /** What full slices have lately taken, with the loop's other work between them, and how many reads they served. */
    private double nanosPerSlice;

    private double readsPerSlice;

    private final List<TableName> upcoming = new ArrayList<>();

    @SuppressWarnings("UnusedVariable") // See CatalogView.prefetchCuts.
    private long prefetched;

    /** For reads that all belong to one principal. */
    public ReadQueue(ScheduledExecutorService loop, ReadBarrier barrier, long maxBytes) {
        this(loop, barrier, maxBytes, LONG_TURN_NANOS);
    }

    /** @param maxBytes the memory that the waiting reads may hold, by the sizes that they enter with */
    public ReadQueue(ScheduledExecutorService loop, ReadBarrier barrier, long maxBytes, long turnNanos) {
        this.turnNanos = turnNanos;
        this.waiting = new FairReadQueue(maxBytes);
        this.loop = loop;
        this.barrier = barrier;
        this.rest = new LoopRest(loop, RoundSpacing.CROWDED_NANOS, () -> !behind && barrier.passed() == servedThrough);
        barrier.onPass(() -> {
            if (needsWaking.getAndSet(false)) {
                loop.execute(this::admit);
                rest.end();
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
        boolean keepsUp = waiting.busyNanos(principal) <= SLICE_NANOS;
        return (long) (nanosPerSlice * (keepsUp ? Math.min(slices, waiting.lineCount()) : slices));
    }

    /** Calls {@code read} with a catalog that holds every commit saved before now; or, if that fails, {@code fail}. */
    public void enter(String principal, long bytes, Consumer<CatalogView> read, Consumer<Throwable> fail) {
        enter(principal, bytes, Read.of(read, fail));
    }

    public void enter(String principal, long bytes, Read read) {
        enter(principal, bytes, read, true);
        // The peer loop, whose reads are all the node's own, runs the rounds and must not wait for one.
        if (barrier.isCrowded() && !principal.equals(NODE)) {
            rest.beginSoon();
        }
    }

    /** Holds a write until a majority has answered a round that began after it arrived. */
    public void enterWrite(Read write) {
        enter(NODE, 0, write, false);
    }

    private void enter(String principal, long bytes, Read read, boolean forReader) {
        // Before the ticket, so that its round cannot pass unnoticed.
        if (!needsWaking.get()) {
            needsWaking.set(true);
        }
        if (!waiting.offer(principal, new Waiting(barrier.ticket(forReader), System.nanoTime(), bytes, read))) {
            read.fail(overloaded());
        }
    }

    private void admit() {
        if (!behind) {
            serveTurn();
        }
    }

    private void serveTurn() {
        needsWaking.set(true);
        long passed = barrier.passed();
        servedThrough = passed;
        rest.callOff();
        CatalogView fresh = barrier.fresh().view();
        long startNanos = System.nanoTime();
        if (!behind) {
            beginSlice(startNanos);
        }
        behind = false;
        // A line is served while it has reads that have passed the barrier. Time that it leaves goes to the next line.
        int linesLeft = waiting.lineCount();
        long spentNanos = 0;
        boolean lineHasWholeTurn = true;
        int prefetchedReads = 0;
        while (!behind && linesLeft > 0) {
            if (waiting.peek().ticket() > passed) {
                waiting.markCaughtUp();
                waiting.passTurn();
                linesLeft--;
                lineHasWholeTurn = spentNanos == 0;
                continue;
            }
            prefetchedReads = prefetchedReads > 1 ? prefetchedReads - 1 : prefetch(fresh, passed);
            boolean emptiedLine = stepOldestRead(fresh);
            spentNanos = System.nanoTime() - startNanos;
            behind = spentNanos > turnNanos;
            if (emptiedLine) {
                linesLeft--;
                lineHasWholeTurn = false;
            } else if (behind && lineHasWholeTurn) {
                waiting.chargeTurn(spentNanos);
                waiting.passTurn();
            }
        }
        if (behind) {
            endSliceIfFull(startNanos + spentNanos);
            // Unlike a task that is merely queued, this waits until the loop has read its sockets.
            loop.schedule(this::serveTurn, 0, MILLISECONDS);
        } else {
            fullSlices = 0;
            if (waiting.size() == 0) {
                needsWaking.set(false);
            }
        }
    }

    /** Among many tables, a look-up is mostly waiting for memory, and many can wait at once. Returns for how many reads. */
    private int prefetch(CatalogView fresh, long passed) {
        int reads = waiting.addNextTables(passed, PREFETCHED_TABLES, upcoming);
        if (upcoming.size() > 1) {
            prefetched += fresh.prefetchCuts(upcoming);
        }
        upcoming.clear();
        return reads;
    }

    /** Does a step for the line that has the turn, and returns whether that has emptied the line. */
    private boolean stepOldestRead(CatalogView fresh) {
        Read read = waiting.peek().read();
        RuntimeException failure = null;
        try {
            if (!read.step(fresh)) {
                waiting.markBegun();
                return false;
            }
        } catch (RuntimeException e) {
            failure = e;
        }
        boolean wasLast = waiting.turnHasOneRead();
        waiting.remove();
        readsInSlice++;
        if (failure != null) {
            read.fail(failure);
        }
        return wasLast;
    }

    private void beginSlice(long nowNanos) {
        sliceBeganAtNanos = nowNanos;
        readsInSlice = 0;
    }

    private void endSliceIfFull(long nowNanos) {
        long nanos = nowNanos - sliceBeganAtNanos;
        if (nanos > SLICE_NANOS) {
            fullSlices++;
            nanosPerSlice += (Math.min(LONGEST_SLICE_NANOS, nanos) - nanosPerSlice) / SLICES_AVERAGED;
            readsPerSlice += (readsInSlice - readsPerSlice) / SLICES_AVERAGED;
            beginSlice(nowNanos);
        }
    }

    private void sweep() {
        long now = System.nanoTime();
        // This goes once round all the lines, so the turn ends up where it was.
        int linesLeft = waiting.lineCount();
        while (linesLeft > 0) {
            if (waiting.hasBegun() || now - waiting.peek().sinceNanos() <= ReadBarrier.PATIENCE_NANOS) {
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
            waiting.remove().read().fail(why);
        }
    }

    private CatalogException overloaded() {
        return ErrorCode.OVERLOADED.exception("%d reads are waiting already", waiting.size());
    }
}
