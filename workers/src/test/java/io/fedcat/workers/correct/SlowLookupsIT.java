package io.fedcat.workers.correct;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.fixture.OnOneTable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SlowLookupsIT extends OnOneTable {
    /** Sixteen lookups run at once, so all take 13 s. That outlasts the silence that costs a claim of three seconds. */
    private static final int LANES = 16 * 26 + 1;

    /** It waits without computing, as it would for a distant database. */
    private static void waitForTheDatabase() {
        new CompletableFuture<Boolean>()
                .completeOnTimeout(true, 500, TimeUnit.MILLISECONDS)
                .join();
    }

    @Test
    void lookupsInADistantDatabaseAreNotTakenForAHang() {
        WorkerContext context = shipments.context("corrector").withClaimTtl(Duration.ofSeconds(3));
        SourceSpec distant = SourceSpec.rows("distant", DistantDatabase.PREFIX + dir.resolve("distant"), LANES);
        shipments.commit(
                new AttachSource(shipments.name(), shipments.table().schema().id(), distant));
        shipments.ingest("distant", 20);
        AtomicInteger lookups = new AtomicInteger();
        DistantDatabase.beforeLookup = () -> {
            int number = lookups.incrementAndGet();
            if (number == 1) {
                // The first search takes no claim. After a change of schema, it is repeated under one.
                shipments.alter(new SchemaEdit.Rename("weight", "kilograms"));
            } else if (number > LANES) {
                waitForTheDatabase();
            }
        };

        assertThat(new Corrector(context, "distant").apply(List.of(Correction.deletion(Map.of("id", 7L)))))
                .isEmpty();

        assertThat(lookups).as("the lookups of one attempt").hasValue(2 * LANES);
    }
}
