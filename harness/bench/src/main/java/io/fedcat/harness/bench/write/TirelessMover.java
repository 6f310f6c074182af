package io.fedcat.harness.bench.write;

import io.fedcat.harness.bench.schedule.TablePlan;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.table.LaneVector;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The mover of commit mode. It hands off one position after another under a renewed claim, each as soon as the last is
 * saved. It has nothing to copy and knows the bounds from its own receipts, so that only the commits are measured.
 */
final class TirelessMover {
    /** More than any run can hand off. */
    private static final long BACKLOG = 1L << 32;

    private final Desk desk;
    private final Archive archive;
    private final KeptClaim claim;
    private final CommitTimer timer;
    private final int lane;
    private long start;

    private TirelessMover(Desk desk, Archive archive, int lane, long start) {
        this.desk = desk;
        this.archive = archive;
        this.timer = desk.timer("hand_off");
        this.lane = lane;
        this.start = start;
        long ttlMs = Math.max(1, Math.round(desk.plan.group().movers().claimTtlS() * 1000));
        this.claim = new KeptClaim(
                desk,
                identity -> new AcquireClaim(
                        desk.plan.name(),
                        TablePlan.LOG,
                        ClaimKind.MOVE,
                        LaneSet.of(lane),
                        "mover-" + lane + "-" + identity,
                        ttlMs,
                        true));
    }

    /** Publishes a backlog to the first {@code count} partitions, and sets a mover to work on each. */
    static void startAll(Desk desk, Archive archive, int count) {
        LaneVector start = desk.record.table().source(TablePlan.LOG).lanes().start();
        List<LaneRange> backlog = IntStream.range(0, count)
                .mapToObj(lane -> LaneRange.of(lane, start.get(lane), start.get(lane) + BACKLOG))
                .toList();
        KeptClaim.toWrite(desk, TablePlan.LOG)
                .withToken(token -> desk.commit(
                        desk.backgroundTimer("backlog"),
                        new Publish(desk.plan.name(), TablePlan.LOG, token, 0, backlog),
                        unused -> backlog.forEach(
                                range -> new TirelessMover(desk, archive, range.lane(), range.from()).move())));
    }

    private void move() {
        claim.withToken(token -> {
            long schemaId = desk.record.table().schema().id();
            HandOff handOff = archive.copy(TablePlan.LOG, LaneRange.of(lane, start, start + 1), token, schemaId);
            desk.commit(timer, handOff, this::ended);
        });
    }

    private void ended(Optional<ErrorCode> refusal) {
        if (refusal.isPresent()) {
            claim.dropIfEnded(refusal.get());
            desk.after(Desk.RETRY_PAUSE, this::move);
        } else if (!desk.timeline().isOver()) {
            start++;
            archive.manifestAdded();
            move();
        }
    }
}
