package io.fedcat.harness.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.bench.measure.Measurements;
import io.fedcat.harness.bench.measure.Meter;
import io.fedcat.harness.bench.measure.Series;
import io.fedcat.harness.bench.measure.Window;
import io.fedcat.harness.bench.schedule.Timeline;
import org.junit.jupiter.api.Test;

class CommitsTest {
    @Test
    void aCorrectionInABatchCountsAsAWaitButNotAsACommit() {
        Meter meter = new Meter();
        meter.record(new Series(Series.Measure.COMMIT, "correct", Series.SAVED), 0, Timeline.millis(1));
        meter.record(Series.CORRECTED_IN_BATCH, 0, Timeline.millis(500));
        Measurements all = new Measurements();
        meter.take().forEach(all::add);

        Commits commits = Commits.of(all, Series.Measure.COMMIT, new Window(0, 1));

        assertThat(commits.saved()).isOne();
        assertThat(commits.refused()).isZero();
        assertThat(commits.p99Ms()).isGreaterThan(400);
        assertThat(commits.maxMs()).isGreaterThan(400);
    }
}
