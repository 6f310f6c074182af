package io.fedcat.server.raft;

import static io.fedcat.server.raft.Group.eventually;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import io.fedcat.catalog.Command;
import io.fedcat.model.error.CatalogException;
import io.fedcat.server.state.Entries;
import io.fedcat.server.state.Leadership;
import io.fedcat.server.state.ReplicatedCatalog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailedHandOverTest {
    /** The library leads on in the same term, and commits while a slow apply thread has yet to hear that it does. */
    @Test
    void theLeaderConfirmsNoLessThanItsFollowersHaveServedMeanwhile(@TempDir Path directory) throws IOException {
        try (Group group = new Group(directory, 3, 1000)) {
            Voter leader = group.elect(3);
            ReplicatedCatalog machine = leader.raft.machine();
            Leadership before = requireNonNull(machine.leadership());
            leader.write(1);
            long lastEntry = machine.appliedIndex() + 2;
            long served;
            group.voters.forEach(voter -> voter.tap =
                    (request, deliver) -> request instanceof TimeoutNowRequest ? Voter.lost() : deliver.get());
            CompletableFuture<Void> applyAgain = new CompletableFuture<>();
            CompletableFuture<Long> firstConfirmed = new CompletableFuture<>();
            machine.onLeaderChange((old, next) -> applyAgain.join());
            machine.onApply(() -> firstConfirmed.complete(
                    requireNonNull(machine.leadership()).revealed().index()));

            try {
                var unused = leader.raft.handOverLeadership();
                eventually("the library gives the hand-over up", () -> takesEntries(leader));
                Command.Tick tick = new Command.Tick(0, 0, 1);
                for (int i = 0; i < 2; i++) {
                    var unusedSteps = leader.raft.propose(before, Entries.tick(tick));
                }
                List<Voter> followers = group.voters.stream()
                        .filter(voter -> !voter.equals(leader))
                        .toList();
                eventually(
                        "the followers apply them",
                        () -> followers.stream()
                                .allMatch(voter -> voter.raft.machine().appliedIndex() == lastEntry));
                served = followers.get(0).beginRound().join();
            } finally {
                applyAgain.complete(null);
            }

            assertThat(firstConfirmed.join()).isGreaterThanOrEqualTo(served);
        }
    }

    private static boolean takesEntries(Voter leader) {
        try {
            return !leader.raft.liveVoters().isEmpty();
        } catch (CatalogException handingOver) {
            return false;
        }
    }
}
