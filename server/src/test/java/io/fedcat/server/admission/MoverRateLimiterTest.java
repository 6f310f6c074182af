package io.fedcat.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.change.Destination;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MoverRateLimiterTest {
    private static final long MS = 1_000_000;
    private static final List<LaneRange> RANGES = List.of(LaneRange.of(0, 0, 1));

    private final MoverRateLimiter throttle = new MoverRateLimiter(0);
    private long now;
    private int ids;
    private RecentRate reads = new RecentRate(0);

    @BeforeEach
    void readersAreBusyThroughout() {
        reads.add(Integer.MAX_VALUE, 0);
    }

    @Test
    void withFewReadersNoMoverWaits() {
        reads = new RecentRate(0);
        reads.add(2000, 0);

        assertThat(IntStream.range(0, 5000).mapToLong(i -> delayOf(handOff(0)))).containsOnly(0L);
    }

    @Test
    void aBurstOnOneTableDelaysNoOtherAndNoPublish() {
        IntStream.range(0, 100).forEach(i -> delayOf(handOff(0)));

        assertThat(delayOf(handOff(0))).isBetween(300 * MS, 500 * MS);
        assertThat(delayOf(handOff(1))).isZero();
        assertThat(delayOf(Commit.of("test", new Publish(table(0), "log", 1, 1, RANGES))))
                .isZero();
    }

    @Test
    void aBurstOverManyTablesIsSpreadTooButNoneWaitsMuchOverASecond() {
        IntStream.range(0, 1500).forEach(i -> delayOf(handOff(i)));

        assertThat(delayOf(handOff(3000))).isBetween(300 * MS, 600 * MS);
        assertThat(IntStream.range(0, 20_000)
                        .mapToLong(i -> delayOf(handOff(i)))
                        .max()
                        .orElseThrow())
                .isBetween(900 * MS, 1010 * MS);
    }

    @Test
    void aCopyGoesWithTheFirstAndTakesNoTurn() {
        IntStream.range(0, 100).forEach(i -> delayOf(handOff(0)));
        RequestId id = new RequestId(0, "copied");
        long delay = throttle.delayNanos(id, handOff(0), reads, 0);

        for (int copy = 0; copy < 1000; copy++) {
            assertThat(throttle.delayNanos(id, handOff(0), reads, 100 * MS)).isEqualTo(delay - 100 * MS);
        }
    }

    @Test
    void aSteadyRateIsSoonLetThroughHoweverHigh() {
        long lastDelayedAt = 0;
        while (now < 30_000 * MS) {
            long delay = delayOf(handOff(0));
            lastDelayedAt = delay > 0 ? now : lastDelayedAt;
            now += Math.max(delay, MS / 10);
        }

        assertThat(lastDelayedAt).as("at 10,000 a second").isLessThan(15_000 * MS);
    }

    /** Each fold takes a cut, so the movers' own workers can make the catalog busy. */
    @Test
    void aSteadyRateGoesOnWhenTheReadersBecomeBusy() {
        reads = new RecentRate(0);
        for (; now < 10_000 * MS; now += MS / 20) {
            delayOf(handOff(ids % 10));
        }

        reads.add(Integer.MAX_VALUE, now);
        for (; now < 11_000 * MS; now += MS / 20) {
            assertThat(delayOf(handOff(ids % 10))).isZero();
        }
    }

    private long delayOf(Commit commit) {
        return throttle.delayNanos(new RequestId(0, "n" + ++ids), commit, reads, now);
    }

    private static Commit handOff(int table) {
        return Commit.of("test", new HandOff(table(table), "log", 1, 1, RANGES, new Destination.Nowhere()));
    }

    private static TableName table(int number) {
        return new TableName("a", "t" + number);
    }
}
