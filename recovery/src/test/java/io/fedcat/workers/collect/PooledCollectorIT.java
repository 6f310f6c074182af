package io.fedcat.workers.collect;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.SetMovePolicy;
import io.fedcat.model.request.ReleasePin;
import io.fedcat.model.table.MovePolicy;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TimeSpan;
import io.fedcat.workers.Sleep;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.OnOwnCatalog;
import io.fedcat.workers.fixture.Steps;
import io.fedcat.workers.fixture.Volumes;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Each wake makes a new collector, as a pool does after a long sleep. */
class PooledCollectorIT extends OnOwnCatalog {
    private final AtomicLong nanos = new AtomicLong();
    private final Agenda agenda = new Agenda(nanos::get);
    private Optional<Sleep> sleep = Optional.empty();

    @Test
    void anIdleTableIsSurveyedWeekly() {
        shipments.handOff(10);
        awaitHorizon();
        assertThat(surveysAtAWake()).isTrue();

        assertThat(sleep.orElseThrow().atMost()).isGreaterThan(Duration.ofDays(6));
        assertThat(sleep.orElseThrow().isEndedBy(shipments.table())).isFalse();
        pass(Duration.ofDays(6));
        assertThat(surveysAtAWake()).isFalse();
        pass(Duration.ofDays(1));
        assertThat(surveysAtAWake()).isTrue();
    }

    @Test
    void hourlyHandOffsGetARoundAfterEight() {
        moveEvery("1h");
        assertThat(surveysAtAWake()).isTrue();
        for (int hour = 1; hour < 8; hour++) {
            pass(Duration.ofHours(1));
            shipments.handOff(1);
            if (hour == 1) {
                assertThat(sleep.orElseThrow().isEndedBy(shipments.table())).isTrue();
                awaitHorizon();
            }
            assertThat(surveysAtAWake()).isFalse();
            assertThat(sleep.orElseThrow().atMost()).isLessThanOrEqualTo(Duration.ofHours(8 - hour));
        }
        pass(Duration.ofHours(1));
        awaitHorizon();

        assertThat(surveysAtAWake()).isTrue();
        assertThat(shipments.collect()).isEmpty();
        assertThat(sleep.orElseThrow().atMost()).isGreaterThan(Duration.ofDays(6));
    }

    @Test
    void aHandOffIsConfirmedBeforeItsLogForgetsItThoughAPinHoldsTheHorizon() {
        moveEvery("1h");
        assertThat(surveysAtAWake()).isTrue();
        var unused = shipments.pin("held");
        shipments.handOff(10);
        agenda.noteHandOffs(shipments.table(), () -> Duration.ofMinutes(40));
        assertThat(surveysAtAWake()).isFalse();
        assertThat(sleep.orElseThrow().atMost()).isEqualTo(Duration.ofMinutes(20));
        pass(Duration.ofMinutes(20));

        assertThat(surveysAtAWake()).isTrue();

        Table table = shipments.table();
        assertThat(shipments.stores().files(table, table.source(FILES)).confirmedRows(Long.MAX_VALUE))
                .isEqualTo(10);
        shipments.handOff(1);
        assertThat(sleep.orElseThrow().isEndedBy(shipments.table())).isTrue();
    }

    @Test
    void aDetachedStoreIsFreedAtTheHorizonWithoutPatience() {
        moveEvery("1h");
        shipments.ingest(ROWS, 5);
        shipments.move(ROWS, FILES);
        var unused = shipments.pin("held");
        shipments.commit(
                new DetachSource(shipments.name(), shipments.table().schema().id(), ROWS));
        assertThat(surveysAtAWake()).isTrue();
        assertThat(sleep.orElseThrow().horizon()).isEqualTo(shipments.table().changedAt());
        assertThat(surveysAtAWake()).isFalse();

        shipments.client().submit(new ReleasePin("held")).join().orThrow();
        awaitHorizon();

        assertThat(surveysAtAWake()).isTrue();
        assertThat(shipments.collect()).isEmpty();
    }

    @Test
    void aFailedSurveyKeepsItAwake() throws IOException {
        shipments.handOff(10);
        Files.delete(Volumes.filesIn(dir, "/data/.*parquet$").get(0));

        assertThat(surveysAtAWake()).isTrue();

        assertThat(sleep).isEmpty();
    }

    @Test
    void anEmptyTableThatWasPutOffNeedsOnlyTheCatalog() {
        pass(agenda.putOff(shipments.table()).atMost());

        assertThat(surveysAtAWake()).isFalse();
    }

    @Test
    void butNotOneThatHasTheNameOfADroppedTable() {
        shipments.handOff(10);
        shipments.createAgain();
        awaitHorizon();
        pass(agenda.putOff(shipments.table()).atMost());

        assertThat(surveysAtAWake()).isTrue();
        assertThat(shipments.collect()).isEmpty();
    }

    @Test
    void aCacheThatFillsIsTendedUntilItIsEmptied() {
        moveEvery("1h");
        assertThat(surveysAtAWake()).isTrue();
        for (int cut = 0; cut < 20; cut++) {
            shipments.ingest(LOG, 1);
            Table table = shipments.table();
            shipments.stores().cache(table).render(table);
        }
        assertThat(surveysAtAWake()).isFalse();
        pass(sleep.orElseThrow().atMost());
        assertThat(nanos.get()).isEqualTo(Agenda.LOOK_AT_CACHE_EVERY.toNanos());

        assertThat(surveysAtAWake()).isTrue();

        assertThat(sleep.orElseThrow().atMost()).isLessThan(Duration.ofHours(8));
        assertThat(agenda.cache.unusedFiles()).isGreaterThanOrEqualTo(19);
    }

    private void moveEvery(String time) {
        MovePolicy move = new MovePolicy(FILES, TimeSpan.parse("1s"), TimeSpan.parse(time));
        shipments.commit(
                new SetMovePolicy(shipments.name(), shipments.table().schema().id(), LOG, move));
        awaitHorizon();
    }

    private void pass(Duration time) {
        nanos.addAndGet(time.toNanos());
    }

    private boolean surveysAtAWake() {
        Steps steps = new Steps();
        try (PooledCollector collector = new PooledCollector(shipments.context("collector", steps), agenda)) {
            collector.drain();
            sleep = collector.sleep();
        }
        return !steps.of(Step.SURVEYED).isEmpty();
    }
}
