package io.fedcat.harness.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.bench.schedule.Timeline;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MeasurementsTest {
    private static final Series WARM = new Series(Series.Measure.CUT, "warm", "0");

    @Test
    void cutsThatFailedOrWereNeverHeardOfAreInfiniteWaits() {
        Measurements merged = new Measurements();
        Meter one = new Meter();
        Meter other = new Meter();
        IntStream.range(0, 100).forEach(unused -> one.record(Series.LATE, 0, 0));
        IntStream.range(0, 98).forEach(unused -> one.record(WARM, 0, Timeline.millis(2)));
        other.record(WARM, 0, Timeline.NEVER);
        other.record(WARM, -1, Timeline.millis(1));
        Stream.of(one, other).forEach(meter -> meter.take().forEach(merged::add));

        Times cuts = merged.cuts(new Window(0, 1));

        assertThat(cuts.count()).isEqualTo(100);
        assertThat(cuts.failed()).isEqualTo(2);
        assertThat(cuts.percentile(50)).isBetween(2.0, 2.02);
        assertThat(cuts.percentile(99)).isInfinite();
    }

    @Test
    void aSilenceCountsWholeAndOnlyIfNoGeneratorBrokeIt() {
        Pulse pulse = pulse(0, 990, 2000, 2900, 3800, 4990, 9000);
        pulse.add(pulse(4500).toBytes());

        assertThat(pulse.longestGapMs(1000, 5000, 20_000)).isEqualTo(1010);
        assertThat(pulse.longestGapMs(5000, 8000, 20_000)).isEqualTo(4010);
        assertThat(pulse.longestGapMs(8000, 20_000, 20_000)).isEqualTo(11_000);
    }

    private static Pulse pulse(int... millis) {
        Pulse pulse = new Pulse();
        Arrays.stream(millis).forEach(milli -> pulse.beat(Timeline.millis(milli)));
        return pulse;
    }
}
