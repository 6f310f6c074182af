package io.fedcat.server.simulation;

import static io.fedcat.server.simulation.Wire.Kind.VOTE;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Why a majority that serves cannot clear a rebooted voter: a silent one may be paused, and hold a vote that nobody else knows of. */
class SilentVoterTest {
    @Test
    void aVoteForASilentCandidateIsNotGivenAgain(@TempDir Path witnesses) {
        Cluster cluster = new Cluster(5, 0, witnesses);
        List<Node> serving = cluster.nodes.subList(0, 3);
        Node leader = serving.get(0);
        Node rebooted = cluster.nodes.get(3);
        Node silent = cluster.nodes.get(4);
        cluster.establish(leader, cluster.nodes);
        Disk beforeItsVote = rebooted.disk();
        silent.raft().campaign();
        cluster.deliver(VOTE, silent, List.of(rebooted));
        cluster.deliverReplies(VOTE, silent, List.of(rebooted));

        rebooted.powerOff().restore(beforeItsVote).start();
        for (int round = 0; round < 10; round++) {
            cluster.round(rebooted, serving);
            cluster.talk(rebooted, serving);
        }
        cluster.exchange(VOTE, silent, List.of(serving.get(1)));
        cluster.campaign(serving.get(2), List.of(leader, rebooted));

        assertThat(silent.leads()).isTrue();
        assertThat(serving.get(2).leads()).isFalse();
    }
}
