package io.fedcat.workers;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static io.fedcat.workers.fixture.Shipments.route;
import static io.fedcat.workers.fixture.Shipments.setStatus;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.model.change.AddLanes;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Table;
import io.fedcat.workers.collect.Collector;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.Corrector;
import io.fedcat.workers.correct.Inbox;
import io.fedcat.workers.event.Listener;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.OnOneTable;
import io.fedcat.workers.fixture.Steps;
import io.fedcat.workers.fold.Folder;
import io.fedcat.workers.ingest.Ingester;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.publish.Publisher;
import io.fedcat.workers.turn.RowWriter;
import io.fedcat.workers.turn.Turn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CorrectorIT extends OnOneTable {
    @Test
    void aBatchAppliesInOrderAndNamesWhatItMissed() {
        shipments.ingest(ROWS, 10);
        shipments.move(ROWS, FILES);
        shipments.ingest(ROWS, 10);
        Correction hasLeft = setStatus(3, "too late");
        Correction wasDeleted = setStatus(12, "too late");
        List<Correction> applied = List.of(
                setStatus(11, "first"),
                Correction.update(Map.of("id", 11L), Map.of("weight", 5)),
                setStatus(13, "first"),
                setStatus(13, "second"),
                Correction.deletion(Map.of("id", 12L)));
        List<Correction> batch =
                Stream.concat(applied.stream(), Stream.of(hasLeft, wasDeleted)).toList();

        assertThat(new Corrector(shipments.context("corrector"), ROWS).apply(batch))
                .containsExactly(hasLeft, wasDeleted);

        applied.forEach(shipments::expectApplied);
        shipments.assertExact();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void aRowThatArrivesInAnotherLaneBeforeTheClaimIsCorrectedToo(int others) {
        try (RowWriter writer = RowWriter.await(shipments.context("first"), shipments.table(), ROWS, List.of(0))) {
            append(writer, 0, LongStream.of(7));
        }
        try (RowWriter second = RowWriter.await(shipments.context("second"), shipments.table(), ROWS, List.of(1))) {
            Steps steps = new Steps().once(Step.CLAIMED, claimed -> {
                append(second, 1, LongStream.rangeClosed(7, 7 + others));
                second.close();
            });

            assertThat(shipments.correct(Correction.deletion(Map.of("id", 7L)), steps))
                    .isTrue();
        }

        assertThat(shipments.scan(shipments.table())).hasSize(others).doesNotContainKey(7L);
    }

    @Test
    void aCorrectionLetsGoOfTheOtherLanesWhileOneStaysHeld() {
        shipments.ingest(ROWS, 10);
        Turn stuck = Turn.await(shipments.context("stuck"), ROWS, ClaimKind.WRITE, LaneSet.of(1));
        stuck.rest();
        Steps steps = new Steps().once(Step.RELEASED, released -> stuck.close());

        assertThat(shipments.correct(setStatus(3, "lost"), steps)).isTrue();

        assertThat(steps.of(Step.RELEASED).get(0).lanes()).isEqualTo(LaneSet.of(0));
        shipments.assertExact();
    }

    /** Each claim is a commit, and the writers of the lanes that were gathered first wait for all of them. */
    @Test
    void aCorrectionGathersManyLanesInFewClaims() {
        shipments.ingest(ROWS, 10);
        shipments.commit(
                new AddLanes(shipments.name(), shipments.table().schema().id(), ROWS, 2, LaneVector.zeros(254)));
        Turn busy = Turn.await(shipments.context("busy"), ROWS, ClaimKind.WRITE, LaneSet.of(1));
        busy.rest();
        Steps steps = new Steps().once(Step.CLAIMED, claimed -> busy.close());

        assertThat(shipments.correct(setStatus(3, "lost"), steps)).isTrue();

        assertThat(steps.of(Step.CLAIMED)).hasSizeBetween(2, 20);
        shipments.assertExact();
    }

    /** The two lanes are never free at once: the second is let go only once the ingest holds the first. */
    @Test
    void anIngestGathersItsLanesBesideBusyWriters() {
        Turn busy = Turn.await(shipments.context("busy"), ROWS, ClaimKind.WRITE, LaneSet.of(1));
        busy.rest();
        Steps steps = new Steps().once(Step.CLAIMED, claimed -> busy.close());

        new Ingester(shipments.context("ingest", steps), ROWS).write(shipments.expectNew(20));

        shipments.assertExact();
    }

    @Test
    void aRowThatIsDeletedBetweenTheSearchAndTheClaimIsMissed() {
        shipments.ingest(ROWS, 10);
        Turn busy = Turn.await(shipments.context("busy"), ROWS, ClaimKind.WRITE, LaneSet.of(1));
        busy.rest();
        // The first release comes once the corrector has given up waiting, and holds no lane.
        Steps steps = new Steps().once(Step.RELEASED, released -> {
            busy.close();
            shipments.correct(Correction.deletion(Map.of("id", 3L)));
        });

        assertThat(shipments.correct(setStatus(3, "too late"), steps)).isFalse();

        shipments.assertExact();
    }

    @Test
    void aRowThatTheStoreHasLostIsNotReportedAsMissed() throws IOException, SQLException {
        shipments.ingest(ROWS, 10);
        try (Stream<Path> files = Files.walk(dir.resolve(ROWS))) {
            for (Path file :
                    files.filter(each -> each.toString().endsWith(".db")).toList()) {
                try (Connection lane = DriverManager.getConnection("jdbc:sqlite:" + file);
                        Statement sql = lane.createStatement()) {
                    sql.execute("DELETE FROM versions WHERE c1 = 3");
                }
            }
        }

        assertThatThrownBy(() -> shipments.correct(setStatus(3, "lost"))).hasMessageContaining("is damaged");
    }

    @Test
    void aCorrectionThatAHandOffOvertakesIsMissedRatherThanLost() {
        shipments.ingest(ROWS, 10);
        Steps steps = new Steps().once(Step.STAGED, staged -> shipments.move(ROWS, FILES));
        Correction late = setStatus(3, "too late");

        assertThat(new Corrector(shipments.context("corrector", steps), ROWS).apply(List.of(late)))
                .containsExactly(late);

        assertThat(steps.refusals()).containsExactly("row_left");
        shipments.assertExact();
    }

    /** The worst case for a mover: a correction of the range's first row is sent during every copy. */
    @Test
    void correctionsDuringEveryCopyAreMissedAndDoNotStarveTheMover() {
        shipments.ingest(ROWS, 100);
        List<CompletableFuture<Boolean>> corrections = new ArrayList<>();
        Listener correctEachCopy = event -> {
            if (event.step() == Step.COPIED) {
                corrections.add(sendUntilDecided(setStatus(0, "during copy " + corrections.size())));
            }
        };

        eventually(new Mover(shipments.context("mover", correctEachCopy), route(ROWS, FILES))::round);

        assertThat(shipments.positionsIn(ROWS)).isZero();
        assertThat(corrections)
                .map(CompletableFuture::join)
                .as("whether each was saved")
                .containsExactly(false);
        shipments.assertExact();
    }

    /** The worst case for a corrector: a mover takes some of the batch's rows during every try. */
    @Test
    void handOffsDuringEveryTryDoNotStarveALargeBatch() {
        shipments.ingest(ROWS, 100);
        Mover mover = new Mover(shipments.context("mover"), route(ROWS, FILES).lanesPerHandOff(1));
        Listener moveALane = event -> {
            if (event.step() == Step.STAGED) {
                mover.round();
            }
        };
        List<Correction> batch =
                LongStream.range(0, 100).mapToObj(id -> setStatus(id, "lost")).toList();

        List<Correction> missed = new Corrector(shipments.context("corrector", moveALane), ROWS).apply(batch);

        assertThat(missed).hasSize(100 - (int) shipments.positionsIn(ROWS)).hasSizeBetween(1, 99);
        batch.stream().filter(correction -> !missed.contains(correction)).forEach(shipments::expectApplied);
        shipments.move(ROWS, FILES);
        shipments.assertExact();
    }

    @Test
    void aCorrectionJustBeforeTheSealMovesWithItsRow() {
        shipments.ingest(ROWS, 10);
        Steps steps = new Steps();
        // A mover last asks the time after it has read its bounds, and before it seals.
        InstantSource correctingClock = () -> {
            shipments.correct(setStatus(3, "at " + System.nanoTime()));
            return Instant.now().plusSeconds(60);
        };

        new Mover(shipments.context("mover", steps), route(ROWS, FILES), correctingClock).round();

        assertThat(steps.refusals()).isEmpty();
        assertThat(shipments.positionsIn(ROWS)).isZero();
        shipments.assertExact();
    }

    @Test
    void allWritersOfARowStoreGetOnWhileItsRowsLeave() {
        List<Running> workers = Stream.of(
                        new Publisher(shipments.context("publisher"), LOG, Duration.ofMillis(20)),
                        new Mover(shipments.context("in"), route(LOG, ROWS)),
                        new Mover(shipments.context("out"), route(ROWS, FILES).leaving(Duration.ofMillis(500))),
                        new Folder(shipments.context("folder"), FILES, Duration.ofMillis(200), 1 << 20),
                        new Collector(shipments.context("collector"), Duration.ofMillis(200)))
                .map(Worker::start)
                .toList();
        Random random = new Random(1);
        int saved = 0;
        int missed = 0;
        try {
            for (int rows = 20; saved < 60 || missed < 20; rows += 20) {
                shipments.ingest(LOG, 10);
                shipments.ingest(ROWS, 10);
                for (int back : new int[] {10, 40, 80, rows}) {
                    if (shipments.correct(setStatus(Math.max(0, rows - 1 - random.nextInt(back)), "at " + rows))) {
                        saved++;
                    } else {
                        missed++;
                    }
                }
                shipments.assertExact();
            }
            eventually(() -> shipments.positionsIn(LOG) == 0 && shipments.positionsIn(ROWS) == 0);
        } finally {
            workers.forEach(Running::close);
        }
        shipments.assertExact();
    }

    @Test
    void theInboxRejectsABadFileWholeAndGoesOn() throws IOException {
        shipments.ingest(ROWS, 10);
        Path inbox = Files.createDirectory(dir.resolve("inbox"));
        Files.writeString(inbox.resolve("1.jsonl"), """
                {"key": {"id": 1}, "set": {"status": "never"}}
                {"key": {"id": 2}, "set": {"weight": "heavy"}}
                """);
        Files.writeString(inbox.resolve("2.jsonl"), """
                {"key": {"id": 3}, "set": {"status": null}}
                {"key": {"id": 99}, "delete": true}
                """);

        new Inbox(shipments.context("corrector", new Steps()), ROWS, inbox).drain();

        assertThat(inbox.resolve("rejected/1.jsonl.error")).content().contains("in correction 2", "'weight'", "heavy");
        assertThat(inbox.resolve("done/2.jsonl.missed")).content().contains("99");
        shipments.expect(Map.of("id", 3L, "weight", 3));
        shipments.assertExact();
    }

    @ParameterizedTest
    @CsvSource({"status, weight, expected a key of [id]", "id, id, to change a key", "id, colour, found 'colour'"})
    void aCorrectionMustNameTheKeyAndSetOtherColumns(String key, String set, String message) {
        Correction correction = Correction.update(Map.of(key, "1"), Map.of(set, "1"));

        assertThatThrownBy(() -> shipments.correct(correction)).hasMessageContaining(message);
    }

    private static void append(RowWriter writer, int lane, LongStream ids) {
        Table table = writer.table();
        List<Row> rows = ids.mapToObj(id -> Row.of(new Origin(ROWS, lane, id), 0, id, "new", 1))
                .toList();
        LaneRange staged = writer.append(lane, rows, Projection.all(table, writer.source()));
        Publish publish = new Publish(
                table.name(), ROWS, writer.turn().token(), table.schema().id(), List.of(staged));
        assertThat(writer.turn().commit(List.of(publish), rows.size(), "rows")).isEmpty();
    }

    /** Returns once the correction has been saved, or refused for the first time. */
    private CompletableFuture<Boolean> sendUntilDecided(Correction correction) {
        Steps steps = new Steps();
        CompletableFuture<Boolean> saved = CompletableFuture.supplyAsync(
                () -> shipments.correct(correction, steps), task -> new Thread(task).start());
        eventually(() -> saved.isDone() || !steps.refusals().isEmpty());
        return saved;
    }
}
