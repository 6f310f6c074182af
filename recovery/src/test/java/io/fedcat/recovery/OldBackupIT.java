package io.fedcat.recovery;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.row.Stamp;
import io.fedcat.local.ClusterBuilder;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.change.AddLanes;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.RelocateSource;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.codec.Json;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.recovery.restore.Quarantine;
import io.fedcat.scan.verify.Finding;
import io.fedcat.scan.verify.Verifier;
import io.fedcat.stores.Stores;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.fixture.Exported;
import io.fedcat.workers.fixture.Shipments;
import io.fedcat.workers.fold.Folder;
import io.fedcat.workers.ingest.Ingester;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.publish.Publisher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup is restored after the collector has freed what it names. Each test has a table of its own, and all share one restore. */
@SuppressWarnings("NullAway.Init") // JUnit fills the directory, and the first method the rest.
class OldBackupIT {
    private static final String ARCHIVE = "archive";
    private static final String COPY_OF_A_LOG = "copy-of-a-log";

    @TempDir
    private static Path dir;

    private static LocalCluster restored;
    private static Shipments movedToFiles;
    private static Shipments movedToRows;
    private static Shipments neverMoved;
    private static Table neverMovedAsBackedUp;
    private static Shipments lifted;
    private static Shipments quarantined;
    private static Shipments belowTheFloor;
    private static Shipments renamed;
    private static Shipments renamedWithoutKey;
    private static Shipments renamedAndRemapped;
    private static Shipments withTwoFileStores;
    private static Shipments restoredTwice;
    private static Shipments widened;
    private static Shipments lostAColumn;
    private static Shipments changedItsLog;
    private static Shipments salvagedTwice;
    private static Shipments movedTwice;
    private static Shipments narrowedTwice;
    private static Shipments unmarked;
    private static Shipments relocatedItsLog;
    private static Shipments gainedALane;
    private static Shipments regrewItsLog;
    private static Shipments remappedInPlace;

