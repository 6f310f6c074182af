package io.fedcat.server.admission;

import io.fedcat.model.Limits;
import io.fedcat.model.change.AddFields;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Request;
import io.fedcat.server.runtime.OldHeap;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns commits away while the leader's heap is nearly full. The state machine's budgets bound the catalog itself, but not the
 * history that waits for a slow disk to take it.
 */
public final class HeapLimiter {
    private static final Logger LOG = LoggerFactory.getLogger(HeapLimiter.class);

    /** What is in use counts garbage too, so a lower limit would stall commits whenever the garbage collector is behind. */
    private static final double MAX_IN_USE = 0.9;

    private static final long LEAST_REST_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** G1 only marks when it is asked to collect. It frees the garbage in the pauses that follow, and a new marking cancels those. */
    private static final int REST_IN_MARKINGS = 4;

    /** Generous guesses at what a definition takes, for which the size of its request is no guide. */
    private static final int BYTES_PER_LANE = 24;

    private static final int BYTES_PER_CLAIMED_RUN = 200;
    private static final int BYTES_PER_FIELD = 100;
    private static final int BYTES_PER_ALTER = 4 << 20;

    private final OldHeap heap;
    private final Runnable collect;
    private final LongSupplier nanos;
    private final long maxBytes;

    /** What has been let in since the last collection. It is still among the new objects, which are mostly garbage. */
    private final AtomicLong unmeasuredBytes = new AtomicLong();

    private volatile long freeBytes;
    private long collections;
    private long leastSinceCollection;
    private long unmeasuredAtLastCheck;
    private long collectAtNanos;

    public HeapLimiter(OldHeap heap) {
        this(heap, System::gc, System::nanoTime);
    }

    HeapLimiter(OldHeap heap, Runnable collect, LongSupplier nanos) {
        this.heap = heap;
        this.collect = collect;
        this.nanos = nanos;
        collectAtNanos = nanos.getAsLong();
        maxBytes = (long) (MAX_IN_USE * heap.mostBytes());

        freeBytes = maxBytes;
    }

    /** About how much the state can grow by a request, beyond the request's own bytes. */
    public static long growth(Request<?> request) {
        if (request instanceof AcquireClaim claim) {
            return BYTES_PER_CLAIMED_RUN * (1L + claim.lanes().runs().size());
        }
        long bytes = 0;
        for (Change change : request instanceof Commit commit ? commit.changes() : List.<Change>of()) {
            if (change instanceof CreateTable create) {
                for (SourceSpec source : create.sources()) {
                    bytes += (long) BYTES_PER_LANE * source.lanes()
                            + (long) BYTES_PER_FIELD * create.columns().size();
                }
            } else if (change instanceof Alter || change instanceof AddFields || change instanceof AttachSource) {
                bytes += BYTES_PER_ALTER;
            }
        }
        return Math.min(bytes, Limits.DEFINED_BYTES_PER_COMMIT);
    }

    /** Refuses a request that would add to a full heap. */
    public void requireRoom(Request<?> request) {
        if (takesRoom(request) && unmeasuredBytes.get() >= freeBytes) {
            throw ErrorCode.OVERLOADED.exception(
                    "the leader is short of memory. Give the nodes larger heaps, or drop tables.");
        }
    }

    /** Counts a request that is on its way into the log. One that was turned away takes no room, however often it is sent. */
    public void count(Request<?> request, long bytes) {
        if (takesRoom(request)) {
            unmeasuredBytes.addAndGet(bytes);
        }
    }

    /** Renewals, releases, pins and dropping tables always pass: they keep work alive, or make room. */
    private static boolean takesRoom(Request<?> request) {
        return request instanceof AcquireClaim
                || (request instanceof Commit commit
                        && !commit.changes().stream().allMatch(DropTable.class::isInstance));
    }

    /** Called several times a second, by one thread. */
    public void check() {
        long collectionsNow = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> !collector.getName().endsWith("Pauses"))
                .mapToLong(GarbageCollectorMXBean::getCollectionCount)
                .sum();
        long unmeasured = unmeasuredBytes.get();
        long measured = heap.usedBytes();
        freeBytes = maxBytes - measured;
        // What was let in before the last check is measured if a collection has run since.
        if (collectionsNow != collections) {
            unmeasured = unmeasuredBytes.addAndGet(-unmeasuredAtLastCheck);
        }
        collections = collectionsNow;
        unmeasuredAtLastCheck = unmeasured;
        long inUse = measured + unmeasured;
        // Much of it may be garbage, which a node that takes no commits would have no reason to collect.
        // The collection starts halfway to the limit, so that garbage alone does not get there while it runs.
        leastSinceCollection = Math.min(leastSinceCollection, inUse);
        if (inUse >= (leastSinceCollection + maxBytes) / 2 && nanos.getAsLong() - collectAtNanos >= 0) {
            if (inUse > 0.9 * maxBytes) {
                LOG.warn(
                        "{} MiB of the heap are in use. At {} MiB a leader turns commits and claims away.",
                        inUse >> 20,
                        maxBytes >> 20);
            }
            leastSinceCollection = Math.min(inUse, maxBytes);
            long beganNanos = nanos.getAsLong();
            collect.run();
            long endedNanos = nanos.getAsLong();
            collectAtNanos = endedNanos + Math.max(LEAST_REST_NANOS, REST_IN_MARKINGS * (endedNanos - beganNanos));
        }
    }
}
