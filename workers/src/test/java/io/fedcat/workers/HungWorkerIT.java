package io.fedcat.workers;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.route;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.stores.EachLane;
import io.fedcat.stores.StoreAnswers;
import io.fedcat.stores.StoreSettings;
import io.fedcat.workers.event.Listener;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.OnOneTable;
import io.fedcat.workers.fixture.Steps;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.pool.PoolOptions;
import io.fedcat.workers.pool.TablePattern;
import io.fedcat.workers.pool.WorkerPool;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** One thread hangs or fails in a process that is otherwise alive. */
class HungWorkerIT extends OnOneTable {
    @Test
    void aMoverThatHangsLosesItsClaimButOneThatIsAlwaysThatSlowFinishes() {
        shipments.ingest(LOG, 100);
        Steps steps = new Steps();
        // It is as long as the silence that costs a claim of this lifetime, and then some.
        Duration slowCall = Duration.ofSeconds(12);
        Mover mover =
                new Mover(shipments.context("slow", steps).withClaimTtl(Duration.ofSeconds(3)), route(LOG, FILES));

        steps.once(Step.COPIED, event -> hangUntil(() -> holders(ClaimKind.MOVE).isEmpty()));
        mover.round();
        assertThat(steps.refusals()).containsExactly("claim_ended");

        steps.once(Step.COPIED, event -> idle(slowCall));
        mover.round();
        assertThat(shipments.positionsIn(LOG)).isZero();
        shipments.assertExact();
    }

    @Test
    void aMoverKeepsItsClaimWhileASlowStoreAnswersOneOfItsLanes() {
        shipments.ingest(LOG, 100);
        Steps steps = new Steps();
        Mover mover =
                new Mover(shipments.context("slow", steps).withClaimTtl(Duration.ofSeconds(3)), route(LOG, FILES));

        // The last lane is the calling thread's, which then only waits.
        steps.once(Step.COPIED, event -> EachLane.map(List.of(13, 0), HungWorkerIT::getAnAnswerEachSecond));
        mover.round();

        assertThat(steps.refusals()).isEmpty();
        assertThat(shipments.positionsIn(LOG)).isZero();
    }

    @Test
    void aPoolWhosePublisherAlwaysFailsLosesTheTableToOneThatWorks() {
        shipments.produce(10);
        Listener failing = event -> {
            if (event.step() == Step.STAGED) {
                throw new StoreException("the store refuses this machine");
            }
        };
        try (WorkerPool broken = pool("broken", failing)) {
            eventually(() -> holders(ClaimKind.POOL).contains(broken.name()));
            try (WorkerPool sound = pool("sound", Listener.logging())) {
                eventually(() -> shipments.positionsIn(LOG) == 10);
                assertThat(holders(ClaimKind.POOL)).containsExactly(sound.name());
            }
        }
        shipments.assertExact();
    }

    @Test
    void theClaimsThatNewEventsWaitForEndInTimeForASuccessorToStart() {
        shipments.produce(10);
        try (WorkerPool unused = pool("first", Listener.logging())) {
            eventually(() -> shipments.positionsIn(LOG) == 10);

            assertThat(shipments.client().claims(shipments.name()).join().claims())
                    .filteredOn(claim -> claim.kind() == ClaimKind.POOL
                            || (claim.kind() == ClaimKind.WRITE
                                    && claim.source().equals(LOG)))
                    .extracting(Claim::ttlMs)
                    .containsOnly(WorkerContext.DEFAULT_CLAIM_TTL.toMillis() / 2);
        }
    }

    private static int getAnAnswerEachSecond(int answers) {
        for (int i = 0; i < answers; i++) {
            idle(Duration.ofSeconds(1));
            StoreAnswers.noteOne();
        }
        return answers;
    }

    private static void idle(Duration time) {
        new CompletableFuture<Void>()
                .completeOnTimeout(null, time.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    /** Another thread does the asking, or this one would seem busy. */
    private static void hangUntil(Callable<Boolean> condition) {
        CompletableFuture.runAsync(() -> eventually(condition), task -> new Thread(task).start())
                .join();
    }

    private WorkerPool pool(String name, Listener listener) {
        List<TablePattern> tables = List.of(TablePattern.parse(shipments.name().toString()));
        return WorkerPool.start(
                shipments.client(),
                StoreSettings.ofThisProcess(),
                new PoolOptions(name, tables, WorkerContext.DEFAULT_CLAIM_TTL, null, listener));
    }

    private List<String> holders(ClaimKind kind) {
        return shipments.client().claims(shipments.name()).join().claims().stream()
                .filter(claim -> claim.kind() == kind)
                .map(Claim::holder)
                .toList();
    }
}
