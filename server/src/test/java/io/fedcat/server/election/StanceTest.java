package io.fedcat.server.election;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.server.disk.Position;
import io.fedcat.server.election.Stance.Mood;
import java.util.List;
import org.junit.jupiter.api.Test;

class StanceTest {
    private static Stance stance(String voter, Mood mood, long logEnd) {
        return new Stance(voter, 3, mood, new Position(3, logEnd));
    }

    @Test
    void ofTwoDoubtersOnlyTheOneWithTheLongerLogStands() {
        Stance longer = stance("a", Mood.DOUBTS, 11);
        Stance shorter = stance("b", Mood.DOUBTS, 10);

        assertThat(longer.isHeirAmong(List.of(shorter), 3)).isTrue();
        assertThat(shorter.isHeirAmong(List.of(longer), 3)).isFalse();
    }

    @Test
    void equalLogsStillHaveJustOneHeir() {
        Stance a = stance("a", Mood.DOUBTS, 10);
        Stance b = stance("b", Mood.DOUBTS, 10);

        assertThat(a.isHeirAmong(List.of(b), 3)).isNotEqualTo(b.isHeirAmong(List.of(a), 3));
    }

    @Test
    void aMinorityOfDoubtersDeposesNobody() {
        Stance own = stance("a", Mood.DOUBTS, 11);

        assertThat(own.isHeirAmong(List.of(stance("b", Mood.CONTENT, 10)), 3)).isFalse();
        assertThat(own.isHeirAmong(List.of(stance("b", Mood.DOUBTS, 10)), 5)).isFalse();
        assertThat(own.isHeirAmong(List.of(new Stance("b", 2, Mood.DOUBTS, Position.NONE)), 3))
                .isFalse();
    }

    @Test
    void aCandidateIsOvertakenOnlyIfItCannotWin() {
        Stance own = stance("z", Mood.DOUBTS, 10);

        assertThat(own.isHeirAmong(List.of(stance("a", Mood.STANDS, 10)), 3)).isFalse();
        assertThat(own.isHeirAmong(List.of(stance("a", Mood.STANDS, 9)), 3)).isTrue();
    }
}
