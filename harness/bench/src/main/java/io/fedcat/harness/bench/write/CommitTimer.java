package io.fedcat.harness.bench.write;

import io.fedcat.harness.bench.measure.Meter;
import io.fedcat.harness.bench.measure.Series;
import io.fedcat.harness.bench.schedule.Timeline;
import io.fedcat.model.error.ErrorCode;

/**
 * Times a writer's commit from its first attempt until it is saved, across every refusal and resend in between. After
 * that, the timer can be used for the writer's next commit. It is used only on its table's thread.
 */
final class CommitTimer {
    private final Desk desk;
    private final Series.Measure measure;
    private final String kind;
    private boolean running;
    private boolean awaitingOutcome;
    private long startedAt;
    private long sentAt;

    CommitTimer(Desk desk, Series.Measure measure, String kind) {
        this.desk = desk;
        this.measure = measure;
        this.kind = kind;
    }

    String kind() {
        return kind;
    }

    /** Starts the timer, unless an earlier attempt at the same commit has done so. */
    void startAt(long time) {
        if (!running) {
            running = true;
            startedAt = time;
            desk.runningTimers.add(this);
        }
    }

    void sent() {
        sentAt = now();
        awaitingOutcome = true;
        startAt(sentAt);
    }

    void refused(ErrorCode code) {
        awaitingOutcome = false;
        meter().record(new Series(measure, kind, code.label()), sentAt, now() - sentAt);
    }

    void saved() {
        long now = now();
        if (measure == Series.Measure.COMMIT) {
            meter().count(Series.ACKNOWLEDGED, now);
        }
        stop(new Series(measure, kind, Series.SAVED), now);
    }

    /** Ends the wait of a correction that was saved in a batch. Its wait counts, but it is not counted as one more commit. */
    void savedInAnothersCommit() {
        stop(Series.CORRECTED_IN_BATCH, now());
    }

    /** Ends the wait of a commit that its writer will not send again. A commit without an outcome waits for ever. */
    void abandon() {
        stop(
                Series.unsaved(measure),
                awaitingOutcome
                        ? startedAt + Timeline.NEVER
                        : Math.min(now(), desk.timeline().end()));
    }

    private void stop(Series series, long endedAt) {
        if (running) {
            meter().record(series, startedAt, endedAt - startedAt);
            if (startedAt < 0 && endedAt > 0) {
                meter().record(Series.FROM_WARM_UP, 0, endedAt - startedAt);
            }
            desk.runningTimers.remove(this);
        }
        running = false;
        awaitingOutcome = false;
    }

    private long now() {
        return desk.timeline().now();
    }

    private Meter meter() {
        return desk.workshop.meter();
    }
}
