package io.fedcat.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.catalog.Command;
import io.fedcat.model.cluster.Member;
import io.fedcat.server.state.ReplicatedCatalog;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReplayWaitTest {
    private final ReplicatedCatalog machine = new ReplicatedCatalog(Member.parse("a@localhost:1:2"));

    @Test
    void aVoterWithoutALeaderSoonListens() {
        Instant began = Instant.now();

        ReplayWait.await(machine, 10, () -> false);

        assertThat(Duration.between(began, Instant.now())).isBetween(Duration.ofMillis(490), Duration.ofMillis(1900));
    }

    @Test
    void aVoterThatReplaysIsGivenLongerButNotForEver() throws Exception {
        applyNext();
        Instant began = Instant.now();
        CompletableFuture<Void> wait = CompletableFuture.runAsync(
                () -> ReplayWait.await(machine, Long.MAX_VALUE, () -> false), task -> new Thread(task).start());
        while (!wait.isDone() && Instant.now().isBefore(began.plusSeconds(20))) {
            applyNext();
            Thread.sleep(10);
        }

        wait.get(0, SECONDS);
        assertThat(Duration.between(began, Instant.now())).isGreaterThan(Duration.ofMillis(1990));
    }

    @Test
    void aVoterThatHasAppliedItsLogDoesNotWait() {
        applyNext();
        Instant began = Instant.now();

        ReplayWait.await(machine, 1, () -> false);

        assertThat(Duration.between(began, Instant.now())).isLessThan(Duration.ofMillis(490));
    }

    private void applyNext() {
        machine.apply(1, machine.appliedIndex() + 1, ByteBuffer.allocate(1), List.of(new Command.Tick(0, 0, 1)));
    }
}
