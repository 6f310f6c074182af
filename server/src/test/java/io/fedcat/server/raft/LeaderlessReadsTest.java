package io.fedcat.server.raft;

import static io.fedcat.server.raft.Group.eventually;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeaderlessReadsTest {
    /**
     * A round that finds an entry unapplied hands the library a heartbeat. A leader's first entry is never applied, so if
     * equal logs could confirm it, every round would put the election off.
     */
    @Test
    void theyDoNotHoldOffTheElectionWhenALeaderDiesAfterItsFirstEntry(@TempDir Path directory) throws IOException {
        try (Group group = new Group(directory, 3, 1000)) {
            Voter leader = group.elect(3);
            List<Voter> followers =
                    group.voters.stream().filter(voter -> !voter.equals(leader)).toList();
            followers.forEach(follower -> follower.awaitLogOf(leader));

            leader.cutOff();

            eventually("another voter leads", () -> {
                followers.forEach(Voter::beginRound);
                return followers.stream().anyMatch(Voter::leads);
            });
        }
    }
}