    @BeforeAll
    static void restoreAnOldBackup() throws IOException {
        Path backup = dir.resolve("backup");
        try (LocalCluster cluster = oneNode("original").start();
                Shipments toFiles = new Shipments(cluster, dir.resolve("to-files"));
                Shipments toRows = new Shipments(cluster, dir.resolve("to-rows"));
                Shipments idle = new Shipments(cluster, dir.resolve("idle"));
                Shipments letGo = new Shipments(cluster, dir.resolve("let-go"));
                Shipments toRename = new Shipments(cluster, dir.resolve("renamed"));
                Shipments keyless = new Shipments(cluster, dir.resolve("keyless"), false);
                Shipments toRemap = new Shipments(cluster, dir.resolve("remapped"), false);
                Shipments twoStores = new Shipments(cluster, dir.resolve("two-stores"));
                Shipments twice = new Shipments(cluster, dir.resolve("twice"));
                Shipments toWiden = new Shipments(cluster, dir.resolve("widened"));
                Shipments toNarrow = new Shipments(cluster, dir.resolve("narrowed"));
                Shipments twoLogs = new Shipments(cluster, dir.resolve("two-logs"));
                Shipments again = new Shipments(cluster, dir.resolve("salvaged-twice"));
                Shipments toMoveTwice = new Shipments(cluster, dir.resolve("moved-twice"));
                Shipments toNarrowTwice = new Shipments(cluster, dir.resolve("narrowed-twice"));
                Shipments noMarker = new Shipments(cluster, dir.resolve("unmarked"));
                Shipments toRelocate = new Shipments(cluster, dir.resolve("relocated"));
                Shipments toGrow = new Shipments(cluster, dir.resolve("grown"));
                Shipments toRegrow = new Shipments(cluster, dir.resolve("regrown"));
                Shipments toRemapInPlace = new Shipments(cluster, dir.resolve("remapped-in-place"), false);
                Shipments slow = new Shipments(cluster, dir.resolve("shared"));
                Shipments fast = new Shipments(cluster, dir.resolve("shared"))) {
            idle.ingest(LOG, 10);
            neverMovedAsBackedUp = idle.table();
            slow.ingest(LOG, 10);
            publish(fast);
            toFiles.handOff(20);
            toFiles.fold();
            toFiles.ingest(ROWS, 10);
            toFiles.correct(Correction.deletion(Map.of("id", 25L)));
            toFiles.ingest(LOG, 10);
            toRows.ingest(ROWS, 10);
            toRows.move(ROWS, FILES);
            toRows.ingest(LOG, 10);
            letGo.produce(20);
            publish(letGo);
            toRename.handOff(20);
            toRename.fold();
            keyless.handOff(20);
            keyless.fold();
            toRemap.handOff(20);
            toRemap.fold();
            SourceSpec archive = SourceSpec.files(
                    ARCHIVE, dir.resolve("two-stores").resolve(ARCHIVE).toString());
            twoStores.commit(new AttachSource(
                    twoStores.name(), twoStores.table().schema().id(), archive));
            twoStores.produce(20);
            publish(twoStores);
            twice.handOff(20);
            twice.fold();
            toWiden.ingest(LOG, 40);
            toNarrow.produce(20);
            publish(toNarrow);
            replaceTheLog(twoLogs);
            again.ingest(LOG, 20);
            toMoveTwice.ingest(LOG, 20);
            toNarrowTwice.ingest(ROWS, 20);
            noMarker.ingest(LOG, 10);
            toRelocate.handOff(20);
            toRelocate.fold();
            for (Shipments shipments : List.of(toRegrow, toRemapInPlace)) {
                shipments.handOff(20);
                shipments.fold();
            }
            Files.write(backup, toFiles.client().cluster().backup().join());

            letGo.move(LOG, FILES);
            // These keep the segment of the records that have moved, since they go to the same lane.
            letGo.produce(20);
            collect(letGo);
            handOffUnderAnotherName(toRename, () -> {});
            handOffUnderAnotherName(keyless, () -> keyless.alter(new SchemaEdit.Drop("weight")));
            handOffUnderAnotherName(toRemap, () -> toRemap.alter(new SchemaEdit.Remap("status", "stream", Stamp.KEY)));
            archiveACorrectedRow(twoStores);
            handOffWithANewColumn(twice);
            toWiden.commit(new AddLanes(toWiden.name(), toWiden.table().schema().id(), ROWS, 2, LaneVector.zeros(2)));
            new Mover(toWiden.context("mover"), Shipments.route(LOG, ROWS).lanesPerHandOff(1)).drain();
            assertThat(toWiden.table().source(ROWS).lanes().end().get(3)).isPositive();
            collect(toWiden);
            toNarrow.alter(new SchemaEdit.Drop("weight"));
            toNarrow.move(LOG, ROWS);
            toNarrow.produce(1);
            collect(toNarrow);
            // The record has the lane, position and key of the former log's row.
            new Ingester(twoLogs.context("ingest"), "next").write(List.of(Map.of("id", 0L, "status", "another")));
            twoLogs.ingest(ROWS, 1);
            twoLogs.move(ROWS, FILES);
            twoLogs.fold();
            collect(twoLogs);
            again.move(LOG, ROWS);
            collect(again);
            toMoveTwice.alter(new SchemaEdit.Drop("weight"));
            toMoveTwice.move(LOG, FILES);
            toMoveTwice.fold();
            toNarrowTwice.alter(new SchemaEdit.Drop("weight"));
            toNarrowTwice.move(ROWS, FILES);
            toNarrowTwice.fold();
            handOffFromACopyOfTheLog(toRelocate);
            handOffFromANewLane(toGrow);
            handOffFromALogThatThenGoesBack(toRegrow);
            toRemapInPlace.ingest(LOG, 20);
            toRemapInPlace.alter(new SchemaEdit.Remap("status", LOG, Stamp.KEY));
            toRemapInPlace.move(LOG, FILES);
            toRemapInPlace.fold();

            toFiles.alter(new SchemaEdit.Add("port", ColumnType.parse("string"), false));
            Map<String, Object> withLostColumn =
                    new HashMap<>(toFiles.expectNew(1).get(0));
            withLostColumn.put("port", "Oslo");
            new Ingester(toFiles.context("ingest"), LOG).write(List.of(withLostColumn));
            toFiles.ingest(ROWS, 4);
            toFiles.moveEverythingToFiles();
            toRows.ingest(LOG, 10);
            toRows.move(LOG, ROWS);
            fast.move(LOG, FILES);
            // Its hold moves on, but the slow table's keeps the records.
            collect(fast);
            collect(toRows);
            collect(toFiles);
            // These stay in the log too.
            toFiles.handOff(5);
            toFiles.fold();

            restored = oneNode("restored").restoring(backup).start();
            movedToFiles = new Shipments(restored, toFiles);
            movedToRows = new Shipments(restored, toRows);
            neverMoved = new Shipments(restored, idle);
            lifted = new Shipments(restored, slow);
            quarantined = new Shipments(restored, fast);
            belowTheFloor = new Shipments(restored, letGo);
            renamed = new Shipments(restored, toRename);
            renamedWithoutKey = new Shipments(restored, keyless);
            renamedAndRemapped = new Shipments(restored, toRemap);
            withTwoFileStores = new Shipments(restored, twoStores);
            restoredTwice = new Shipments(restored, twice);
            widened = new Shipments(restored, toWiden);
            lostAColumn = new Shipments(restored, toNarrow);
            changedItsLog = new Shipments(restored, twoLogs);
            relocatedItsLog = new Shipments(restored, toRelocate);
            gainedALane = new Shipments(restored, toGrow);
            regrewItsLog = new Shipments(restored, toRegrow);
            remappedInPlace = new Shipments(restored, toRemapInPlace);
            unmarked = new Shipments(restored, noMarker);
            salvagedTwice = new Shipments(restored, again);
            movedTwice = new Shipments(restored, toMoveTwice);
            narrowedTwice = new Shipments(restored, toNarrowTwice);
        }
    }

