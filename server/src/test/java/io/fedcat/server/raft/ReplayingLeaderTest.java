package io.fedcat.server.raft;

import static io.fedcat.server.raft.Group.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.server.election.Candidacy;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplayingLeaderTest {
    @Test
    void aFollowerTakesOverFromALeaderThatHasMuchOfItsLogToApply(@TempDir Path directory) throws IOException {
        try (Group group = new Group(directory, 3, 1_000_000)) {
            Voter first = group.elect(3);
            Voter slow = group.voters.stream()
                    .filter(voter -> !voter.equals(first))
                    .findFirst()
                    .orElseThrow();
            CompletableFuture<Void> replayed = new CompletableFuture<>();
            slow.raft.machine().onApply(replayed::join);
            try {
                first.writeAtOnce(2 * Candidacy.LONG_REPLAY);
                slow.awaitLogOf(first);
                eventually("it is elected", () -> {
                    slow.candidacy.stand(slow.disk.term());
                    return slow.raft.role() == NodeStatus.Role.LEADER;
                });
                long term = slow.disk.term();

                group.voters.forEach(voter -> voter.failureDetector.start());

                eventually(
                        "a leader that serves",
                        () -> group.leader()
                                .filter(leader -> leader.disk.term() > term)
                                .isPresent());
                assertThat(slow.leads()).isFalse();
            } finally {
                replayed.complete(null);
            }
        }
    }
}
