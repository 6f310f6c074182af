package io.fedcat.server.audit;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.fedcat.model.cluster.Member;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BacklogsTest {
    private static final Member VOTER = Member.parse("b@host:1:2");
    private static final long SECOND = MILLISECONDS.toNanos(1000);

    private final Backlogs backlogs = new Backlogs(() -> 0);

    @ParameterizedTest(name = "{0} entries a second and {1} behind: {2} microseconds")
    @CsvSource({"1000, 400, 0", "0, 60, 0", "1000, 600, 1500", "500, 5000, 3000", "10, 5000, 10000", "0, 100, 10000"})
    void theLeaderGoesSlowerThanAVoterThatIsFarBehindButNeverStops(long perSecond, long backlog, long gapMicros) {
        hearForASecond(perSecond, backlog);

        assertThat(backlogs.gapNanos(SECOND)).isCloseTo(MICROSECONDS.toNanos(gapMicros), within(1L));
    }

    @Test
    void nobodyWaitsForAVoterThatHasFallenSilent() {
        hearForASecond(10, 5000);

        assertThat(backlogs.gapNanos(2 * SECOND)).isZero();
    }

    private void hearForASecond(long perSecond, long backlog) {
        for (int tenth = 0; tenth <= 10; tenth++) {
            backlogs.heard(VOTER, 1 + perSecond * tenth / 10, backlog, tenth * SECOND / 10);
        }
    }
}
