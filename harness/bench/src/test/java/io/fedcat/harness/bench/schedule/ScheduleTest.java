package io.fedcat.harness.bench.schedule;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.fedcat.harness.bench.workload.Readers;
import io.fedcat.harness.bench.workload.WorkloadFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScheduleTest {
    private static final long SECOND = Timeline.SECOND;

    @Test
    void burstsRaiseTheRateAtEachMultipleOfThePeriodInWarmUpToo() {
        Arrivals arrivals =
                new Arrivals(new SplittableRandom(1), 10_000, new Readers.Burst(2, 500, 4), -3 * SECOND, SECOND);

        Map<Long, Long> perHalfSecond = LongStream.generate(arrivals::next)
                .takeWhile(time -> time != Timeline.NEVER)
                .boxed()
                .collect(Collectors.groupingBy(time -> Math.floorDiv(time, SECOND / 2), Collectors.counting()));

        assertThat(perHalfSecond).hasSize(8);
        perHalfSecond.forEach(
                (half, count) -> assertThat(count).isCloseTo(half % 4 == 0 ? 20_000 : 5000, withinPercentage(5)));
    }

    @Test
    void workThatStartsLateServesEveryDueTimeThatHasPassed() {
        Dues dues = new Dues(10, 0, -15);
        List<Long> served = new ArrayList<>();

        assertThat(dues.take(12)).isEqualTo(3);
        dues.finish(served::add);

        assertThat(served).containsExactly(-10L, 0L, 10L);
        assertThat(dues.oldest()).isEqualTo(20);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 17, 1000, 65_537})
    void aShuffleLeavesNoTableOut(int size) {
        assertThat(IntStream.range(0, size)
                        .map(index -> Shuffle.apply(42, size, index))
                        .sorted()
                        .toArray())
                .isEqualTo(IntStream.range(0, size).toArray());
    }

    @Test
    void tablesArePickedByWeightAndRankAndTheRanksChange() {
        Popularity popularity = new Popularity(WorkloadFile.parse("""
                {"tables": [{"count": 1000}, {"count": 4, "weight": 3}], "skew": {"zipf": 1, "reshuffle_every_s": 1}}""".getBytes(UTF_8)));
        SplittableRandom random = new SplittableRandom(1);

        long hottest = IntStream.range(0, 100_000)
                .filter(unused -> popularity.pick(random, 0) == popularity.hottest(0))
                .count();

        assertThat((double) hottest).isCloseTo(75_000 / (1 + 1 / 2.0 + 1 / 3.0 + 1 / 4.0), withinPercentage(2));
        assertThat(LongStream.range(0, 50).mapToInt(second -> popularity.hottest(second * SECOND)))
                .containsOnly(1000, 1001, 1002, 1003);
    }
}
