package io.fedcat.recovery;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.codec.Json;
import io.fedcat.model.request.ReleasePin;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.recovery.salvage.Salvager;
import io.fedcat.recovery.salvage.TableSalvager;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.stores.location.AllowedLocations;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.collect.Collector;
import io.fedcat.workers.collect.Trimming;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.event.Event;
import io.fedcat.workers.event.Listener;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.Shipments;
import io.fedcat.workers.fixture.Steps;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.publish.Publisher;
import io.fedcat.workers.turn.Turn;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A store is down, has lost something or is not the one that was written to. The horizon follows within seconds. */
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class BrokenStoresIT {
    @TempDir
    private static Path clusterDir;

    private static LocalCluster cluster;

    @TempDir
    private Path dir;

    private Shipments shipments;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.in(clusterDir)
                .nodes(1)
                .inMemory()
                .retention(Duration.ofSeconds(1))
                .start();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @BeforeEach
    void createTable() {
        shipments = new Shipments(cluster, dir);
    }

    @AfterEach
    void closeTable() {
        shipments.close();
    }

    @Test
    void theLogIsKeptWhileTheRowStoreThatTookItsRowsIsDown() throws IOException {
        shipments.ingest(LOG, 20);
        shipments.move(LOG, ROWS);
        Files.move(dir.resolve(ROWS), dir.resolve("away"));
        Files.createFile(dir.resolve(ROWS));

        assertCollectsNothing("because of 'rows'");

        Files.delete(dir.resolve(ROWS));
        Files.move(dir.resolve("away"), dir.resolve(ROWS));
        assertThat(shipments.collect()).contains(LOG);
        shipments.assertExact();
    }

    @Test
    void theLogIsKeptWhileADataFileIsCutShortOrGone() throws IOException {
        shipments.handOff(20);
        Path file = filesIn(FILES, ".parquet").get(0);

        Files.write(file, new byte[1]);
        assertCollectsNothing("found 1");
        Files.delete(file);
        assertCollectsNothing("no such file");
    }

    @Test
    void aLogThatWasPutBackAndRefilledToTheSameLengthIsNotTrimmed() throws IOException {
        shipments.produce(5);
        publish();
        Path segment = filesIn(LOG, ".segment").get(0);
        byte[] older = Files.readAllBytes(segment);
        shipments.produce(5);
        publish();
        shipments.move(LOG, FILES);

        shipments.stores().close();
        Files.write(segment, older);
        shipments.produce(5);

        assertCollectsNothing("truncated");
        assertThatThrownBy(this::publish).hasMessageContaining("truncated");
    }

    @Test
    void noRowsAreHandedOffIntoAnEmptyMountPoint() throws IOException {
        shipments.handOff(20);
        shipments.ingest(LOG, 20);
        Files.move(dir.resolve(FILES), dir.resolve("away"));

        assertThatThrownBy(mover(new Steps(), FILES)::drain).hasMessageContaining("mounted");

        assertThat(dir.resolve(FILES)).doesNotExist();
        assertThat(shipments.positionsIn(LOG)).isEqualTo(20);
    }

    @Test
    void aHandOffIsNotCommittedIfTheVolumeWentAwayDuringItsCopy() {
        shipments.handOff(20);
        shipments.ingest(LOG, 20);
        // A process that has not written here yet creates the directories at its first file.
        shipments.stores().close();
        Steps unmounting = new Steps()
                .once(
                        Step.COPYING,
                        copying -> assertThat(dir.resolve(FILES)
                                        .toFile()
                                        .renameTo(dir.resolve("away").toFile()))
                                .isTrue());

        assertThatThrownBy(mover(unmounting, FILES)::drain).hasMessageContaining("mounted");

        assertThat(shipments.positionsIn(LOG)).isEqualTo(20);
    }

    @Test
    void aLaneThatWasNeverWrittenIsNotCreatedOnAnotherDisk() throws IOException {
        shipments.produce(5);
        publish();
        shipments.move(LOG, ROWS);
        Table table = shipments.table();
        shipments.stores().log(table, table.source(LOG)).append(3, List.of(Json.write(Map.of("id", 99))));
        publish();
        Files.move(dir.resolve(ROWS), dir.resolve("away"));

        assertThatThrownBy(mover(new Steps(), ROWS)::drain).hasMessageContaining("lost committed writes");

        assertThat(dir.resolve(ROWS)).doesNotExist();
    }

    /** To its stores, a catalog that has forgotten hand-offs looks like one of which a higher count was confirmed. */
    @Test
    void aCatalogThatShowsFewerRowsThanWereConfirmedNeitherCollectsNorMoves() throws IOException {
        shipments.handOff(20);
        awaitHorizon();
        assertThat(shipments.collect()).contains(LOG);
        Path confirmed = filesIn(FILES, "-20").get(0);
        shipments.ingest(LOG, 20);

        Files.move(confirmed, confirmed.resolveSibling("t1-30"));

        assertCollectsNothing("gone back");
        assertThatThrownBy(new Salvager(shipments.context("operator"), ROWS)::findBrokenLanes)
                .hasMessageContaining("gone back");
        assertThatThrownBy(mover(new Steps(), FILES)::drain).hasMessageContaining("gone back");
    }

    @Test
    void aFileStoreThatOnlySeemedEmptyWhenItWasDetachedIsNotVacated() throws IOException {
        Table table = shipments.table();
        FileStore files = shipments.stores().files(table, table.source(FILES));
        // A hand-off under the first token, of which the catalog knows nothing.
        shipments.ingest(LOG, 1);
        files.write(
                1,
                Projection.all(table, table.source(FILES)),
                RowReader.of(List.of(Row.of(Origin.UNKNOWN, 0, 1L, "saved", 1))));
        files.confirm(1, 1);
        shipments.commit(new DetachSource(shipments.name(), table.schema().id(), FILES));
        awaitHorizon();

        Steps steps = new Steps();
        new Collector(shipments.context("collector", steps), Duration.ZERO).drain();

        assertThat(steps.of(Step.FAILED)).singleElement().asString().contains("gone back");
        assertThat(filesIn(FILES, ".parquet")).hasSize(1);
    }

    @Test
    void aLogIsNotTrimmedWhileAnotherTableThatReadsItHasLostItsHold() throws IOException {
        shipments.ingest(LOG, 20);
        try (Shipments slow = new Shipments(cluster, dir)) {
            publish(slow);
            Disk.deleteTree(dir.resolve(LOG).resolve("holds"));
            Trimming.permit(shipments.context("operator"), LOG, holders -> true);
            shipments.move(LOG, FILES);
            awaitHorizon();

            Steps steps = new Steps();
            new Collector(shipments.context("collector", steps), Duration.ZERO).drain();
            assertThat(slow.scan(slow.table())).hasSize(20);
            assertThat(steps.of(Step.WITHHELD)).singleElement().asString().contains("lost their holds");

            slow.move(LOG, FILES);
            long moved = slow.table().changedAt();
            await().atMost(Shipments.PATIENCE)
                    .until(() -> slow.client().clock().join().horizon() >= moved);
            assertThat(slow.collect()).contains(LOG);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".avro", ".parquet"})
    void aSalvageLeavesOutALostFileAndKeepsAllOthers(String lostKind) throws IOException {
        shipments.handOff(20);
        shipments.fold();
        List<Path> earlier = filesIn(FILES, lostKind);
        shipments.handOff(3);
        Path lost = filesIn(FILES, lostKind).stream()
                .filter(file -> !earlier.contains(file))
                .findAny()
                .orElseThrow();
        shipments.handOff(10);
        awaitHorizon();
        shipments.collect();
        Files.delete(lost);
        List<Path> left = filesIn(FILES, ".parquet");
        TableSalvager salvager = new TableSalvager(shipments.context("operator"), null);
        assertThat(salvager.findLosses().describe()).singleElement().asString().contains(lost.toString(), "3 rows");

        salvager.salvage();

        shipments.expectLost(20, 23);
        shipments.assertExact();
        shipments.handOff(5);
        shipments.fold();
        awaitHorizon();
        assertThat(shipments.collect()).doesNotContain(LOG);
        assertThat(filesIn(FILES, ".parquet")).containsAll(left);
        shipments.assertExact();
        discardKeptFiles();
        assertThat(shipments.collect()).contains(LOG);
        shipments.assertExact();
    }

    @ParameterizedTest
    @ValueSource(strings = {LOG, ROWS})
    void theLastCopyOfTheRowsOfALostFileIsKeptUntilADiscard(String source) throws IOException {
        shipments.ingest(source, 20);
        Table beforeTheMove = shipments.table();
        shipments.move(source, FILES);
        Files.delete(filesIn(FILES, ".parquet").get(0));
        new TableSalvager(shipments.context("operator"), null).salvage();
        awaitHorizon();

        assertThat(shipments.collect()).doesNotContain(source);
        assertThat(shipments.scan(beforeTheMove)).hasSize(20);

        discardKeptFiles();
        shipments.collect();
        assertThatThrownBy(() -> shipments.scan(beforeTheMove)).isInstanceOf(MissingDataException.class);
    }

    @Test
    void theLogIsKeptUntilADiscardAfterARowStoreWasSalvaged() throws IOException {
        shipments.ingest(LOG, 20);
        Table beforeTheMove = shipments.table();
        shipments.move(LOG, ROWS);
        // The collector has seen the rows arrive, and may not trim them yet.
        Table moved = shipments.table();
        shipments
                .stores()
                .log(moved, moved.source(LOG))
                .noteCheckedForCopies(moved.source(LOG).lanes());
        shipments.stores().close();
        Disk.deleteTree(dir.resolve(ROWS));
        Salvager salvager = new Salvager(shipments.context("operator"), ROWS);
        salvager.findBrokenLanes().keySet().forEach(lane -> salvager.salvage(lane, false));
        awaitHorizon();

        assertThat(shipments.collect()).doesNotContain(LOG);
        assertThat(shipments.scan(beforeTheMove.with(shipments.table().source(ROWS))))
                .hasSize(20);

        Table table = shipments.table();
        Source rows = table.source(ROWS);
        RowStore store = shipments.stores().rows(table, rows);
        assertThat(store.kept()).isNotEmpty().allMatch(what -> what.contains("logs from being trimmed"));
        store.discardKept(table.changedAt(), rows.lanes(), rows.mapping());
        assertThat(shipments.collect()).contains(LOG);
    }

    @Test
    void theLastCopyOfTheRowsOfALostFileOutlastsADrop() throws IOException {
        shipments.ingest(ROWS, 20);
        Table beforeTheMove = shipments.table();
        shipments.move(ROWS, FILES);
        Files.delete(filesIn(FILES, ".parquet").get(0));
        new TableSalvager(shipments.context("operator"), null).salvage();
        shipments.drop();
        awaitHorizonAt(shipments.client().clock().join().version());

        shipments.collect();

        assertThat(shipments.scan(beforeTheMove)).hasSize(20);
    }

    @Test
    void aSalvageDoesNotCallALogSoundThatHasLostASegmentInItsMiddle() throws IOException {
        Table table = shipments.table();
        LogStore log = shipments.stores().log(table, table.source(LOG));
        for (int id = 0; id < 3; id++) {
            log.append(0, List.of(Json.write(Map.of("id", id, "status", "x".repeat(9 << 20)))));
        }
        publish();
        Files.delete(dir.resolve(LOG).resolve("lane-0/0000000000000000001.segment"));

        assertThatThrownBy(() -> new TableSalvager(shipments.context("operator"), null).findLosses())
                .isInstanceOf(MissingDataException.class)
                .hasMessageContaining("in its middle");

        // The way out that it names must leave a collector that works.
        handOffToNowhere(LaneRange.of(0, 0, 1));
        awaitHorizon();
        shipments.collect();
        log.discardKept(shipments.client().clock().join().version());
        handOffToNowhere(LaneRange.of(0, 1, 2));
        awaitHorizon();
        shipments.collect();
        log.discardKept(shipments.client().clock().join().version());
        assertThat(shipments.collect()).contains(LOG);
    }

    private void handOffToNowhere(LaneRange range) {
        try (Turn turn = Turn.await(shipments.context("operator"), LOG, ClaimKind.MOVE, LaneSet.of(0))) {
            shipments.commit(new HandOff(
                    shipments.name(),
                    LOG,
                    turn.token(),
                    turn.table().schema().id(),
                    List.of(range),
                    new Destination.Nowhere()));
        }
    }

    @Test
    void aTableThatHasPublishedNothingKeepsItsRecordsWhenItsHoldIsLost() throws IOException {
        try (Shipments slow = new Shipments(cluster, dir)) {
            publish(slow);
            shipments.ingest(LOG, 20);
            Disk.deleteTree(dir.resolve(LOG).resolve("holds"));
            Trimming.permit(shipments.context("operator"), LOG, holders -> true);
            shipments.move(LOG, FILES);
            awaitHorizon();

            shipments.collect();

            publish(slow);
            assertThat(slow.scan(slow.table())).hasSize(20);
        }
    }

    /** The other table claims the log at its true place, at a place of its own, and through a link from there. */
    @ParameterizedTest
    @ValueSource(strings = {LOG, "evil/own", "evil/link"})
    void aTableThatHasNoWayToALogDoesNotStopItsTrimming(String place) throws IOException {
        shipments.handOff(20);
        Files.createDirectories(dir.resolve("evil/own"));
        Files.createSymbolicLink(dir.resolve("evil/link"), dir.resolve(LOG));
        TableName evil = claimTheLogAt(dir.resolve(place));
        awaitHorizon();
        String own = "test=" + dir;
        // The log then counts as a copy, which may have forgotten a real reader.
        Files.setLastModifiedTime(dir.resolve(LOG).resolve("identity"), FileTime.fromMillis(0));

        assertThat(collectWithin(own)).doesNotContain(LOG);
        assertThat(collectWithin(own, evil + "=" + dir.resolve(LOG))).doesNotContain(LOG);
        assertThat(collectWithin(own, dir + "/{namespace}")).contains(LOG);
    }

    private TableName claimTheLogAt(Path place) {
        TableName evil = new TableName("evil", shipments.name().name());
        shipments.commit(new CreateTable(
                evil,
                List.of(new ColumnSpec("id", ColumnType.parse("long"), true)),
                List.of(SourceSpec.log(LOG, place.toString(), 1))));
        WorkerContext context = WorkerContext.of(shipments.client(), shipments.stores(), evil, "evil");
        try (Turn turn = Turn.await(context, LOG, ClaimKind.WRITE, LaneSet.of(0))) {
            String identity = shipments.table().source(LOG).lanes().identity();
            shipments.commit(new Publish(
                    evil, LOG, turn.token(), turn.table().schema().id(), List.of(new LaneRange(0, 0, 1, 1)), identity));
        }
        return evil;
    }

    private List<String> collectWithin(String... locations) {
        Steps steps = new Steps();
        try (Stores stores = new Stores(StoreSettings.NONE.confinedTo(AllowedLocations.of(List.of(locations))))) {
            WorkerContext context = WorkerContext.of(shipments.client(), stores, shipments.name(), "collector");
            new Collector(context.withListener(steps), Duration.ZERO).drain();
        }
        assertThat(steps.of(Step.FAILED)).isEmpty();
        return steps.of(Step.COLLECTED).stream().map(Event::source).toList();
    }

    /** The catalog does not list a table that has published nothing, so that one stands for a table of another catalog. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTableKeepsItsRecordsWhenTheHoldsAndTheRosterAreBothLost(boolean beforeTheOtherJoins) throws IOException {
        try (Shipments slow = new Shipments(cluster, dir)) {
            publish(slow);
            if (!beforeTheOtherJoins) {
                shipments.handOff(20);
            }
            Disk.deleteTree(dir.resolve(LOG).resolve("holds"));
            Disk.deleteTree(dir.resolve(LOG).resolve("roster"));
            if (beforeTheOtherJoins) {
                shipments.handOff(20);
            }
            awaitHorizon();

            Steps steps = new Steps();
            new Collector(shipments.context("collector", steps), Duration.ZERO).drain();

            publish(slow);
            assertThat(slow.scan(slow.table())).hasSize(20);
            assertThat(steps.of(Step.WITHHELD)).singleElement().asString().contains("both lost", "table trim");
        }
    }

    @ParameterizedTest
    @CsvSource({"roster, holds", "holds, roster"})
    void aTableKeepsItsRecordsWhenTheHoldsAndTheRosterAreLostInTurn(String first, String second) throws IOException {
        try (Shipments slow = new Shipments(cluster, dir)) {
            publish(slow);
            shipments.handOff(20);
            Disk.deleteTree(dir.resolve(LOG).resolve(first));
            publish(shipments);
            Disk.deleteTree(dir.resolve(LOG).resolve(second));
            awaitHorizon();

            shipments.collect();

            publish(slow);
            assertThat(slow.scan(slow.table())).hasSize(20);
        }
    }

    @Test
    void aPinnedCutOfADetachedLogKeepsItsRecordsWhenItsHoldIsLost() throws IOException {
        shipments.ingest(LOG, 20);
        try (Shipments slow = new Shipments(cluster, dir)) {
            publish(slow);
            shipments.move(LOG, FILES);
            awaitHorizon();
            Table pinned = slow.pin("reader");
            try {
                slow.move(LOG, FILES);
                slow.commit(new DetachSource(slow.name(), slow.table().schema().id(), LOG));
                Disk.deleteTree(dir.resolve(LOG).resolve("holds"));

                shipments.collect();

                assertThat(slow.scan(pinned)).hasSize(20);
            } finally {
                slow.client().submit(new ReleasePin("reader")).join().orThrow();
            }
        }
    }

    @Test
    void recordsThatAMoverDidNotCopyAreKeptUntilADiscard() {
        shipments.produce(20);
        publish();
        Table beforeTheMove = shipments.table();
        handOffWithoutTheSecondRow(LOG);
        awaitHorizon();

        Steps steps = new Steps();
        new Collector(shipments.context("collector", steps), Duration.ZERO).drain();
        shipments.collect();

        assertThat(shipments.scan(beforeTheMove)).hasSize(20);
        assertThat(steps.of(Step.WITHHELD)).singleElement().asString().contains("did not copy", "backup discard");
        Table table = shipments.table();
        shipments
                .stores()
                .log(table, table.source(LOG))
                .discardKept(shipments.client().clock().join().version());
        assertThat(shipments.collect()).contains(LOG);
    }

    @Test
    void aRowStoreKeepsACopyOfTheRowsThatAMoverDidNotCopy() {
        shipments.ingest(ROWS, 20);
        handOffWithoutTheSecondRow(ROWS);
        awaitHorizon();

        shipments.collect();

        Table table = shipments.table();
        assertThat(shipments.stores().rows(table, table.source(ROWS)).kept())
                .singleElement()
                .asString()
                .contains("lane 0 keeps 1 versions", "kept_uncopied_1_2");
    }

    @Test
    void aLogThatIsDetachedBeforeAnyCollectionKeepsWhatAMoverDidNotCopy() {
        shipments.produce(20);
        publish();

        assertThat(keptAfterAFaultyMoveAndADetach(LOG))
                .singleElement()
                .asString()
                .contains("handed off");
    }

    @Test
    void aRowStoreThatIsDetachedBeforeAnyCollectionKeepsWhatAMoverDidNotCopy() {
        shipments.ingest(ROWS, 20);

        assertThat(keptAfterAFaultyMoveAndADetach(ROWS))
                .singleElement()
                .asString()
                .contains("kept_uncopied_1_2");
    }

    @Test
    void detachedSourcesKeepNothingIfAllWasCopiedOrDeleted() {
        shipments.ingest(LOG, 20);
        shipments.move(LOG, ROWS);
        shipments.correct(Correction.deletion(Map.of("id", 3L)));
        shipments.move(ROWS, FILES);
        Table before = shipments.table();
        List.of(LOG, ROWS).forEach(this::detach);
        awaitHorizon();

        assertThat(shipments.collect()).contains(ROWS);
        assertThat(shipments.stores().open(before, before.source(LOG)).kept()).isEmpty();
    }

    private List<String> keptAfterAFaultyMoveAndADetach(String source) {
        handOffWithoutTheSecondRow(source);
        shipments.move(source, FILES);
        Table before = shipments.table();
        detach(source);
        awaitHorizon();
        shipments.collect();
        return shipments.stores().open(before, before.source(source)).kept();
    }

    private void detach(String source) {
        shipments.commit(
                new DetachSource(shipments.name(), shipments.table().schema().id(), source));
    }

    @Test
    void rowsThatWereDeletedOrHaveMovedOnAreNotTakenForUncopied() {
        shipments.ingest(LOG, 20);
        shipments.move(LOG, ROWS);
        shipments.correct(Correction.deletion(Map.of("id", 3L)));
        shipments.move(ROWS, FILES);
        shipments.handOff(20);
        shipments.fold();
        shipments.ingest(LOG, 20);
        shipments.move(LOG, ROWS);
        shipments.correct(Correction.deletion(Map.of("id", 45L)));
        awaitHorizon();

        assertThat(shipments.collect()).contains(LOG);
        shipments.collect();

        Table table = shipments.table();
        assertThat(table.sources())
                .allMatch(
                        source -> shipments.stores().open(table, source).kept().isEmpty());
    }

    @Test
    void aFormerLogsRowsDoNotPassForTheCopiesOfRecords() {
        shipments.produce(20);
        publish();
        shipments.move(LOG, FILES);
        replaceTheLogWith(SourceSpec.log("next", dir.resolve("next").toString(), 1));
        shipments.ingest("next", 20);
        handOffWithoutTheSecondRow("next");
        awaitHorizon();

        shipments.collect();

        assertThat(keptIn("next")).isNotEmpty();
    }

    @Test
    void recordsThatMovedUnderAnEarlierNameOfTheLogAreNotTakenForUncopied() {
        shipments.handOff(20);
        Source log = shipments.table().source(LOG);
        replaceTheLogWith(SourceSpec.log("renamed", log.location(), log.lanes().count())
                .startingAt(log.lanes().end()));
        awaitHorizon();

        assertThat(shipments.collect()).contains("renamed");
        assertThat(keptIn("renamed")).isEmpty();
    }

    @Test
    void aRowThatWasDeletedInADetachedRowStoreIsNotTakenForUncopied() {
        shipments.ingest(LOG, 20);
        shipments.move(LOG, ROWS);
        shipments.correct(Correction.deletion(Map.of("id", 3L)));
        shipments.move(ROWS, FILES);
        shipments.commit(
                new DetachSource(shipments.name(), shipments.table().schema().id(), ROWS));
        awaitHorizon();

        shipments.collect();

        assertThat(keptIn(LOG)).isEmpty();
    }

    @Test
    void aLogThatIsAttachedAgainIsNotSearchedAgainForRowsThatWereDeleted() {
        try (Shipments slow = new Shipments(cluster, dir)) {
            // Its hold keeps the records.
            publish(slow);
            shipments.ingest(LOG, 20);
            shipments.move(LOG, ROWS);
            shipments.correct(Correction.deletion(Map.of("id", 3L)));
            Source log = shipments.table().source(LOG);
            awaitHorizon();
            shipments.collect();
            shipments.commit(new DetachSource(
                    shipments.name(), shipments.table().schema().id(), LOG));
            awaitHorizon();
            shipments.collect();
            SourceSpec again = SourceSpec.log(LOG, log.location(), log.lanes().count())
                    .startingAt(log.lanes().end());
            shipments.commit(new AttachSource(
                    shipments.name(), shipments.table().schema().id(), again));

            shipments.collect();

            assertThat(keptIn(LOG)).isEmpty();
        }
    }

    @Test
    void theHoldOfADroppedNamesakeDoesNotShowThatRecordsWereCopied() {
        try (Shipments slow = new Shipments(cluster, dir)) {
            publish(slow);
            shipments.produce(20);
            publish();
            shipments.move(LOG, FILES);
            awaitHorizon();
            shipments.collect();
            shipments.createAgain();
            publish();
            handOffWithoutTheSecondRow(LOG);

            shipments.collect();

            assertThat(keptIn(LOG)).isNotEmpty();
        }
    }

    @Test
    void theSearchOfALogThatWasTruncatedSinceDoesNotCountForItsNewRecords() throws IOException {
        try (Shipments slow = new Shipments(cluster, dir)) {
            publish(slow);
            shipments.produce(20);
            publish();
            shipments.move(LOG, FILES);
            awaitHorizon();
            shipments.collect();
            Files.delete(filesIn(LOG, ".segment").get(0));
            shipments.produce(5);
            detach(LOG);
            SourceSpec anew = SourceSpec.log("anew", dir.resolve(LOG).toString(), 4);
            shipments.commit(new AttachSource(
                    shipments.name(), shipments.table().schema().id(), anew, LaneSet.of(0)));
            try (Publisher publisher = new Publisher(shipments.context("publisher"), "anew", Duration.ZERO)) {
                publisher.round();
            }
            handOffWithoutTheSecondRow("anew");

            shipments.collect();

            assertThat(keptIn("anew")).isNotEmpty();
        }
    }

    @Test
    void aRowStoreKeepsItsDeletedRowsUntilTheLogsRecordsHaveBeenLookedFor() throws IOException {
        shipments.ingest(LOG, 20);
        shipments.move(LOG, ROWS);
        shipments.correct(Correction.deletion(Map.of("id", 3L)));
        awaitHorizon();
        File away = dir.resolve("away").toFile();
        Steps steps = new Steps();
        Listener failingTheLog = event -> {
            steps.on(event);
            if (event.step() == Step.COLLECTING && event.source().equals(LOG)) {
                assertThat(dir.resolve(LOG).toFile().renameTo(away)).isTrue();
            } else if (event.step() == Step.FAILED) {
                assertThat(away.renameTo(dir.resolve(LOG).toFile())).isTrue();
            }
        };
        new Collector(shipments.context("collector", failingTheLog), Duration.ZERO).round();
        assertThat(steps.of(Step.FAILED)).hasSize(1);

        shipments.collect();

        assertThat(keptIn(LOG)).isEmpty();
    }

    @Test
    void aLogIsSearchedAlsoIfNothingSaysAnyMoreWhereItWasAttached() {
        shipments.produce(20);
        publish();
        handOffWithoutTheSecondRow(LOG);
        Table before = shipments.table();
        Source log = before.source(LOG);
        // As after a detach by an earlier release, the catalog then has no first positions of the log.
        replaceTheLogWith(
                SourceSpec.log("again", log.location(), log.lanes().count()).startingAt(LaneVector.of(21, 0, 0, 0)));
        detach("again");
        awaitHorizon();

        shipments.collect();

        assertThat(shipments.stores().open(before, log).kept()).isNotEmpty();
    }

    private void replaceTheLogWith(SourceSpec next) {
        shipments.commit(
                new DetachSource(shipments.name(), shipments.table().schema().id(), LOG));
        shipments.commit(
                new AttachSource(shipments.name(), shipments.table().schema().id(), next));
    }

    private List<String> keptIn(String source) {
        Table table = shipments.table();
        return shipments.stores().open(table, table.source(source)).kept();
    }

    /** As a faulty mover does, for all that the first lane shows. */
    private void handOffWithoutTheSecondRow(String from) {
        try (Turn turn = Turn.await(shipments.context("faulty"), from, ClaimKind.MOVE, LaneSet.of(0))) {
            Table table = turn.table();
            LaneRange range = LaneRange.shownBy(table.source(from), 0);
            List<Row> rows = new ArrayList<>(shipments
                    .stores()
                    .lanes(table, table.source(from))
                    .read(range, Projection.all(table, table.source(from)))
                    .toList());
            rows.remove(1);
            Manifest copy = shipments
                    .stores()
                    .files(table, table.source(FILES))
                    .write(turn.token(), Projection.all(table, table.source(FILES)), RowReader.of(rows))
                    .orElseThrow();
            Destination into = new Destination.ToFiles(FILES, copy.path(), copy.rows());
            shipments.commit(new HandOff(
                    table.name(),
                    from,
                    turn.token(),
                    table.schema().id(),
                    List.of(range),
                    into,
                    range.length() - copy.rows()));
        }
    }

    @Test
    void aSalvageDoesNotCallALogSoundThatHasLostItsEnd() throws IOException {
        shipments.ingest(LOG, 20);
        Files.delete(filesIn(LOG, ".segment").get(0));

        assertThatThrownBy(() -> new TableSalvager(shipments.context("operator"), null).findLosses())
                .isInstanceOf(MissingDataException.class);
    }

    private void discardKeptFiles() {
        Table table = shipments.table();
        FileStore files = shipments.stores().files(table, table.source(FILES));
        assertThat(files.kept()).singleElement().asString().contains("logs and row stores");
        files.discardKept(shipments.client().retention(table.name()).join().lastToken());
    }

    @Test
    void aSalvageGivesUpNoFileThatIsListedButCannotBeRead() throws IOException {
        shipments.handOff(20);
        Files.write(filesIn(FILES, ".avro").get(0), new byte[1]);
        Table before = shipments.table();

        assertThatThrownBy(() -> new TableSalvager(shipments.context("operator"), null).salvage())
                .hasMessageContaining("move it out of the store");
        assertThat(shipments.table()).isEqualTo(before);
    }

    private Mover mover(Steps steps, String to) {
        return new Mover(shipments.context("mover", steps), Shipments.route(LOG, to));
    }

    private void publish() {
        publish(shipments);
    }

    private static void publish(Shipments shipments) {
        try (Publisher publisher = new Publisher(shipments.context("publisher"), LOG, Duration.ZERO)) {
            publisher.round();
        }
    }

    private void assertCollectsNothing(String reason) {
        awaitHorizon();
        Steps steps = new Steps();
        new Collector(shipments.context("collector", steps), Duration.ZERO).drain();
        assertThat(steps.of(Step.COLLECTING)).isEmpty();
        assertThat(steps.of(Step.FAILED)).singleElement().asString().contains("collected nothing", reason);
    }

    private void awaitHorizon() {
        awaitHorizonAt(shipments.table().changedAt());
    }

    private void awaitHorizonAt(long version) {
        await().atMost(Shipments.PATIENCE)
                .until(() -> shipments.client().clock().join().horizon() >= version);
    }

    private List<Path> filesIn(String source, String suffix) throws IOException {
        try (Stream<Path> paths = Files.walk(dir.resolve(source))) {
            return paths.filter(path -> path.toString().endsWith(suffix)).toList();
        }
    }
}