    @AfterAll
    static void stop() {
        Stream.of(movedToFiles, movedToRows, neverMoved, lifted, quarantined, belowTheFloor, renamed)
                .forEach(Shipments::close);
        Stream.of(
                        renamedWithoutKey,
                        renamedAndRemapped,
                        withTwoFileStores,
                        restoredTwice,
                        widened,
                        lostAColumn,
                        changedItsLog,
                        salvagedTwice,
                        movedTwice,
                        narrowedTwice,
                        relocatedItsLog,
                        gainedALane,
                        regrewItsLog,
                        remappedInPlace,
                        unmarked)
                .forEach(Shipments::close);
        restored.close();
    }

    @Test
    void rowsOfLaterFilesComeBackOnceThoughAWriteCameFirst() {
        accept(movedToFiles);
        // It gets the id, and so the field, of the column that was lost.
        movedToFiles.alter(new SchemaEdit.Add("berth", ColumnType.parse("string"), false));
        Exported.afterSalvage(movedToFiles, dir);
        movedToFiles.ingest(ROWS, 3);

        Exported exported = Exported.of(movedToFiles, dir);

        assertThat(exported.counts().missing()).isEqualTo(44);
        assertThatThrownBy(() -> exported.ingestInto(ROWS)).hasMessageContaining("'port'");
        movedToFiles.alter(new SchemaEdit.Add("port", ColumnType.parse("string"), false));
        movedToFiles.expectApplied(Correction.update(Map.of("id", 40L), Map.of("port", "Oslo")));
        exported.ingestInto(ROWS);
        assertGoesOn(movedToFiles);
    }

