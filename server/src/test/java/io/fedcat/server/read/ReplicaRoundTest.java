package io.fedcat.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.cluster.Member;
import io.fedcat.server.storage.Position;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReplicaRoundTest {
    private static final Member LEADER = Member.parse("a@one:7400:7500");
    private static final Member FOLLOWER = Member.parse("b@two:7400:7500");
    private static final Member MOVED = Member.parse("c@new:7400:7500");
    private static final Position END = new Position(4, 10);

    @Test
    void aVoterMakesAQuorumWithTheLeader() {
        assertThat(roundWith(MOVED).confirmed()).isCompleted();
    }

    @Test
    void aRemovedVoterDoesNotCountAsTheOneThatHasTakenItsName() {
        assertThat(roundWith(Member.parse("c@old:7400:7500")).confirmed()).isCompletedExceptionally();
    }

    private static ReplicaRound roundWith(Member other) {
        List<String> voters =
                Stream.of(LEADER, FOLLOWER, MOVED).map(Member::toString).toList();
        ReplicaRound round = new ReplicaRound(LEADER, 2);
        round.answered(LEADER, new ReadIndexReply(4, END, 10, 0, 10, voters).encode());
        round.answered(other, new ReadIndexReply(4, END, 0, 0, 0, List.of()).encode());
        return round;
    }
}
