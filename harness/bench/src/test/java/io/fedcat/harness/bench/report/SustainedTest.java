package io.fedcat.harness.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.bench.measure.Measurements;
import io.fedcat.harness.bench.measure.Meter;
import io.fedcat.harness.bench.measure.Series;
import io.fedcat.harness.bench.measure.Window;
import io.fedcat.harness.bench.schedule.Timeline;
import org.junit.jupiter.api.Test;

class SustainedTest {
    @Test
    void aMinuteInWhichCommitsDwindleIsAStall() {
        Meter meter = new Meter();
        for (int second = 0; second < 180; second++) {
            meter.count(Series.ACKNOWLEDGED, Timeline.seconds(second), second < 120 ? 1400 : 200);
        }
        Measurements all = new Measurements();
        meter.take().forEach(all::add);

        Sustained whole = Sustained.of(all, new Window(0, 180));

        assertThat(whole.savedPerSByMinute()).containsExactly(1400.0, 1400.0, 200.0);
        assertThat(whole.slowestMinuteShare()).isEqualTo(0.2);
        assertThat(whole.stalled()).isTrue();
        assertThat(Sustained.of(all, new Window(0, 120)).stalled()).isFalse();
        assertThat(Sustained.of(all, new Window(0, 59)).slowestMinuteShare()).isNull();
    }
}