    @Test
    void rowsComeBackFromTheLaterPositionsOfARowStore() {
        accept(movedToRows);

        assertThat(salvage(movedToRows).counts().missing()).isEqualTo(20);
        assertGoesOn(movedToRows);
    }

    @Test
    void recordsThatACollectorHasLetGoButThatCanBeReadStayInTheTable() throws IOException {
        accept(belowTheFloor);

        salvage(belowTheFloor);

        publish(belowTheFloor);
        belowTheFloor.assertExact();

        Path backup = Files.write(
                dir.resolve("after-the-salvage"),
                belowTheFloor.client().cluster().backup().join());
        try (LocalCluster again = oneNode("below-the-floor").restoring(backup).start();
                Shipments shipments = new Shipments(again, belowTheFloor)) {
            assertThat(Quarantine.of(shipments.client())
                            .orElseThrow()
                            .checkAndLift(shipments.name())
                            .missing())
                    .isEmpty();
            shipments.assertExact();
        }
    }

    @Test
    void recordsThatMovedUnderAnotherNameOfTheLogShowOnce() {
        accept(renamed);

        Exported exported = salvage(renamed);

        publish(renamed);
        renamed.assertExact();
        assertThat(exported.counts().other()).isEqualTo(20);
    }

    @Test
    void recordsWithoutAKeyThatMovedUnderAnotherNameAndLostAColumnShowOnce() {
        accept(renamedWithoutKey);

        assertEachShowsOnceOrIsExported(renamedWithoutKey);
    }

    @Test
    void recordsWithoutAKeyThatMovedUnderAnotherNameAndMappingShowOnce() {
        accept(renamedAndRemapped);

        assertEachShowsOnceOrIsExported(renamedAndRemapped);
    }

    @Test
    void aCorrectionThatIsOnlyInTheSecondFileStoreIsExported() {
        accept(withTwoFileStores);

        Exported exported = salvage(withTwoFileStores);

        assertThat(exported.rows("other")).containsExactly(Map.of("id", 3L, "status", "corrected", "weight", 3));
        withTwoFileStores.move(LOG, ROWS);
        withTwoFileStores.correct(Shipments.setStatus(3, "corrected"));
        withTwoFileStores.assertExact();
    }

    @Test
    void aColumnThatWasAddedBetweenTwoRestoresDoesNotShowALostColumnsValues() throws IOException {
        accept(restoredTwice);
        restoredTwice.alter(new SchemaEdit.Add("berth", ColumnType.parse("string"), false));
        Path backup = Files.write(
                dir.resolve("second-backup"),
                restoredTwice.client().cluster().backup().join());
        try (LocalCluster again = oneNode("again").restoring(backup).start();
                Shipments shipments = new Shipments(again, restoredTwice)) {
            accept(shipments);

            Exported exported = Exported.afterSalvage(shipments, dir);

            shipments.alter(new SchemaEdit.Add("port", ColumnType.parse("string"), false));
            shipments.expectApplied(Correction.update(Map.of("id", 20L), Map.of("port", "Oslo")));
            exported.ingestInto(ROWS);
            shipments.assertExact();
        }
    }

    @Test
    void movedRowsThatTheLogDoesNotReachComeBackOnce() {
        accept(relocatedItsLog);

        salvage(relocatedItsLog);

        relocatedItsLog.assertExact();
    }

    @Test
    void movedRowsWhosePositionsTheLogHasGivenToOthersComeBack() {
        Quarantine.of(regrewItsLog.client()).orElseThrow().accept(regrewItsLog.name());

        assertThat(salvage(regrewItsLog).counts().missing()).isEqualTo(10);

        regrewItsLog.assertExact();
    }

    @Test
    void aRowThatMovedUnderALaterMappingIsStillTakenForItsRecord() {
        Quarantine.of(remappedInPlace.client()).orElseThrow().accept(remappedInPlace.name());

        salvage(remappedInPlace);

        publish(remappedInPlace);
        remappedInPlace.assertExact();
    }

