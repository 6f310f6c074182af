package io.fedcat.workers;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static io.fedcat.workers.fixture.Shipments.route;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.codec.Json;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import io.fedcat.stores.cache.CacheDirectory;
import io.fedcat.stores.cache.CachedFile;
import io.fedcat.stores.error.FencedException;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.BatchMemory;
import io.fedcat.stores.row.BatchReader;
import io.fedcat.stores.row.Origin;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import io.fedcat.workers.event.Event;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.OnOneTable;
import io.fedcat.workers.fixture.Steps;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Pace;
import io.fedcat.workers.move.Route;
import io.fedcat.workers.publish.Publisher;
import io.fedcat.workers.turn.RowWriter;
import io.fedcat.workers.turn.Turn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A mover reads a log's next cached files while it stages these in a row store. Here a hand-off takes two of six. */
class PortionsIT extends OnOneTable {
    private final Steps steps = new Steps();

    @BeforeEach
    void publishSixSegments() {
        try (Publisher publisher =
                new Publisher(shipments.context("publisher").withSegmenting(Segmenting.ALWAYS), LOG, Duration.ZERO)) {
            // The first publish gives the log its identity.
            publish(publisher);
            shipments.move(LOG, FILES);
            for (int round = 0; round < 6; round++) {
                publish(publisher);
            }
        }
    }

    @Test
    void oneClaimServesSeveralHandOffsWhoseRowsAreCachedAtOnce() {
        mover().drain();

        assertThat(steps.of(Step.SAVED)).extracting(Event::count).containsExactly(200L, 200L, 200L);
        assertThat(steps.of(Step.SAVED).stream().map(Event::token).distinct()).hasSize(1);
        assertThat(cachedFiles()).extracting(CachedFile::rows).containsExactly(200L, 200L, 200L);
        shipments.assertExact();
    }

    @Test
    void aRefusalEndsThemAndFreesWhatWasReadAhead() {
        long free = freeMemory();
        steps.once(
                Step.COPIED,
                copied -> Turn.seize(shipments.context("operator"), LOG, ClaimKind.MOVE)
                        .close());

        assertThat(mover().round()).isFalse();

        assertThat(steps.refusals()).containsExactly("claim_ended");
        assertThat(freeMemory()).isEqualTo(free);
        mover().drain();
        assertThat(shipments.positionsIn(ROWS)).isEqualTo(600);
        shipments.assertExact();
    }

    @Test
    void aFileThatFailsAheadCostsNoEarlierHandOff() throws IOException {
        Files.delete(Path.of(
                cachedFiles().stream().map(CachedFile::path).sorted().toList().get(2)));
        Mover mover = mover();

        mover.round();
        assertThat(shipments.positionsIn(ROWS)).isEqualTo(200);

        mover.drain();
        assertThat(shipments.positionsIn(ROWS)).isEqualTo(600);
        shipments.assertExact();
    }

    @Test
    void theLogIsCheckedBeforeEachHandOffsFilesAreRead() {
        steps.once(
                Step.COPYING,
                copying -> assertThat(dir.resolve(LOG)
                                .toFile()
                                .renameTo(dir.resolve("away").toFile()))
                        .isTrue());

        assertThatThrownBy(mover()::round).isInstanceOf(StoreException.class);

        assertThat(shipments.positionsIn(ROWS)).isEqualTo(200);
    }

    @Test
    void aColumnMayBeAddedBetweenThem() {
        steps.once(Step.SAVED, saved -> shipments.alter(new SchemaEdit.Add("port", ColumnType.parse("string"))));

        Mover mover = mover();
        eventually(() -> !mover.round() && shipments.positionsIn(LOG) == 0);

        shipments.assertExact();
    }

    @Test
    void aStagingThatTheStoreRefusesLeavesNoSignedFile() {
        Table table = shipments.table();
        Projection columns = Projection.all(table, table.source(ROWS));
        Batch batch = Objects.requireNonNull(BatchReader.of(
                        columns, RowReader.of(List.of(Row.of(new Origin(LOG, 0, 0), 0, 1L, "new", 1))))
                .next());
        CacheDirectory cache =
                shipments.stores().files(table, table.source(FILES)).cache();

        try (RowWriter writer = RowWriter.await(context(), table, ROWS, Set.of(0))) {
            int before = cache.listFiles().size();
            writer.appendBatches(Map.of(0, List.of(batch)), columns);
            for (int again = 0; again < 5; again++) {
                assertThatThrownBy(() -> writer.appendBatches(Map.of(0, List.of(batch)), columns))
                        .isInstanceOf(FencedException.class);
            }

            assertThat(cache.listFiles()).hasSize(before + 1);
        }
    }

    @Test
    void aPoolsMoverGoesOnThoughAnotherFoundItsLanesHeld() {
        Route route = route(LOG, ROWS).every(Duration.ofMinutes(1)).lanesPerHandOff(2);
        Pace pace = new Pace(route, Duration.ZERO);
        InstantSource later = InstantSource.offset(InstantSource.system(), Duration.ofMinutes(2));
        Mover other = new Mover(shipments.context("other").withSegmenting(Segmenting.ALWAYS), route, later, pace);
        steps.once(Step.COPIED, copied -> assertThat(other.round()).isFalse());

        new Mover(context().withSegmenting(Segmenting.NEVER), route, later, pace).drain();

        assertThat(shipments.positionsIn(LOG)).isZero();
    }

    /** Its clock stands, so that a slow machine does not end its hand-offs early. */
    private Mover mover() {
        return new Mover(
                context(),
                route(LOG, ROWS),
                InstantSource.fixed(InstantSource.system().instant().plusSeconds(1)));
    }

    private WorkerContext context() {
        return shipments.context("mover", steps).withSegmenting(Segmenting.ALWAYS);
    }

    private void publish(Publisher publisher) {
        Table table = shipments.table();
        for (int lane = 0; lane < 4; lane++) {
            List<byte[]> some =
                    shipments.expectNew(25).stream().map(Json::write).toList();
            shipments.stores().log(table, table.source(LOG)).append(lane, some);
        }
        publisher.round();
    }

    private List<CachedFile> cachedFiles() {
        Table table = shipments.table();
        return shipments.stores().cache(table).available(table).files();
    }

    private static long freeMemory() {
        try (BatchMemory first = BatchMemory.takeHalf();
                BatchMemory second = BatchMemory.takeHalf()) {
            return first.bytes() + second.bytes();
        }
    }
}
