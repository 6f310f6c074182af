package io.fedcat.harness.bench.write;

import io.fedcat.harness.bench.schedule.TablePlan;
import io.fedcat.harness.bench.schedule.Timeline;
import io.fedcat.model.change.Correct;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.LaneBounds;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Corrects one table's row store and tops it up. Each commit names the revision before it, so commits go one at a time. As in
 * the shipped corrector, a commit takes all the corrections that are waiting.
 */
final class RowWriter {
    private static final long ROWS = 10_000;
    private static final int MAX_BATCH = 10_000;

    /** A sealed row leaves once it is copied, so asking again at once would be in vain. */
    private static final long SEALED_PAUSE = Timeline.millis(50);

    /** A correction is timed from when it fell due, so its wait includes the queue for the row store. */
    private record Correction(long row, CommitTimer timer) {}

    private final Desk desk;
    private final CommitTimer topUps;
    private final KeptClaim claim;
    private final Deque<Correction> toCorrect = new ArrayDeque<>(1);
    private final CompletableFuture<Void> filled = new CompletableFuture<>();
    private @Nullable LaneRange beingCopied;
    private boolean busy;
    private long start;
    private long end;
    private long revision;

    RowWriter(Desk desk) {
        this.desk = desk;
        this.topUps = desk.backgroundTimer("top_up");
        this.claim = KeptClaim.toWrite(desk, TablePlan.ROWS);
    }

    /** Publishes the first rows. */
    CompletableFuture<Void> fill() {
        advance();
        return filled;
    }

    /** Gives the token with which the first rows were published, and stops renewing it. */
    long retire() {
        return claim.retire();
    }

    /** Goes on where a writer that published only the first rows has retired, and enters them in the record. */
    void resume(long token, long filledAt) {
        Publish first = topUpOf(token, desk.record.table().schema().id());
        desk.record.saved(desk.record.sending(), first, filledAt);
        claim.resume(token);
        end = ROWS;
        revision = LaneBounds.revisionAfter(revision, token);
    }

    /** @param place where in its range the row lies, from 0 up to 1 */
    void correct(long dueAt, boolean overlapMove, double place) {
        long from = overlapMove ? start : end - (end - start) / 4;
        long to = overlapMove ? start + (end - start) / 2 : end;
        if (overlapMove && beingCopied != null) {
            from = beingCopied.from();
            to = beingCopied.to();
        }
        desk.count("corrections_offered");
        CommitTimer timer = desk.timer("correct");
        timer.startAt(dueAt);
        enqueue(new Correction(Math.min(end - 1, from + (long) (place * (to - from))), timer));
    }

    void copying(LaneRange range) {
        beingCopied = range;
    }

    void handedOff(LaneRange range) {
        beingCopied = null;
        start = Math.max(start, range.to());
        advance();
    }

    private void enqueue(Correction correction) {
        toCorrect.add(correction);
        advance();
    }

    private void advance() {
        if (!busy && !desk.timeline().isOver() && (end - start < ROWS || !toCorrect.isEmpty())) {
            busy = true;
            claim.withToken(token -> {
                long schemaId = desk.record.table().schema().id();
                if (end - start < ROWS) {
                    topUp(token, schemaId);
                } else {
                    correct(nextBatch(), token, schemaId);
                }
            });
        }
    }

    private Publish topUpOf(long token, long schemaId) {
        LaneRange range = new LaneRange(0, end, start + ROWS, revision);
        return new Publish(desk.plan.name(), TablePlan.ROWS, token, schemaId, List.of(range));
    }

    private void topUp(long token, long schemaId) {
        Publish publish = topUpOf(token, schemaId);
        desk.commit(topUps, publish, refusal -> {
            if (refusal.isEmpty()) {
                end = publish.ranges().get(0).to();
                filled.complete(null);
            }
            ended(token, refusal);
        });
    }

    private List<Correction> nextBatch() {
        return Stream.generate(toCorrect::remove)
                .limit(Math.min(MAX_BATCH, toCorrect.size()))
                .toList();
    }

    private void correct(List<Correction> batch, long token, long schemaId) {
        List<Long> rows = batch.stream().map(Correction::row).distinct().toList();
        Correct correct = new Correct(desk.plan.name(), TablePlan.ROWS, token, schemaId, 0, end, revision, rows);
        desk.commit(batch.get(0).timer, correct, refusal -> {
            refusal.ifPresentOrElse(
                    code -> refused(batch, code, Collections.min(rows)),
                    () -> batch.stream().skip(1).forEach(other -> other.timer.savedInAnothersCommit()));
            ended(token, refusal);
        });
    }

    /** The catalog refuses a batch for its lowest row. The rows that a mover is not known to have taken go again at once. */
    private void refused(List<Correction> batch, ErrorCode code, long lowest) {
        long takenTo =
                Math.max(lowest + 1, code == ErrorCode.ROW_SEALED && beingCopied != null ? beingCopied.to() : start);
        for (int i = batch.size() - 1; i >= 0; i--) {
            Correction correction = batch.get(i);
            if (code == ErrorCode.ROW_LEFT && correction.row < takenTo) {
                desk.count("corrections_too_late");
                correction.timer.abandon();
            } else if (code == ErrorCode.ROW_SEALED && correction.row < takenTo) {
                desk.after(SEALED_PAUSE, () -> enqueue(correction));
            } else {
                toCorrect.addFirst(correction);
            }
        }
    }

    private void ended(long token, Optional<ErrorCode> refusal) {
        refusal.ifPresentOrElse(claim::dropIfEnded, () -> revision = LaneBounds.revisionAfter(revision, token));
        busy = false;
        advance();
    }
}