    @Test
    void aRowOfALaneThatTheLogGainedAfterTheBackupComesBackThoughAWriteCameFirst() {
        accept(gainedALane);
        gainedALane.ingest(ROWS, 1);

        salvage(gainedALane);

        assertGoesOn(gainedALane);
    }

    @Test
    void rowsComeBackFromLanesThatTheRowStoreWasGivenAfterTheBackup() {
        accept(widened);

        assertThat(salvage(widened).counts().missing()).isEqualTo(40);
        assertGoesOn(widened);
    }

    @Test
    void aColumnThatWasDroppedAfterTheBackupGetsItsValuesFromTheLog() {
        accept(lostAColumn);

        salvage(lostAColumn);

        publish(lostAColumn);
        lostAColumn.assertExact();
    }

    @Test
    void aFormerLogsRowIsNotTakenForARecordOfThePresentOne() {
        accept(changedItsLog);

        assertThat(Exported.afterSalvage(changedItsLog, dir).rows("other"))
                .containsExactly(Map.of("id", 0L, "status", "loaded 0", "weight", 0));
    }

    @Test
    void rowsComeBackAgainWhenTheSameBackupIsRestoredAfterASalvage() {
        accept(salvagedTwice);
        salvage(salvagedTwice);
        // This erases the rows from the lanes.
        salvagedTwice.ingest(ROWS, 20);
        try (LocalCluster cluster =
                        oneNode("same-backup").restoring(dir.resolve("backup")).start();
                Shipments shipments = new Shipments(cluster, salvagedTwice)) {
            accept(shipments);

            salvage(shipments);

            shipments.assertExact();
        }
    }

    @Test
    void aColumnThatWasDroppedAfterTheBackupGetsItsValuesFromAnEarlierRestore() {
        Quarantine quarantine = Quarantine.of(movedTwice.client()).orElseThrow();
        assertThat(quarantine.checkAndLift(movedTwice.name()).passed()).isTrue();
        movedTwice.move(LOG, FILES);
        movedTwice.fold();
        collect(movedTwice);
        try (LocalCluster cluster =
                        oneNode("once-more").restoring(dir.resolve("backup")).start();
                Shipments shipments = new Shipments(cluster, movedTwice)) {
            accept(shipments);

            salvage(shipments);

            shipments.assertExact();
        }
    }

    @Test
    void theValuesOfTwoLostCatalogsThatEachDroppedAColumnAreAllExported() {
        Quarantine quarantine = Quarantine.of(narrowedTwice.client()).orElseThrow();
        assertThat(quarantine.checkAndLift(narrowedTwice.name()).passed()).isTrue();
        Collection<Map<String, Object>> whole =
                narrowedTwice.scan(narrowedTwice.table()).values();
        narrowedTwice.alter(new SchemaEdit.Drop("status"));
        narrowedTwice.move(ROWS, FILES);
        narrowedTwice.fold();
        // The lanes are collected only once they have been written to.
        List<Map<String, Object>> later = LongStream.range(100, 120)
                .mapToObj(id -> Map.<String, Object>of("id", id))
                .toList();
        new Ingester(narrowedTwice.context("ingest"), ROWS).write(later);
        collect(narrowedTwice);
        try (LocalCluster cluster =
                        oneNode("after-both").restoring(dir.resolve("backup")).start();
                Shipments shipments = new Shipments(cluster, narrowedTwice)) {
            accept(shipments);

            Exported exported = Exported.afterSalvage(shipments, dir);

            Map<Object, Map<String, Object>> joined = new HashMap<>();
            Stream.concat(exported.rows("missing").stream(), exported.rows("other").stream())
                    .forEach(row -> joined.computeIfAbsent(row.get("id"), id -> new HashMap<>())
                            .putAll(row));
            assertThat(joined.values()).hasSize(40).containsAll(whole).containsAll(later);
            assertThat(exported.counts().missing()).isEqualTo(40);
        }
    }

