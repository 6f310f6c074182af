package io.fedcat.workers;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static io.fedcat.workers.fixture.Shipments.route;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.table.Table;
import io.fedcat.stores.location.Location;
import io.fedcat.workers.fixture.OnOneTable;
import io.fedcat.workers.fixture.Shipments;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Pace;
import io.fedcat.workers.move.Route;
import io.fedcat.workers.render.Renderer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** A pool's movers and renderers sleep until their work is due, and no longer. */
class WorkBySizeIT extends OnOneTable {
    private static final Route HOURLY = route(LOG, FILES)
            .leaving(Duration.ofMinutes(1))
            .every(Duration.ofHours(1))
            .lanesPerHandOff(64);

    @Test
    void aMoverWakesForAFirstRowAndThenWhenThatIsDue() {
        Sleep idle = Mover.firstSleep(shipments.table(), HOURLY);
        assertThat(idle.atMost()).isGreaterThan(Duration.ofDays(1));
        assertThat(idle.isEndedBy(shipments.table())).isFalse();
        shipments.ingest(LOG, 10);
        assertThat(idle.isEndedBy(shipments.table())).isTrue();

        for (int minutes : new int[] {0, 7, 31, 56}) {
            Duration age = Duration.ofMinutes(minutes);
            int wakes = 0;
            for (; shipments.positionsIn(LOG) > 0; wakes++) {
                assertThat(age).isLessThanOrEqualTo(Duration.ofMinutes(61));
                Sleep sleep = moveAfter(age);
                age = age.plus(shipments.positionsIn(LOG) > 0 ? sleep.atMost() : Duration.ZERO);
            }
            assertThat(age).isGreaterThan(Duration.ofMinutes(57));
            assertThat(wakes).isEqualTo(2);
            shipments.ingest(LOG, 10);
        }
        shipments.assertExact();
    }

    @Test
    void aMoverLooksAtItsTargetOnlyForAHandOff() throws IOException {
        shipments.ingest(LOG, 10);
        Path metadata =
                new Location(shipments.table().source(FILES).location()).path().resolve("metadata");
        Files.createFile(Files.createDirectories(metadata).resolve("v1.metadata.json"));

        moveAfter(Duration.ZERO);
        assertThatExceptionOfType(StoreException.class)
                .isThrownBy(() -> moveAfter(Duration.ofHours(2)))
                .withMessageContaining("remove_orphan_files");
    }

    @Test
    void aMoverThatPutsOffItsCheckOfTheLogSleepsOnlyUntilThen() {
        Mover mover = Mover.paced(shipments.context("mover"), HOURLY, new Pace(HOURLY));
        long began = System.nanoTime();
        mover.drain();
        assertThat(mover.sleep().orElseThrow().atMost()).isGreaterThan(Duration.ofDays(1));

        mover.drain();

        assumeTrue(System.nanoTime() - began < Duration.ofSeconds(10).toNanos());
        assertThat(mover.sleep().orElseThrow().atMost()).isLessThanOrEqualTo(Duration.ofSeconds(10));
    }

    @Test
    void manyRowsMoveBeforeTheirHour() {
        shipments.ingest(LOG, 10);
        Sleep few = moveAfter(Duration.ofMinutes(2));
        shipments.ingest(LOG, 99_000);
        assertThat(few.isEndedBy(shipments.table())).isFalse();
        shipments.ingest(LOG, 990);
        assertThat(few.isEndedBy(shipments.table())).isTrue();

        assertThat(moveAfter(Duration.ZERO).atMost()).isLessThanOrEqualTo(Duration.ofSeconds(30));
        assertThat(shipments.positionsIn(LOG)).isEqualTo(100_000);
        moveAfter(Duration.ofMinutes(2));
        assertThat(shipments.positionsIn(LOG)).isZero();
    }

    @Test
    void aShortTailIsNotRenderedAndMovedRowsLeaveTheCache() {
        Sleep idle = Renderer.firstSleep(shipments.table()).orElseThrow();
        shipments.ingest(LOG, 4000);
        assertThat(idle.isEndedBy(shipments.table())).isFalse();
        Sleep tail = render();
        assertThat(cachedRows()).isZero();

        shipments.ingest(LOG, 96);
        assertThat(idle.isEndedBy(shipments.table())).isTrue();
        assertThat(tail.isEndedBy(shipments.table())).isTrue();
        Sleep cached = render();
        Table before = shipments.table();
        assertThat(cachedRows()).isEqualTo(4096);
        assertThat(cached.isEndedBy(before)).isFalse();

        shipments.move(LOG, FILES);
        assertThat(cached.isEndedBy(shipments.table())).isTrue();
        assertThat(render().atMost()).isGreaterThan(Duration.ofDays(1));
        assertThat(shipments.stores().cache(before).available(before).pieces()).isEmpty();
        shipments.assertExact();
    }

    @Test
    void aCorrectionIsRenderedAtOnce() {
        shipments.ingest(ROWS, 5000);
        Sleep cached = render();
        assertThat(shipments.correct(Shipments.setStatus(7, "lost"))).isTrue();

        assertThat(cached.isEndedBy(shipments.table())).isTrue();
        render();
        assertThat(shipments
                        .stores()
                        .cache(shipments.table())
                        .available(shipments.table())
                        .gaps())
                .isEmpty();
        shipments.assertExact();
    }

    private Sleep moveAfter(Duration time) {
        Mover mover = new Mover(
                shipments.context("mover"), HOURLY, () -> Instant.now().plus(time), new Pace(HOURLY, HOURLY.every()));
        mover.drain();
        return mover.sleep().orElseThrow();
    }

    private Sleep render() {
        Renderer renderer = Renderer.bySize(shipments.context("renderer"));
        renderer.drain();
        return renderer.sleep().orElseThrow();
    }

    private long cachedRows() {
        Table table = shipments.table();
        return shipments.stores().cache(table).available(table).pieces().stream()
                .mapToLong(piece -> piece.file().rows())
                .sum();
    }
}
