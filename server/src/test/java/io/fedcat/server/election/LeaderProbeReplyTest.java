package io.fedcat.server.election;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.server.election.LeaderProbeReply.Mood;
import io.fedcat.server.storage.Position;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeaderProbeReplyTest {
    private static LeaderProbeReply probeReply(String voter, Mood mood, long logEnd) {
        return new LeaderProbeReply(voter, 3, mood, new Position(3, logEnd));
    }

    @Test
    void ofTwoDoubtersOnlyTheOneWithTheLongerLogStands() {
        LeaderProbeReply longer = probeReply("a", Mood.DOUBTS, 11);
        LeaderProbeReply shorter = probeReply("b", Mood.DOUBTS, 10);

        assertThat(longer.isHeirAmong(List.of(shorter), 3)).isTrue();
        assertThat(shorter.isHeirAmong(List.of(longer), 3)).isFalse();
    }

    @Test
    void equalLogsStillHaveJustOneHeir() {
        LeaderProbeReply a = probeReply("a", Mood.DOUBTS, 10);
        LeaderProbeReply b = probeReply("b", Mood.DOUBTS, 10);

        assertThat(a.isHeirAmong(List.of(b), 3)).isNotEqualTo(b.isHeirAmong(List.of(a), 3));
    }

    @Test
    void aMinorityOfDoubtersDeposesNobody() {
        LeaderProbeReply own = probeReply("a", Mood.DOUBTS, 11);

        assertThat(own.isHeirAmong(List.of(probeReply("b", Mood.CONTENT, 10)), 3))
                .isFalse();
        assertThat(own.isHeirAmong(List.of(probeReply("b", Mood.DOUBTS, 10)), 5))
                .isFalse();
        assertThat(own.isHeirAmong(List.of(new LeaderProbeReply("b", 2, Mood.DOUBTS, Position.NONE)), 3))
                .isFalse();
    }

    @Test
    void aCandidateIsOvertakenOnlyIfItCannotWin() {
        LeaderProbeReply own = probeReply("z", Mood.DOUBTS, 10);

        assertThat(own.isHeirAmong(List.of(probeReply("a", Mood.STANDS, 10)), 3))
                .isFalse();
        assertThat(own.isHeirAmong(List.of(probeReply("a", Mood.STANDS, 9)), 3)).isTrue();
    }
}
