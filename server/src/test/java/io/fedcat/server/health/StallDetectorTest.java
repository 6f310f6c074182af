package io.fedcat.server.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.catalog.budget.Capacity;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.server.storage.Position;
import io.fedcat.server.storage.VoterSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StallDetectorTest {
    private static final long HUNG_MS = 60_000;

    private final StallDetector detector = new StallDetector();

    @Test
    void aDiskStallsOnlyIfItStaysFarSlowerThanAQuorumOfTheOthers() {
        assertThat(stalls(300, disks(2, 5), 3)).isTrue();
        assertThat(stalls(150, disks(1, 1), 3)).as("slower, but fast enough").isFalse();
        assertThat(stalls(2000, disks(300, 300), 3)).as("all are slow").isFalse();
        assertThat(stalls(HUNG_MS, disks(2000, 2000), 3)).isTrue();
        assertThat(stalls(HUNG_MS, disks(1, 1, 1, HUNG_MS), 5)).isTrue();
    }

    @Test
    void aVoterThatTheQuorumNeedsNeverWithdraws() {
        assertThat(stalls(HUNG_MS, disks(), 1)).isFalse();
        assertThat(stalls(HUNG_MS, disks(1), 3)).as("another is down").isFalse();
        assertThat(stalls(1000, disks(1, 1000), 3)).as("another is as slow").isFalse();
        List<VoterHealth> oneRecovering = List.of(
                new VoterHealth("n0", 1, true, Capacity.UNLIMITED),
                new VoterHealth("n1", 1, false, Capacity.UNLIMITED));
        assertThat(stalls(1000, oneRecovering, 3)).isFalse();
    }

    @Test
    void oneQuickSyncEndsAStallAndStartsTheCountAgain() {
        assertThat(stalls(HUNG_MS, disks(1, 1), 3)).isTrue();
        assertThat(detector.check(1, disks(1, 1), voters(3))).isFalse();
        for (int check = 1; check < StallDetector.CHECKS_IN_A_ROW; check++) {
            assertThat(detector.check(HUNG_MS, disks(1, 1), voters(3))).isFalse();
        }
    }

    @Test
    void aVoterThatOneSideOfAChangeNeedsNeverWithdraws() {
        LogSummary changing = new LogSummary(new Position(1, 5), new VoterSet(members(3), members(2)));
        LogSummary changed = new LogSummary(new Position(1, 6), VoterSet.of(members(3)));

        assertThat(stalls(HUNG_MS, disks(1, 1), changing.sidesWith(List.of()))).isFalse();
        assertThat(stalls(HUNG_MS, disks(1, 1), changed.sidesWith(List.of(changing))))
                .isTrue();
    }

    @Test
    void aVoterThatHasMissedAChangeGoesByTheBestLogToo() {
        LogSummary own = new LogSummary(new Position(1, 5), VoterSet.of(members(3)));
        LogSummary best = LogSummary.read(new ByteReader(new LogSummary(new Position(1, 9), VoterSet.of(members(4)))
                .write(new ByteWriter())
                .toArray()));
        List<List<Member>> sides = own.sidesWith(List.of(own, best));

        assertThat(stalls(HUNG_MS, disks(1, 1), sides))
                .as("the new voter is down")
                .isFalse();
        assertThat(stalls(HUNG_MS, disks(1, 1, 1), sides)).isTrue();
    }

    private boolean stalls(long ownMs, List<VoterHealth> others, int voters) {
        return stalls(ownMs, others, voters(voters));
    }

    private boolean stalls(long ownMs, List<VoterHealth> others, List<List<Member>> sides) {
        boolean stalled = false;
        for (int check = 0; check < StallDetector.CHECKS_IN_A_ROW; check++) {
            stalled = detector.check(ownMs, others, sides);
        }
        return stalled;
    }

    private static List<VoterHealth> disks(long... latenciesMs) {
        return IntStream.range(0, latenciesMs.length)
                .mapToObj(i -> new VoterHealth("n" + i, latenciesMs[i], true, Capacity.UNLIMITED))
                .toList();
    }

    private static List<List<Member>> voters(int count) {
        return List.of(members(count));
    }

    /** The voter that is judged, and the others. */
    private static List<Member> members(int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> Member.parse((i == 0 ? "self" : "n" + (i - 1)) + "@127.0.0.1:1:2"))
                .toList();
    }
}