    @Test
    void aStoreThatHadNoMarkerTakesNoFirstRowsInAnEmptyMountPoint() throws IOException {
        Quarantine quarantine = Quarantine.of(unmarked.client()).orElseThrow();
        assertThat(quarantine.checkAndLift(unmarked.name()).passed()).isTrue();
        assertThat(quarantine.markUnwrittenStores(unmarked.name())).isEmpty();
        Path files = dir.resolve("unmarked").resolve(FILES);
        Path away = Files.move(files, dir.resolve("unmounted"));

        assertThatThrownBy(new Mover(unmarked.context("mover"), Shipments.route(LOG, FILES))::drain)
                .hasMessageContaining("mounted");

        Files.move(away, files);
        assertGoesOn(unmarked);
    }

    @Test
    void aTableThatIsLiftedFirstTrimsNothingThatAnotherInQuarantineShows() {
        assertThat(Quarantine.of(lifted.client())
                        .orElseThrow()
                        .checkAndLift(lifted.name())
                        .passed())
                .isTrue();
        lifted.move(LOG, FILES);
        collect(lifted);

        assertThat(quarantined.scan(quarantined.table())).hasSize(10);
    }

    @Test
    void aNewTableDoesNotEndTheHoldOfTheOneThatHadItsNameBeforeTheRestore() {
        neverMoved.createAgain();
        publish(neverMoved);
        neverMoved.move(LOG, FILES);
        collect(neverMoved);

        assertThat(neverMoved.scan(neverMovedAsBackedUp)).hasSize(10);
    }

    private static void handOffUnderAnotherName(Shipments shipments, Runnable beforeTheLastMove) {
        Source log = shipments.table().source(LOG);
        shipments.commit(
                new DetachSource(shipments.name(), shipments.table().schema().id(), LOG));
        SourceSpec stream = SourceSpec.log("stream", log.location(), log.lanes().count())
                .startingAt(log.lanes().end());
        shipments.commit(
                new AttachSource(shipments.name(), shipments.table().schema().id(), stream));
        shipments.ingest("stream", 20);
        shipments.move("stream", FILES);
        shipments.fold();
        collect(shipments);
        shipments.ingest("stream", 20);
        beforeTheLastMove.run();
        shipments.move("stream", FILES);
        shipments.fold();
    }

    private static void replaceTheLog(Shipments shipments) {
        shipments.produce(1);
        publish(shipments);
        shipments.move(LOG, FILES);
        shipments.fold();
        shipments.commit(
                new DetachSource(shipments.name(), shipments.table().schema().id(), LOG));
        SourceSpec next = SourceSpec.log("next", dir.resolve("next").toString(), 1);
        shipments.commit(
                new AttachSource(shipments.name(), shipments.table().schema().id(), next));
    }

    private static void archiveACorrectedRow(Shipments shipments) {
        shipments.move(LOG, ROWS);
        shipments.correct(Shipments.setStatus(3, "corrected"));
        shipments.move(ROWS, ARCHIVE);
        new Folder(shipments.context("folder"), ARCHIVE, Duration.ZERO, Folder.DEFAULT_TARGET_BYTES).drain();
        // These keep the segment of the records that have moved.
        shipments.produce(20);
        collect(shipments);
    }

    private static void handOffWithANewColumn(Shipments shipments) {
        shipments.alter(new SchemaEdit.Add("port", ColumnType.parse("string"), false));
        Map<String, Object> row = new HashMap<>(shipments.expectNew(1).get(0));
        row.put("port", "Oslo");
        new Ingester(shipments.context("ingest"), LOG).write(List.of(row));
        shipments.move(LOG, FILES);
        shipments.fold();
        collect(shipments);
    }

