package io.fedcat.server.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.catalog.Command;
import io.fedcat.catalog.budget.Capacity;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.access.Identity;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Submission;
import io.fedcat.model.table.CatalogId;
import io.fedcat.server.admission.HeapLimiter;
import io.fedcat.server.admission.MoverRateLimiter;
import io.fedcat.server.raft.RaftNode;
import io.fedcat.server.runtime.OldHeap;
import io.fedcat.server.state.AttributedRequest;
import io.fedcat.server.state.Entries;
import io.fedcat.server.state.Leadership;
import io.fedcat.server.state.ReplicatedCatalog;
import io.fedcat.server.state.Result;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/** The leader's way into the log. It stamps each command with the catalog clock, and ticks so that the clock moves. */
public final class Proposer {

    private static final long TICK_MS = 250;

    /** Every snapshot writes the unsealed history again, so a segment holds about the commits between two snapshots. */
    private static final long HISTORY_BYTES_PER_COMMIT = 80;

    private static final long MAX_SEGMENT_BYTES = 16 << 20;

    private static final int ALWAYS_FITS_BYTES = 512 << 10;

    private final long retentionMs;
    private final long segmentBytes;
    private final Supplier<Capacity> capacity;
    private final CatalogId candidateId = CatalogId.random();
    private final FormatLevel foundingLevel;
    private final RaftNode raft;
    private final ReplicatedCatalog machine;
    private final HeapLimiter heap = new HeapLimiter(OldHeap.OF_THIS_PROCESS);
    private final MoverRateLimiter movers = new MoverRateLimiter(System.nanoTime());
    private final Batcher batcher;

    /**
     * @param foundingLevel at which a new catalog begins
     * @param capacity what a majority of the voters can hold. It must not block
     * @param syncMs how long a majority takes to sync
     * @param gapNanos by the present time, how long to wait after an entry for the sake of a voter that is behind
     */
    public Proposer(
            NodeConfig config,
            RaftNode raft,
            FormatLevel foundingLevel,
            Supplier<Capacity> capacity,
            LongSupplier syncMs,
            LongUnaryOperator gapNanos) {
        this.retentionMs = config.retentionMs();
        this.segmentBytes = Math.min(MAX_SEGMENT_BYTES, HISTORY_BYTES_PER_COMMIT * config.snapshotEvery());
        this.capacity = capacity;
        this.raft = raft;
        this.foundingLevel = foundingLevel;
        this.machine = raft.machine();
        this.batcher = new Batcher(machine::leadership, raft::propose, heap::count, syncMs, gapNanos);
    }

    public void startTicking() {
        // A new leader confirms no read until it has applied an entry of its own.
        machine.onLeaderChange((old, leader) -> tick());
        ScheduledExecutorService timers =
                Executors.newScheduledThreadPool(2, new DefaultThreadFactory("fedcat-ticks", true));
        timers.scheduleWithFixedDelay(this::tick, 0, TICK_MS, MILLISECONDS);
        timers.scheduleWithFixedDelay(heap::check, 0, TICK_MS, MILLISECONDS);
    }

    /** Completes once the request is applied. */
    CompletableFuture<Result> submit(Identity sender, Submission submission) {
        if (!machine.isCorroborated()) {
            return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.exception(
                    "no majority has confirmed that the leader's catalog matches its own"));
        }
        // The first tick gives a new catalog its id, without which no table may be created.
        return machine.catalog().id().equals(CatalogId.NONE)
                ? tick().thenCompose(identified -> enqueue(sender, submission))
                : enqueue(sender, submission);
    }

    private CompletableFuture<Result> enqueue(Identity sender, Submission submission) {
        // A JWT's groups go into the log with each write, and may be far longer than the write.
        long groupBytes = sender.groups().stream().mapToLong(String::length).sum();
        long bytes = submission.bytes().length + groupBytes + HeapLimiter.growth(submission.request());
        try {
            // A voter of an earlier release would halt at a request that it cannot read.
            machine.catalog().level().require(submission.request().levelToEnter(), "this request");
            requireRoomInHeap(submission);
            heap.requireRoom(submission.request());
        } catch (CatalogException full) {
            return CompletableFuture.failedFuture(full);
        }
        AttributedRequest sent = new AttributedRequest(sender, submission);
        Leadership leadership = machine.leadership();
        long delayNanos = leadership == null
                ? 0
                : movers.delayNanos(submission.id(), submission.request(), leadership.readRate(), System.nanoTime());
        return delayNanos == 0
                ? batcher.submit(sent, bytes)
                : CompletableFuture.completedFuture(sent)
                        .thenComposeAsync(
                                due -> batcher.submit(due, bytes),
                                CompletableFuture.delayedExecutor(delayNanos, NANOSECONDS, Runnable::run));
    }

    /** The state machine cannot refuse this, since every voter must read a request before it can judge it. */
    private void requireRoomInHeap(Submission submission) {
        int bytes = submission.bytes().length;
        if (bytes > ALWAYS_FITS_BYTES && bytes > capacity.get().requestBytes()) {
            throw ErrorCode.TOO_LARGE.exception(
                    "expected a request of at most %d KiB, for which the voters' heaps have room; found %d KiB. Send less at once,"
                            + " or give the voters larger heaps",
                    capacity.get().requestBytes() >> 10, bytes >> 10);
        }
    }

    CompletableFuture<Result> tick() {
        return tick(Entries::tick);
    }

    /** Every voter must support the level, since one that does not halts at this entry. */
    CompletableFuture<Result> raiseLevel(FormatLevel level) {
        return tick(tick -> Entries.tick(tick.raisingTo(level.max(tick.level()))));
    }

    /** Once this is applied, no leader accepts a change of the voters that was asked for before it. */
    CompletableFuture<Result> confirmVoters() {
        return tick(Entries::tickConfirmingVoters);
    }

    private CompletableFuture<Result> tick(Function<Command.Tick, byte[]> encode) {
        Leadership leadership = machine.leadership();
        if (leadership == null) {
            return CompletableFuture.failedFuture(Leadership.lost());
        }
        // The version first: the tick says that the versions before it were superseded by the time of its stamp.
        // A version from a catalog that has diverged would halt the healthy followers, which lack it.
        long version =
                leadership.isEstablished() ? leadership.revealed().catalog().version() : 0;
        Capacity limits = capacity.get();
        long sealAtBytes = Math.min(segmentBytes, limits.unsealedHistoryBytes());
        Command.Tick tick =
                new Command.Tick(leadership.stampMs(), version, retentionMs, sealAtBytes, candidateId, limits);
        boolean isNew = machine.catalog().id().equals(CatalogId.NONE);
        return raft.propose(leadership, encode.apply(isNew ? tick.raisingTo(foundingLevel) : tick))
                .thenApply(results -> results.get(0));
    }
}
