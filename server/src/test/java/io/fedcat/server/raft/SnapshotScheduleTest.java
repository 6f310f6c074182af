package io.fedcat.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SnapshotScheduleTest {
    private static final long DEFAULT_EVERY = 200_000;
    private static final long SECOND = 1_000_000_000;
    private static final int MIB = 1 << 20;

    /** Commits of 600 bytes that take 15 µs each, one to an entry. */
    private static long commitsUntilDue(long snapshotEvery, long snapshotBytes, long perSecond, int seed) {
        SnapshotSchedule schedule = new SnapshotSchedule(snapshotEvery, new Random(seed * 7919L), 0);
        schedule.stored(snapshotBytes, 0);
        long commits = 0;
        while (!schedule.isDue(commits * SECOND / perSecond)) {
            schedule.applied(1, 600, 15_000);
            commits++;
        }
        return commits;
    }

    @Test
    void theReplayIsBoundedByItsTime() {
        assertThat(commitsUntilDue(DEFAULT_EVERY, MIB, 5000, 0) * 15_000).isBetween(SECOND / 10, SECOND / 8 + 15_000);
    }

    @Test
    void theLogGrowsByAQuarterOfASnapshotFirst() {
        assertThat(commitsUntilDue(DEFAULT_EVERY, 200 * MIB, 5000, 0) * 600).isBetween(50L * MIB, 63L * MIB);
    }

    @Test
    void timeBringsOnAtMostOneSnapshotASecond() {
        assertThat(commitsUntilDue(DEFAULT_EVERY, MIB, 50_000, 0)).isBetween(50_000L, 62_501L);
    }

    @Test
    void theSettingScalesTheTimeAndStillCountsCommands() {
        assertThat(commitsUntilDue(10 * DEFAULT_EVERY, MIB, 5000, 0) * 15_000).isGreaterThanOrEqualTo(SECOND);
        assertThat(commitsUntilDue(100, MIB, 5000, 0)).isEqualTo(100);
    }

    @Test
    void votersThatApplyTheSameLogWriteAtDifferentEntries() {
        assertThat(IntStream.range(0, 5).mapToObj(voter -> commitsUntilDue(DEFAULT_EVERY, MIB, 5000, voter)))
                .doesNotHaveDuplicates();
    }
}
