package io.fedcat.harness.bench.write;

import static java.util.Objects.requireNonNull;

import io.fedcat.harness.bench.measure.Series;
import io.fedcat.harness.bench.schedule.Dues;
import io.fedcat.harness.bench.schedule.TablePlan;
import io.fedcat.harness.bench.schedule.Timeline;
import io.fedcat.harness.bench.workload.Group;
import io.fedcat.model.Limits;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Seal;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.table.LaneBounds;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Hands off some lanes of one source, one at a time. After a crash or a stall it carries on as its own replacement. */
final class Mover {
    /** A lane, with the times at which it is to be handed off. */
    record Turn(int lane, Dues dues) {}

    private final Desk desk;
    private final Archive archive;
    private final RowWriter rows;
    private final String source;
    private final Group.Movers settings;
    private final KeptClaim claim;
    private final SplittableRandom random;
    private final Queue<Turn> turns;

    /** The turn that was begun and is not finished. It outlives the mover that began it. */
    private @Nullable Turn current;

    private CommitTimer timer;
    private boolean copiedThisTurn;
    private boolean replacementDue;

    Mover(Desk desk, Archive archive, RowWriter rows, String source, LaneSet lanes, List<Turn> turns) {
        this.desk = desk;
        this.archive = archive;
        this.rows = rows;
        this.timer = desk.timer("hand_off");
        this.source = source;
        this.settings = desk.plan.group().movers();
        String name = source + "-mover-" + lanes.runs().get(0).first();
        this.claim = new KeptClaim(
                desk,
                identity -> new AcquireClaim(
                        desk.plan.name(), source, ClaimKind.MOVE, lanes, name + "-" + identity, ttlMs(), true));
        this.random = desk.random(name);
        this.turns = new PriorityQueue<>(turns.size(), Comparator.comparingLong(turn -> turn.dues.oldest()));
        this.turns.addAll(turns);
    }

    void awaitDue() {
        desk.at(turns.element().dues.oldest(), () -> {
            current = turns.remove();
            current.dues.take(desk.timeline().now());
            copiedThisTurn = false;
            attempt(current.lane);
        });
    }

    void stop() {
        Stream.concat(turns.stream(), Stream.ofNullable(current))
                .forEach(turn -> desk.abandon(turn.dues, Series.HANDOFF_LAG));
    }

    private void attempt(int lane) {
        claim.withToken(token -> desk.read(table -> {
            LaneRange range = rangeOf(table.source(source).lanes(), lane);
            if (range.from() == range.to()) {
                timer.abandon();
                finishTurn();
                awaitDue();
                return;
            }
            copiedThisTurn = true;
            if (movesRows()) {
                rows.copying(range);
            }
            HandOff handOff = archive.copy(source, range, token, table.schema().id());
            desk.after(Timeline.millis(settings.copyMs() * random.nextDouble(0.5, 1.5)), () -> copied(handOff));
        }));
    }

    private LaneRange rangeOf(LaneBounds lanes, int lane) {
        long start = lanes.start().get(lane);
        long end = lanes.end().get(lane);
        return movesRows()
                ? new LaneRange(
                        lane, start, start + (end - start) / 2, lanes.revision().get(lane))
                : LaneRange.of(lane, start, end);
    }

    private void copied(HandOff handOff) {
        if (random.nextDouble() < settings.crashFraction()) {
            desk.count("mover_crashes");
            CommitTimer last = passOnTimer();
            if (random.nextBoolean()) {
                send(last, handOff, unread -> last.abandon());
            } else {
                last.abandon();
            }
            beReplaced();
        } else if (random.nextDouble() < settings.stallFraction()) {
            desk.count("mover_stalls");
            timer.abandon();
            desk.after(Timeline.seconds(settings.stallS()), () -> wake(handOff));
            beReplaced();
        } else {
            send(timer, handOff, refusal -> {
                if (refusal.isEmpty()) {
                    finishTurn();
                    awaitDue();
                } else {
                    retry(handOff, refusal.get());
                }
            });
        }
    }

    /** A replacement's commit is timed afresh, since the workload, and not the catalog, made it wait for the takeover. */
    private CommitTimer passOnTimer() {
        CommitTimer last = timer;
        timer = desk.timer("hand_off");
        return last;
    }

    private void wake(HandOff handOff) {
        CommitTimer stale = desk.timer("hand_off");
        send(stale, handOff, refusal -> {
            stale.abandon();
            if (refusal.isPresent()) {
                desk.count("stale_commits_refused");
            } else if (replacementDue && !claim.hasSuperseded(handOff.token())) {
                finishTurn();
            }
        });
    }

    private void beReplaced() {
        claim.drop();
        replacementDue = true;
        desk.after(Timeline.seconds(settings.claimTtlS()), () -> {
            replacementDue = false;
            claim.withToken(token -> {
                if (current == null) {
                    awaitDue();
                } else {
                    attempt(current.lane);
                }
            });
        });
    }

    /** A copy that corrections overtook is made again under a seal, so that they cannot starve the mover. */
    private void retry(HandOff handOff, ErrorCode refusal) {
        LaneRange range = handOff.ranges().get(0);
        claim.dropIfEnded(refusal);
        if (refusal == ErrorCode.RANGE_CORRECTED) {
            Seal seal = new Seal(handOff.table(), source, handOff.token(), range.lane(), range.to());
            CommitTimer sealing = desk.backgroundTimer("seal");
            desk.commit(sealing, seal, unused -> {
                sealing.abandon();
                attempt(range.lane());
            });
        } else {
            desk.after(Desk.RETRY_PAUSE, () -> attempt(range.lane()));
        }
    }

    private void send(CommitTimer timing, HandOff handOff, Consumer<Optional<ErrorCode>> then) {
        boolean superseded = claim.hasSuperseded(handOff.token());
        desk.commit(timing, handOff, refusal -> {
            if (refusal.isEmpty()) {
                if (superseded) {
                    desk.wrong("a hand-off was saved under token %d, which had been superseded"
                            .formatted(handOff.token()));
                }
                archive.manifestAdded();
                if (movesRows()) {
                    rows.handedOff(handOff.ranges().get(0));
                }
            }
            then.accept(refusal);
        });
    }

    /** A turn with nothing to move has no lag. Counting it as a short one would flatter the others. */
    private void finishTurn() {
        Turn turn = requireNonNull(current);
        if (copiedThisTurn) {
            desk.finish(turn.dues, Series.HANDOFF_LAG);
        } else {
            turn.dues.finish(due -> desk.count("handoffs_skipped"));
        }
        turns.add(turn);
        current = null;
    }

    private boolean movesRows() {
        return source.equals(TablePlan.ROWS);
    }

    private long ttlMs() {
        return Math.max(1, Math.min(Limits.TTL_MS, Math.round(settings.claimTtlS() * 1000)));
    }
}
