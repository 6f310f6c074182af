package io.fedcat.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.server.storage.Position;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReadQuorumTest {
    private static final long HASH = 77;
    private static final List<String> THREE = List.of("a", "b", "c");
    private static final List<String> FIVE = List.of("a", "b", "c", "d", "e");
    private static final Position END = new Position(4, 10);

    @Test
    void aFollowerAndItsLeaderAreAMajorityOfThree() {
        ReadQuorum tally = new ReadQuorum(Position.NONE, HASH, THREE);

        assertThat(tally.add("b", follower(4, END))).isEmpty();
        assertThat(tally.add("a", new ReadIndexReply(4, new Position(4, 13), 11, HASH, 12, THREE)))
                .contains(
                        new Confirmation(new Position(4, 11), HASH, new Position(4, 12), "a", THREE, Set.of("a", "b")));
    }

    @Test
    void aDeposedLeaderIsNotBelieved() {
        ReadQuorum tally = new ReadQuorum(Position.NONE, HASH, THREE);
        tally.add("a", new ReadIndexReply(4, END, 10, HASH, 10, THREE));
        tally.add("stranger", follower(4, END));

        assertThat(tally.add("b", follower(5, new Position(5, 11)))).isEmpty();
    }

    @Test
    void halfIsNoMajority() {
        List<String> four = FIVE.subList(0, 4);
        ReadQuorum tally = new ReadQuorum(END, HASH, four);
        tally.add("b", follower(4, END));

        assertThat(tally.add("a", new ReadIndexReply(4, END, 10, HASH, 10, four)))
                .isEmpty();
    }

    @Test
    void fiveVotersNeedThree() {
        ReadQuorum tally = new ReadQuorum(END, HASH, FIVE);
        tally.add("b", follower(4, END));

        assertThat(tally.add("a", new ReadIndexReply(4, END, 10, HASH, 10, FIVE)))
                .isEmpty();
        assertThat(tally.add("c", follower(4, END))).isPresent();
    }

    @Test
    void equalLogsNeedNoLeaderEvenDuringAnElection() {
        ReadQuorum tally = new ReadQuorum(END, HASH, THREE);
        tally.add("b", follower(5, END));

        assertThat(tally.add("c", follower(5, END)))
                .contains(new Confirmation(END, HASH, END, null, THREE, Set.of("b", "c")));
    }

    @Test
    void anEntryThatOnlyTheOtherHoldsMayHaveBeenAcknowledged() {
        ReadQuorum tally = new ReadQuorum(END, HASH, THREE);
        tally.add("b", follower(4, END));

        assertThat(tally.add("c", follower(4, new Position(4, 11)))).isEmpty();
    }

    @Test
    void aVoterThatIsNotClearedSaysNothingOfTheLog() {
        ReadQuorum tally = new ReadQuorum(Position.NONE, HASH, THREE);
        tally.add("b", follower(4, Position.NONE));

        assertThat(tally.add("c", follower(4, Position.NONE))).isEmpty();
    }

    private static ReadIndexReply follower(long term, Position logEnd) {
        return new ReadIndexReply(term, logEnd, 0, 0, 0, List.of());
    }
}