    private static void handOffFromACopyOfTheLog(Shipments shipments) throws IOException {
        Path log = Path.of(shipments.table().source(LOG).location());
        copyTree(log, dir.resolve(COPY_OF_A_LOG));
        relocateTheLog(shipments);
        shipments.handOff(20);
        shipments.fold();
        collect(shipments);
    }

    private static void handOffFromALogThatThenGoesBack(Shipments shipments) throws IOException {
        Path log = Path.of(shipments.table().source(LOG).location());
        Path older = dir.resolve("older-log");
        copyTree(log, older);
        shipments.produce(10);
        publish(shipments);
        shipments.move(LOG, FILES);
        shipments.fold();
        Disk.deleteTree(log);
        Files.move(older, log);
        Table table = shipments.table();
        // The fixture's own stores remember the files that are gone.
        try (Stores stores = new Stores()) {
            stores.log(table, table.source(LOG))
                    .append(0, shipments.expectNew(15).stream().map(Json::write).toList());
        }
    }

    private static void copyTree(Path from, Path to) throws IOException {
        try (Stream<Path> paths = Files.walk(from)) {
            for (Path path : paths.toList()) {
                Files.copy(path, to.resolve(from.relativize(path)));
            }
        }
    }

    private static void relocateTheLog(Shipments shipments) {
        shipments.commit(new RelocateSource(
                shipments.name(),
                shipments.table().schema().id(),
                LOG,
                dir.resolve(COPY_OF_A_LOG).toString()));
    }

    private static void handOffFromANewLane(Shipments shipments) {
        shipments.commit(
                new AddLanes(shipments.name(), shipments.table().schema().id(), LOG, 4, LaneVector.zeros(1)));
        Table table = shipments.table();
        shipments
                .stores()
                .log(table, table.source(LOG))
                .append(4, List.of(Json.write(shipments.expectNew(1).get(0))));
        publish(shipments);
        shipments.move(LOG, FILES);
        shipments.fold();
        collect(shipments);
    }

    private static void publish(Shipments shipments) {
        try (Publisher publisher = new Publisher(shipments.context("publisher"), LOG, Duration.ZERO)) {
            publisher.round();
        }
    }

    private static ClusterBuilder oneNode(String name) {
        return LocalCluster.in(dir.resolve(name)).nodes(1).inMemory().retention(Duration.ofSeconds(1));
    }

    private static void accept(Shipments shipments) {
        Quarantine quarantine = Quarantine.of(shipments.client()).orElseThrow();
        assertThat(quarantine.checkAndLift(shipments.name()).missing()).isNotEmpty();
        assertThat(quarantine.accept(shipments.name())).isEmpty();
    }

    /** Then ingests the missing rows of an export. */
    private static Exported salvage(Shipments shipments) {
        return Exported.afterSalvage(shipments, dir).ingestInto(ROWS);
    }

    /** Without a key, nothing says whether a row of an unknown source is a record of the log. So it is not called missing. */
    private static void assertEachShowsOnceOrIsExported(Shipments shipments) {
        Exported exported = salvage(shipments);

        assertThat(shipments.scan(shipments.table())).hasSize(40);
        shipments.assertExactWith(exported.rows("other"));
    }

    private static void assertGoesOn(Shipments shipments) {
        shipments.ingest(LOG, 8);
        shipments.ingest(ROWS, 8);
        shipments.assertExact();
        shipments.moveEverythingToFiles();
        collect(shipments);
        shipments.assertExact();
        assertThat(Verifier.verify(shipments.stores(), shipments.table()).findings())
                .allMatch(finding -> finding.kind() == Finding.Kind.DELETED);
    }

    private static void collect(Shipments shipments) {
        long version = shipments.table().changedAt();
        await().atMost(Shipments.PATIENCE)
                .until(() -> shipments.client().clock().join().horizon() >= version);
        shipments.collect();
    }
}
