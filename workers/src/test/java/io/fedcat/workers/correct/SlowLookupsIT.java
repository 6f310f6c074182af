package io.fedcat.workers.correct;

import static io.fedcat.workers.fixture.Shipments.ROWS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.claim.Claim;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.fixture.OnOneTable;
import io.fedcat.workers.turn.RowWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowLookupsIT extends OnOneTable {
    /** It outlasts the silence that costs a claim of three seconds. */
    private static final Duration LOOKING = Duration.ofSeconds(13);

    /** It waits without computing, as it would for a distant database. */
    private static boolean lookUp() {
        return new CompletableFuture<Boolean>()
                .completeOnTimeout(true, 500, TimeUnit.MILLISECONDS)
                .join();
    }

    @Test
    void lookupsInADistantDatabaseAreNotTakenForAHang() {
        WorkerContext context = shipments.context("corrector").withClaimTtl(Duration.ofSeconds(3));
        shipments.ingest(ROWS, 20);

        try (RowWriter writer = RowWriter.await(context, shipments.table(), ROWS, List.of(0))) {
            long end = System.nanoTime() + LOOKING.toNanos();
            writer.eachLane(IntStream.range(0, 4096).boxed().toList(), lane -> System.nanoTime() - end < 0 && lookUp());

            assertThat(shipments.client().claims(shipments.name()).join().claims())
                    .extracting(Claim::token)
                    .contains(writer.turn().token());
        }
    }
}
