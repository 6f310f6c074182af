package io.fedcat.server.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.catalog.Command;
import io.fedcat.catalog.Step;
import io.fedcat.model.access.Identity;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Submission;
import io.fedcat.model.retention.Pin;
import io.fedcat.server.raft.Replica;
import io.fedcat.server.state.Entries;
import io.fedcat.server.state.Leadership;
import io.fedcat.server.state.Machine;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader's way into the log. It stamps each command with the catalog clock, and ticks so that the clock moves. */
public final class Proposer {
    private static final Logger LOG = LoggerFactory.getLogger(Proposer.class);

    private static final long TICK_MS = 250;

    /** What may be in the log and not yet applied. Beyond it, a longer queue would only add to everyone's wait. */
    private static final int MOST_BYTES_UNDER_WAY = 32 << 20;

    /** A small request takes more memory than its bytes say. */
    private static final int BYTES_PER_REQUEST = 2048;

    private final long retentionMs;
    private final Replica replica;
    private final Machine machine;
    private final Headroom headroom = new Headroom();
    private final Semaphore room = new Semaphore(MOST_BYTES_UNDER_WAY);

    public Proposer(NodeConfig config, Replica replica) {
        this.retentionMs = config.retentionMs();
        this.replica = replica;
        this.machine = replica.machine();
    }

    public void startTicking() {
        // A new leader confirms no read until it has applied an entry of its own.
        machine.onLeaderChange((old, leader) -> tick());
        ScheduledExecutorService timers =
                Executors.newScheduledThreadPool(2, new DefaultThreadFactory("fedcat-ticks", true));
        timers.scheduleWithFixedDelay(this::tick, 0, TICK_MS, MILLISECONDS);
        timers.scheduleWithFixedDelay(headroom::check, 0, TICK_MS, MILLISECONDS);
        timers.scheduleWithFixedDelay(this::endCostlyPins, 0, TICK_MS, MILLISECONDS);
    }

    /** Completes on the apply thread. */
    CompletableFuture<Step> submit(Identity sender, Submission submission) {
        Leadership leadership = machine.leadership();
        if (leadership == null) {
            return notLeading();
        }
        long bytes = submission.bytes().length + Headroom.growth(submission.request());
        int size = (int) Math.min(bytes + BYTES_PER_REQUEST, MOST_BYTES_UNDER_WAY / 2);
        if (!room.tryAcquire(size)) {
            return CompletableFuture.failedFuture(
                    ErrorCode.OVERLOADED.exception("the leader has too many requests under way"));
        }
        try {
            headroom.admit(submission.request(), bytes);
        } catch (CatalogException full) {
            room.release(size);
            return CompletableFuture.failedFuture(full);
        }
        long stampMs = leadership.stampMs();
        return replica.propose(
                        leadership,
                        Entries.command(stampMs, sender, submission),
                        Entries.submit(stampMs, sender, submission))
                .whenComplete((unused, failure) -> room.release(size));
    }

    CompletableFuture<Step> tick() {
        Leadership leadership = machine.leadership();
        if (leadership == null) {
            return notLeading();
        }
        // The version first: the tick says that the versions before it were superseded by the time of its stamp.
        long version = machine.catalog().version();
        Command.Tick tick = new Command.Tick(leadership.stampMs(), version, retentionMs);
        return replica.propose(leadership, tick, Entries.tick(tick));
    }

    /** A pin keeps all history since its version. One that was forgotten must not fill the heap and stop every commit. */
    private void endCostlyPins() {
        Leadership leadership = machine.leadership();
        List<Pin> costly = machine.catalog().pinsHoldingOver(headroom.mostPinnedBytes());
        if (leadership != null && !costly.isEmpty()) {
            costly.forEach(pin ->
                    LOG.warn("Ending {}, which holds over {} MiB of history", pin, headroom.mostPinnedBytes() >> 20));
            Command.EndPins end = new Command.EndPins(
                    leadership.stampMs(), costly.get(costly.size() - 1).version() + 1);
            var unused = replica.propose(leadership, end, Entries.endPins(end));
        }
    }

    private static CompletableFuture<Step> notLeading() {
        return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.exception("the leader has changed"));
    }
}
