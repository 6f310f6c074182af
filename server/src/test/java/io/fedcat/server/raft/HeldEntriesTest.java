package io.fedcat.server.raft;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.access.Identity;
import io.fedcat.model.request.ReleasePin;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.Submission;
import io.fedcat.server.state.ReplicatedCatalog;
import io.fedcat.server.state.RevealPolicy;
import io.fedcat.server.write.Forwarder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The test plays a busy follower that applies nothing, so the leader holds each entry back for as long as it will. */
class HeldEntriesTest {
    private static final int WRITES = 20;

    @Test
    void noWriterAndNoReaderLearnsOfAnEntryBeforeItIsRevealed(@TempDir Path directory) throws IOException {
        try (Group group = new Group(directory, 3, 1000)) {
            Voter leader = group.elect(2);
            Voter follower = group.voters.get(1 - group.voters.indexOf(leader));
            leader.write(1);
            ReplicatedCatalog machine = leader.raft.machine();
            RevealPolicy revealPolicy = requireNonNull(machine.leadership()).revealPolicy();
            Forwarder forwarder = leader.forwarder();

            for (int i = 0; i < WRITES; i++) {
                long entry = machine.appliedIndex() + 1;
                Submission request = Submission.of(RequestId.random(0), new ReleasePin("absent"));
                CompletableFuture<Long> revealedWhenAnswered = forwarder
                        .submit(Identity.ANYONE, request, Runnable::run)
                        .thenApply(unused -> revealPolicy.revealed().index());
                while (!revealedWhenAnswered.isDone()) {
                    // A new name for each write, since a laggard is not waited for twice.
                    revealPolicy.asked("laggard " + i, 0, 1000);
                    long served = follower.beginRound().join();
                    assertThat(served)
                            .isLessThanOrEqualTo(revealPolicy.revealed().index());
                }
                assertThat(revealedWhenAnswered.join()).isGreaterThanOrEqualTo(entry);
            }
        }
    }
}
