package io.fedcat.server.read;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.catalog.Catalog;
import io.fedcat.model.cluster.Member;
import io.fedcat.server.state.Applied;
import io.fedcat.server.state.Checkpoint;
import io.fedcat.server.state.ReplicatedCatalog;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The test plays the voters, by answering each round with the entry that they would confirm. */
class ReadBarrierTest {
    private final EventLoop loop = new DefaultEventLoop();
    private final ReplicatedCatalog machine = new ReplicatedCatalog(Member.parse("a@localhost:1:2"));
    private final BlockingQueue<CompletableFuture<Checkpoint>> rounds = new LinkedBlockingQueue<>();
    private final ReadBarrier barrier = new ReadBarrier(
            loop,
            (troubled, reads) -> {
                CompletableFuture<Checkpoint> round = new CompletableFuture<>();
                rounds.add(round);
                return round;
            },
            machine);

    @AfterEach
    void stop() {
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    @Test
    void aReadWaitsUntilTheConfirmedEntryIsApplied() throws InterruptedException {
        apply(1);
        long ticket = barrier.ticket();

        ReplicatedCatalog leader = new ReplicatedCatalog(Member.parse("b@localhost:3:4"));
        leader.restore(machine.applied());
        leader.apply(1, 2, ByteBuffer.allocate(0), List.of());
        confirm(leader.applied().checkpoint());
        assertThat(barrier.passed()).isLessThan(ticket);

        apply(2);
        assertServed(ticket, 2);
    }

    @Test
    void whatIsAppliedButNotRevealedIsNotServed() throws InterruptedException {
        apply(1);
        long ticket = barrier.ticket();
        apply(2);
        apply(3);

        confirm(2);

        assertServed(ticket, 2);
    }

    /** Such as one that ends on a change of the voters, which no leader ever reveals. */
    @Test
    void aSnapshotBeyondTheConfirmedEntryIsNotServedEither() throws InterruptedException {
        machine.restore(new Applied(5, 0, Catalog.EMPTY));
        long ticket = barrier.ticket();

        confirm(4);
        assertThat(barrier.passed()).isLessThan(ticket);

        apply(6);
        confirm(6);
        assertServed(ticket, 6);
    }

    @Test
    void aNodeThatIsWellAheadOfItsLeaderGoesOnServing() throws InterruptedException {
        apply(1);
        apply(2);
        apply(3);
        Thread.sleep(150); // The leader is still applying the second.
        barrier.ticket();
        confirm(1);
        apply(4);
        long ticket = barrier.ticket();

        confirm(2);

        assertServed(ticket, 2);
    }

    @Test
    void aNodeWhoseReadersHaveGoneLetsGoOfTheirCatalog() throws InterruptedException {
        barrier.keepUpWhileIdle();
        apply(1);
        long ticket = barrier.ticket();
        confirm(1);
        apply(2);

        while (barrier.fresh().index() < 2) {
            confirm(2);
        }

        assertServed(ticket, 2);
    }

    @Test
    void aCatalogWithAnotherHashThanTheLeadersIsNotServed() throws InterruptedException {
        apply(1);
        long ticket = barrier.ticket();

        confirm(new Checkpoint(1, machine.applied().hash() + 1));

        assertThat(barrier.passed()).isLessThan(ticket);
        assertThat(barrier.fresh().index()).isZero();
    }

    @Test
    void aLeaderServesWhatItHasRevealedHoweverLongItsLaterEntriesWait() throws InterruptedException {
        machine.lead(1, List.of());
        apply(1);
        machine.revealOnlyWhenTold((leadership, index, commands) -> {});
        apply(2);
        Thread.sleep(350); // With no readers, the barrier then forgets the first entry.
        apply(3);
        long ticket = barrier.ticket();

        confirm(1);

        assertServed(ticket, 1);
    }

    private void apply(long index) {
        machine.apply(1, index, ByteBuffer.allocate(0), List.of());
    }

    private void confirm(long index) throws InterruptedException {
        confirm(machine.checkpoints().at(index).orElse(new Checkpoint(index, 0)));
    }

    private void confirm(Checkpoint checkpoint) throws InterruptedException {
        CompletableFuture<Checkpoint> round = requireNonNull(rounds.poll(10, TimeUnit.SECONDS), "no round began");
        loop.submit(() -> round.complete(checkpoint)).sync();
    }

    private void assertServed(long ticket, long index) {
        assertThat(barrier.passed()).isGreaterThanOrEqualTo(ticket);
        assertThat(barrier.fresh().index()).isEqualTo(index);
    }
}
