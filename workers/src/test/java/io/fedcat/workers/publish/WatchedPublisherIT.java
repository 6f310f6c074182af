package io.fedcat.workers.publish;

import static io.fedcat.workers.fixture.Shipments.LOG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.codec.Json;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.LogWatch;
import io.fedcat.workers.fixture.OnOneTable;
import io.fedcat.workers.fixture.Shipments;
import io.fedcat.workers.turn.TableClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A publisher whose process watches its log, as a pool does. */
class WatchedPublisherIT extends OnOneTable {
    private final AtomicInteger wakes = new AtomicInteger();

    @Test
    void itHasAClaimOnlyWhileEventsComeAndIsWokenUntilItHasPublishedThem() {
        try (LogWatch watch = watch();
                Publisher publisher = publisher()) {
            append(3);
            publisher.round();
            assertThat(writeClaims()).hasSize(1);

            await().pollInSameThread().atMost(Shipments.PATIENCE).until(() -> {
                publisher.round();
                return writeClaims().isEmpty();
            });
            assertThat(publisher.sleep().orElseThrow().atMost()).isGreaterThan(Duration.ofHours(1));
            wakes.set(0);
            append(2);
            await().atMost(Shipments.PATIENCE).until(() -> wakes.get() >= 3);
            publisher.round();

            shipments.assertExact();
            assertThat(watch.ends())
                    .contains(shipments.table().source(LOG).lanes().end());
        }
    }

    @Test
    void itJoinsAgainWhenItsHoldIsInDoubt() {
        try (LogWatch ignored = watch();
                Publisher publisher = publisher()) {
            publisher.round();
            log().holds().release(shipments.name(), shipments.table().changedAt());
            assertThat(log().heldFrom(4)).isEmpty();

            shipments.stores().watches().doubtHold(shipments.name(), LOG);
            publisher.round();

            assertThat(log().heldFrom(4)).isPresent();
        }
    }

    private LogWatch watch() {
        Table table = shipments.table();
        return shipments.stores().watches().watch(table, table.source(LOG), news -> wakes.incrementAndGet());
    }

    private Publisher publisher() {
        return new Publisher(shipments.context("publisher"), LOG, Duration.ZERO);
    }

    private List<Claim> writeClaims() {
        return new TableClient(shipments.context("test")).claims(LOG, ClaimKind.WRITE);
    }

    private void append(int records) {
        log().append(0, shipments.expectNew(records).stream().map(Json::write).toList());
    }

    private LogStore log() {
        Table table = shipments.table();
        return shipments.stores().log(table, table.source(LOG));
    }
}
