package io.fedcat.workers;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static io.fedcat.workers.fixture.Shipments.route;
import static io.fedcat.workers.fixture.Shipments.setStatus;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.change.AddLanes;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Table;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.event.Event;
import io.fedcat.workers.event.Listener;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.OnOneTable;
import io.fedcat.workers.fixture.Steps;
import io.fedcat.workers.fold.Folder;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Route;
import io.fedcat.workers.publish.Publisher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Phaser;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MoverIT extends OnOneTable {
    @Test
    void rowsYoungerThanTheAgeStayBehind() {
        shipments.ingest(LOG, 100);
        Instant lastOld = Instant.now().truncatedTo(ChronoUnit.MILLIS);
        Instant between = lastOld.plusMillis(2);
        eventually(() -> Instant.now().isAfter(between));
        shipments.ingest(LOG, 50);
        Route route = route(LOG, ROWS).leaving(Duration.ofHours(1)).every(Duration.ofMinutes(1));
        WorkerContext context = shipments.context("mover");

        new Mover(context, route, () -> between.plus(route.leave())).drain();
        assertThat(shipments.positionsIn(LOG)).as("old enough, but not due").isEqualTo(150);

        new Mover(context, route.every(Duration.ZERO), () -> between.plus(route.leave())).drain();
        assertThat(shipments.positionsIn(LOG)).isEqualTo(50);
        shipments.assertExact();
    }

    @Test
    void moversShareTheLanesAndANewColumnAbortsNoneOfThem() {
        shipments.ingest(LOG, 400);
        Phaser allHaveCopied = new Phaser(4) {
            @Override
            protected boolean onAdvance(int phase, int parties) {
                shipments.alter(new SchemaEdit.Add("port", ColumnType.parse("string")));
                return true;
            }
        };
        Steps steps = new Steps();
        Listener meet = event -> {
            if (event.step() == Step.COPIED) {
                allHaveCopied.arriveAndAwaitAdvance();
            }
        };
        List<Running> movers = IntStream.range(0, 4)
                .mapToObj(i -> shipments.context("mover" + i, steps.andThen(meet)))
                .map(context -> new Mover(context, route(LOG, FILES).lanesPerHandOff(1)).start())
                .toList();

        eventually(() -> shipments.positionsIn(LOG) == 0);
        movers.forEach(Running::close);

        assertThat(steps.of(Step.SAVED)).extracting(Event::worker).hasSize(4).doesNotHaveDuplicates();
        assertThat(steps.refusals()).isEmpty();
        shipments.assertExact();
    }

    @ParameterizedTest
    @ValueSource(strings = {FILES, ROWS})
    void aRowThatDoesNotFitStopsItsLaneAloneUntilTheSchemaFitsIt(String to) {
        shipments.ingest(LOG, 100);
        Table table = shipments.table();
        byte[] heavy = "{\"id\": -1, \"weight\": 5000000000}".getBytes(UTF_8);
        long position = shipments.stores().log(table, table.source(LOG)).append(2, List.of(heavy)) - 1;
        shipments.ingest(LOG, 100);
        Steps steps = new Steps();
        Mover mover = new Mover(shipments.context("mover", steps), route(LOG, to));

        eventually(() -> {
            mover.drain();
            LaneBounds log = shipments.table().source(LOG).lanes();
            return log.start().equals(log.end().with(2, position));
        });
        assertThat(steps.of(Step.LANE_STOPPED))
                .singleElement()
                .asString()
                .contains("position " + position + " of lane 2", "'weight'");

        shipments.alter(new SchemaEdit.Widen("weight", ColumnType.parse("long")));
        mover.drain();
        assertThat(shipments.positionsIn(LOG)).isZero();
        assertThat(shipments.scan(shipments.table()))
                .hasSize(201)
                .containsEntry(-1L, Map.of("id", -1L, "weight", 5_000_000_000L));
    }

    @Test
    void aDamagedRecordStopsItsLaneAloneAndOnlyUntilItIsMended() throws IOException {
        shipments.ingest(LOG, 100);
        long position = shipments.table().source(LOG).lanes().end().get(2);
        Path segment = dir.resolve(LOG).resolve("lane-2").resolve("0".repeat(19) + ".segment");
        long firstFrames = Files.size(segment);
        shipments.ingest(LOG, 100);
        shipments.ingest(LOG, 100);
        byte[] sound = Files.readAllBytes(segment);
        byte[] damaged = sound.clone();
        damaged[(int) firstFrames + 100] ^= 1;
        Files.write(segment, damaged);
        Mover mover = new Mover(shipments.context("mover"), route(LOG, FILES));

        eventually(() -> {
            mover.drain();
            LaneBounds log = shipments.table().source(LOG).lanes();
            return log.start().equals(log.end().with(2, position));
        });
        assertThat(mover.obstacle()).get().asString().contains("position " + position);

        Files.write(segment, sound);
        eventually(() -> {
            mover.drain();
            return shipments.positionsIn(LOG) == 0;
        });
        assertThat(mover.obstacle()).isEmpty();
        shipments.assertExact();
    }

    @Test
    void aDamagedRowStopsItsLaneAlone() throws IOException, SQLException {
        shipments.ingest(ROWS, 100);
        try (Stream<Path> files = Files.walk(dir.resolve(ROWS));
                Connection lane = DriverManager.getConnection("jdbc:sqlite:"
                        + files.filter(file -> file.toString().contains("lane-1")
                                        && file.toString().endsWith(".db"))
                                .findFirst()
                                .orElseThrow());
                Statement sql = lane.createStatement()) {
            sql.execute("UPDATE versions SET fedcat_checksum = fedcat_checksum + 1 WHERE fedcat_position = 7");
        }
        Mover mover = new Mover(shipments.context("mover"), route(ROWS, FILES));

        mover.drain();

        LaneBounds rows = shipments.table().source(ROWS).lanes();
        assertThat(rows.start()).isEqualTo(rows.end().with(1, 7));
        mover.drain();
        assertThat(mover.obstacle()).get().asString().contains("position 7", "fedcat salvage");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDroppedAndReAddedColumnBringsNoOldValueBack(boolean uniqueField) {
        shipments.handOff(50);
        shipments.ingest(ROWS, 50);
        shipments.ingest(LOG, 50);
        Steps steps = new Steps().once(Step.COPIED, copied -> {
            shipments.alter(new SchemaEdit.Drop("status"));
            shipments.alter(new SchemaEdit.Add("status", ColumnType.parse("string"), uniqueField));
            shipments.expectNoValuesOf("status");
            shipments.assertExact();
        });

        eventually(new Mover(shipments.context("mover", steps), route(LOG, ROWS))::round);

        assertThat(steps.refusals()).isEmpty();
        shipments.ingest(LOG, 50);
        shipments.correct(setStatus(60, "new"));
        shipments.assertExact();
        shipments.move(LOG, FILES);
        shipments.move(ROWS, FILES);
        new Folder(shipments.context("folder"), FILES, Duration.ZERO, Folder.DEFAULT_TARGET_BYTES).drain();
        shipments.assertExact();
    }

    @Test
    void aCopyThatARemapOvertakesIsMadeAgain() {
        Table table = shipments.table();
        byte[] record = "{\"id\": 1, \"status\": \"old\", \"state\": \"new\"}".getBytes(UTF_8);
        shipments.stores().log(table, table.source(LOG)).append(0, List.of(record));
        Steps steps =
                new Steps().once(Step.COPIED, copied -> shipments.alter(new SchemaEdit.Remap("status", LOG, "state")));

        try (Running publisher = new Publisher(shipments.context("publisher"), LOG, Duration.ofMillis(20)).start();
                Running mover = new Mover(shipments.context("mover", steps), route(LOG, FILES)).start()) {
            eventually(() -> !steps.of(Step.SAVED).isEmpty());
        }

        assertThat(steps.refusals()).containsExactly("schema_changed");
        shipments.expect(Map.of("id", 1L, "status", "new"));
        shipments.assertExact();
    }

    @Test
    void lanesThatAreAddedArePublishedAndMoved() {
        try (Running publisher = new Publisher(shipments.context("publisher"), LOG, Duration.ofMillis(20)).start();
                Running mover = new Mover(shipments.context("mover"), route(LOG, FILES)).start()) {
            shipments.ingest(LOG, 100);
            shipments.commit(
                    new AddLanes(shipments.name(), shipments.table().schema().id(), LOG, 4, LaneVector.zeros(3)));
            shipments.ingest(LOG, 100);
            eventually(() -> shipments.positionsIn(LOG) == 0);
        }

        assertThat(shipments.table().source(LOG).lanes().start().get(6)).isPositive();
        shipments.assertExact();
    }

    @Test
    void aRangeWhoseRowsWereAllDeletedLeavesWithoutAFile() {
        shipments.ingest(ROWS, 1);
        shipments.correct(Correction.deletion(Map.of("id", 0L)));

        shipments.move(ROWS, FILES);

        assertThat(shipments.table().source(FILES).files()).isEqualTo(FileBounds.NONE);
        shipments.assertExact();
    }
}
