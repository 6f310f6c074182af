package io.fedcat.server.raft;

import static io.fedcat.server.raft.Group.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.Voters;
import io.fedcat.server.storage.Position;
import io.fedcat.server.write.Forwarder;
import io.fedcat.server.write.VoterChange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An answer that the voters are already as asked binds earlier requests as much as a change does. */
class LateVoterChangeTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @Test
    void aLateRemovalDoesNotUndoAnAddThatChangedNothingEvenUnderAnotherLeader(@TempDir Path directory)
            throws IOException {
        try (Group group = new Group(directory, 3, 100_000)) {
            Voter first = group.elect(3);
            Forwarder forwarder = first.forwarder();
            Member kept = first.config.member();
            VoterChange late = asOfNow(new VoterChange(null, kept.name()), forwarder);
            forwarder.change(asOfNow(new VoterChange(kept, null), forwarder)).join();

            eventually("another leader", () -> {
                first.raft.handOverLeadership().join();
                return group.leader().filter(leader -> !leader.equals(first)).isPresent();
            });
            Forwarder next = group.leader().orElseThrow().forwarder();

            assertFails(next.change(late), "no other change of the voters");
            assertThat(next.change(asOfNow(late, next)).join().voters()).doesNotContain(kept);
        }
    }

    @Test
    void aRemovalIsNotConfirmedWhileThatVoterIsBeingAdded(@TempDir Path directory) throws IOException {
        try (Group group = new Group(directory, 3, 100_000)) {
            Voter leader = group.elect(2);
            Forwarder forwarder = leader.forwarder();
            Member newcomer = group.last().config.member();
            leader.raft.removeVoter(newcomer).join();
            group.last().start(0, new Position(leader.disk.term(), 1_000_000));
            var unused = forwarder.change(asOfNow(new VoterChange(newcomer, null), forwarder));
            eventually("the add has begun", () -> leader.raft.beingAdded().contains(newcomer));

            assertFails(forwarder.change(asOfNow(new VoterChange(null, newcomer.name()), forwarder)), "under way");
        }
    }

    private static VoterChange asOfNow(VoterChange change, Forwarder forwarder) {
        return change.unlessChangedSince(
                forwarder.change(VoterChange.NONE).join().asOf());
    }

    private static void assertFails(CompletableFuture<Voters> change, String message) {
        assertThat(change).failsWithin(PATIENCE).withThrowableThat().withMessageContaining(message);
    }
}
