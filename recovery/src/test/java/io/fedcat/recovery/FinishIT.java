package io.fedcat.recovery;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Table;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.OnOwnCatalog;
import io.fedcat.workers.fixture.Shipments;
import io.fedcat.workers.fold.Folder;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.publish.Publisher;
import io.fedcat.workers.turn.Turn;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Work that another process holds up is not called done. */
class FinishIT extends OnOwnCatalog {
    @Test
    void aPublisherWaitsForTheClaim() {
        append("{\"id\": 100}");

        finishesOnlyAfter(
                () -> take(LOG, ClaimKind.WRITE, LaneSet.NONE), context -> new Publisher(context, LOG, Duration.ZERO));

        assertThat(shipments.positionsIn(LOG)).isEqualTo(1);
    }

    @Test
    void aMoverWaitsForTheClaim() {
        shipments.ingest(LOG, 20);
        Table table = shipments.table();

        finishesOnlyAfter(
                () -> take(
                        LOG,
                        ClaimKind.MOVE,
                        LaneSet.first(table.source(LOG).lanes().count())),
                context -> new Mover(context, Shipments.route(LOG, FILES)));

        assertThat(shipments.positionsIn(LOG)).isZero();
        shipments.assertExact();
    }

    @Test
    void aMoverEndsAlthoughEachHandOffIsFollowedByNewRows() {
        shipments.ingest(LOG, 20);
        LaneVector ends = shipments.table().source(LOG).lanes().end();
        AtomicInteger handOffs = new AtomicInteger();
        WorkerContext context = shipments.context("once").withListener(event -> {
            if (event.step() == Step.SAVED && handOffs.incrementAndGet() <= 2 * ends.size()) {
                shipments.ingest(LOG, 20);
            }
        });

        try (Worker mover = new Mover(context, Shipments.route(LOG, FILES))) {
            mover.finish();
        }

        assertThat(shipments.table().source(LOG).lanes().start().hasReached(ends))
                .isTrue();
        assertThat(handOffs.get()).isBetween(1, ends.size());
        shipments.assertExact();
    }

    @Test
    void aFolderWaitsForTheClaim() {
        shipments.handOff(2);

        finishesOnlyAfter(
                () -> take(FILES, ClaimKind.WRITE, LaneSet.NONE),
                context -> new Folder(context, FILES, Duration.ZERO, 0));

        assertThat(shipments.table().source(FILES).files().manifests()).isEmpty();
    }

    private Turn take(String source, ClaimKind kind, LaneSet lanes) {
        return Turn.await(shipments.context("other"), source, kind, lanes);
    }

    private void finishesOnlyAfter(Supplier<Turn> holder, Function<WorkerContext, Worker> create) {
        WorkerContext context = shipments.context("once");
        try (Worker patient = create.apply(context)) {
            CompletableFuture<Void> finished;
            try (Turn unused = holder.get()) {
                finished = CompletableFuture.runAsync(patient::finish, task -> new Thread(task).start());
                try (Worker hasty = create.apply(context.withPatience(Duration.ofMillis(300)))) {
                    assertThatThrownBy(hasty::finish).hasMessageContaining("found work left");
                }
                assertThat(finished).isNotDone();
            }
            finished.join();
        }
    }
}
