package io.fedcat.recovery;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.disk.Disk;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.request.ReleaseBackup;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.recovery.restore.StoreCheck;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.bad.Sweep;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.fixture.Exported;
import io.fedcat.workers.fixture.OnOwnCatalog;
import io.fedcat.workers.fixture.Shipments;
import io.fedcat.workers.fixture.Volumes;
import io.fedcat.workers.ingest.Ingester;
import io.fedcat.workers.publish.Publisher;
import io.fedcat.workers.turn.NoticedChanges;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables, stores and columns that a backup or a snapshot does not know. */
class LaterDefinitionsIT extends OnOwnCatalog {
    @Test
    void theRowsOfATableThatCameAfterTheBackupAreFoundByItsSuccessor() throws IOException {
        CreateTable creation = shipments.creation();
        shipments.drop();
        backUp();
        shipments.commit(creation);
        insert("edited", 100);
        shipments.ingest(ROWS, 2);
        restore();
        shipments.commit(creation);

        Exported exported = export();
        assertThat(exported.rows("missing"))
                .extracting(row -> row.get("status"))
                .containsExactlyInAnyOrder("edited", "loaded 0", "loaded 1");
        exported.ingestInto(LOG);
        Exported.recovery(shipments).discard(TableRecovery.GiveUp.allOf(exported.counts()));

        assertThat(shipments.scan(shipments.table())).containsOnlyKeys(0L, 1L, 100L);
        assertThat(Exported.recovery(shipments).kept().what()).isEmpty();
        assertThat(Volumes.filesIn(dir.resolve(FILES), "/data/")).isEmpty();
    }

    @Test
    void aLaterTableWithoutNamePlatesIsFoundByItsSnapshotAndNotByAnotherTable() throws IOException {
        CreateTable creation = loseWithItsPlates(() -> {
            insert("folded", 100);
            shipments.fold();
            shipments.ingest(ROWS, 2);
        });
        TableName neighbour = TableName.parse("other.neighbour");
        shipments.commit(new CreateTable(neighbour, creation.columns(), creation.sources()));
        WorkerContext own = shipments.context("operator");
        assertThat(new TableRecovery(WorkerContext.of(own.client(), own.stores(), neighbour, "operator"))
                        .export(dir.resolve("neighbours"))
                        .rows())
                .isZero();

        Exported exported = export();
        assertThat(exported.rows("unsure"))
                .extracting(row -> row.get("status"))
                .containsExactlyInAnyOrder("folded", "loaded 0", "loaded 1");
        exported.ingestInto(LOG, "unsure");
        Exported.recovery(shipments).discard(TableRecovery.GiveUp.allOf(exported.counts()));

        assertThat(shipments.scan(shipments.table())).containsOnlyKeys(0L, 1L, 100L);
        assertThat(Exported.recovery(shipments).kept().what()).isEmpty();
        assertThat(Volumes.filesIn(dir.resolve(FILES), "/data/")).isEmpty();
    }

    @Test
    void anExportBesideALostTableWithoutANameIsUnsure() throws IOException {
        startAnewAt(FormatLevel.LEVEL_17);
        long[] lost = new long[1];
        loseWithItsPlates(() -> {
            lost[0] = shipments.table().id();
            insert("edited", 100);
            shipments.ingest(ROWS, 2);
        });

        assertThat(export().counts().doubts()).singleElement().asString().contains("[" + lost[0] + "]", "--lost-id");
    }

    @Test
    void aLaterTableThatLeftNoNameIsExportedByItsId() throws IOException {
        long[] lost = new long[1];
        loseWithItsPlates(() -> {
            lost[0] = shipments.table().id();
            insert("edited", 100);
            shipments.ingest(ROWS, 2);
        });
        TableRecovery recovery = Exported.recovery(shipments);

        assertThat(recovery.export(dir.resolve("named"), Set.of(lost[0])).unsure())
                .isEqualTo(3);
        assertThatThrownBy(() -> recovery.export(
                        dir.resolve("wrong"), Set.of(shipments.table().id())))
                .hasMessageContaining("ids from before a restore");
    }

    @ParameterizedTest
    @CsvSource({"rows, files, 2", "log, rows, 0"})
    void itsMovedRowsAreNotDoubled(String from, String to, int missing) throws IOException {
        long[] lost = new long[1];
        loseWithItsPlates(() -> {
            lost[0] = shipments.table().id();
            shipments.ingest(from, 2);
            shipments.move(from, to);
            shipments.collect();
        });
        try (Publisher publisher = new Publisher(shipments.context("publisher"), LOG, Duration.ZERO)) {
            publisher.round();
        }

        assertThat(Exported.recovery(shipments)
                        .export(dir.resolve("named"), Set.of(lost[0]))
                        .unsure())
                .isEqualTo(missing);
    }

    @Test
    void theIdOfAnotherLivingTableIsRefused() throws IOException {
        CreateTable creation = shipments.creation();
        TableName other = TableName.parse("other.neighbour");
        shipments.commit(new CreateTable(other, creation.columns(), creation.sources()));
        long living = shipments.client().cut(other).join().table().id();
        loseWithItsPlates(() -> {
            insert("edited", 100);
            shipments.ingest(ROWS, 2);
        });

        assertThatThrownBy(() -> Exported.recovery(shipments).export(dir.resolve("wrong"), Set.of(living)))
                .hasMessageContaining(other + " has the id");
    }

    @Test
    void aLostColumnsValuesDoNotGoToAColumnThatIsNamedLikeItsField() throws IOException {
        backUp();
        String field = "c" + (shipments.table().schema().columns().size() + 1);
        shipments.alter(new SchemaEdit.Add("secret", ColumnType.parse("string"), false));
        new Ingester(shipments.context("ingester"), ROWS).write(List.of(Map.of("id", 1L, "secret", "x")));
        restoreAndCheck();
        shipments.alter(new SchemaEdit.Add("first", ColumnType.parse("string"), false));
        shipments.alter(new SchemaEdit.Add(field, ColumnType.parse("string"), false));

        assertThat(export().rows("missing"))
                .singleElement()
                .satisfies(row -> assertThat(row.get(field)).isNull())
                .satisfies(row -> assertThat(row).containsEntry(field + "_", "x"));
    }

    @Test
    void aTableWithoutNamePlatesThatReplacedARestoredOneIsFound() throws IOException {
        backUp();
        shipments.drop();
        shipments.commit(shipments.creation());
        insert("folded", 100);
        shipments.fold();
        Disk.deleteTree(dir.resolve(FILES).resolve("fedcat-tables"));
        Disk.deleteTree(dir.resolve(ROWS).resolve("fedcat-tables"));
        restoreAndCheck();

        assertThat(export().rows("unsure")).extracting(row -> row.get("status")).containsExactly("folded");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itsOlderFilesGiveNoValueToTheColumnThatHasTakenAName(boolean isFoldedLast) throws IOException {
        SchemaEdit rename = new SchemaEdit.Rename("status", "former");
        SchemaEdit add = new SchemaEdit.Add("status", ColumnType.parse("string"), false);
        loseWithItsPlates(() -> {
            insert("old", 100);
            shipments.fold();
            shipments.alter(rename);
            shipments.alter(add);
            new Ingester(shipments.context("ingest"), ROWS).write(List.of(Map.of("id", 101L, "status", "new")));
            shipments.move(ROWS, FILES);
            if (isFoldedLast) {
                shipments.fold();
            }
        });
        if (isFoldedLast) {
            for (Path copied : Volumes.filesIn(dir.resolve(FILES), "/data/")) {
                // A copy may give the oldest file the newest time.
                long age = FileToken.of(copied.toString()).orElseThrow();
                Files.setLastModifiedTime(copied, FileTime.from(Instant.now().plusSeconds(3600 - age)));
            }
        }
        shipments.alter(rename);
        shipments.alter(add);

        assertThat(export().rows("unsure"))
                .extracting(row -> row.get("former") + " " + row.get("status"))
                .containsExactlyInAnyOrder("old null", "null new");
    }

    /** Leaves the stores as a release below level 14 would, and creates the table again. */
    private CreateTable loseWithItsPlates(Runnable writes) throws IOException {
        CreateTable creation = shipments.creation();
        shipments.drop();
        backUp();
        shipments.commit(creation);
        writes.run();
        for (String store : List.of(ROWS, FILES)) {
            assertThat(Disk.deleteTree(dir.resolve(store).resolve("fedcat-tables")))
                    .isPositive();
        }
        restore();
        shipments.commit(creation);
        return creation;
    }

    @Test
    void aDiscardCountsTheRowsOfAStoreThatWasAttachedAgain() {
        shipments.commit(new DetachSource(shipments.name(), schemaId(), ROWS));
        backUp();
        SourceSpec later = SourceSpec.rows("later", dir.resolve("later").toString(), 1);
        shipments.commit(new AttachSource(shipments.name(), schemaId(), later));
        shipments.ingest("later", 2);
        restoreAndCheck();
        shipments.commit(new AttachSource(shipments.name(), schemaId(), later));

        assertThatThrownBy(() -> Exported.recovery(shipments).discard(TableRecovery.GiveUp.NOTHING))
                .hasMessageContaining("--give-up 2");
    }

    @Test
    void aLostColumnsCorrectionToNullIsTheNewestVersion() {
        backUp();
        shipments.alter(new SchemaEdit.Add("note", ColumnType.parse("string"), false));
        new Ingester(shipments.context("ingest"), ROWS).write(List.of(Map.of("id", 2L, "note", "wrong")));
        shipments.correct(Correction.update(Map.of("id", 2L), Collections.singletonMap("note", null)));
        restoreAndCheck();

        assertThat(export().rows("missing")).containsExactly(Map.of("id", 2L));
    }

    @Test
    void aRecordThatWaitsForAWideningIsNotMissing() {
        useATableWithoutAKey();
        backUp();
        shipments.alter(new SchemaEdit.Widen("weight", ColumnType.parse("long")));
        new Ingester(shipments.context("ingest"), LOG).write(List.of(Map.of("id", 2L, "weight", 1L << 40)));
        restoreAndCheck();

        Exported exported = export();
        assertThat(exported.rows("missing")).isEmpty();
        assertThat(exported.rows("other")).hasSize(1);
    }

    @Test
    void aDroppedColumnsValuesDoNotGoToItsNamesake() throws IOException {
        shipments.ingest(ROWS, 1);
        shipments.move(ROWS, FILES);
        shipments.fold();
        shipments.alter(new SchemaEdit.Drop("status"));
        shipments.alter(new SchemaEdit.Add("status", ColumnType.parse("string"), false));
        for (Path snapshot : Volumes.filesIn(dir, "metadata.json$")) {
            Files.delete(snapshot);
        }

        assertThat(Exported.afterSalvage(shipments, dir).rows("missing"))
                .containsExactly(Map.of("id", 0L, "weight", 0, "status_", "loaded 0"));
    }

    @Test
    void recordsThatWereDiscardedWithTheirLogAreNotMissing() throws IOException {
        shipments.handOff(1);
        shipments.ingest(LOG, 1);
        shipments.commit(new DetachSource(shipments.name(), schemaId(), LOG, true));
        Files.delete(Volumes.filesIn(dir, "/data/.*parquet$").get(0));

        assertThat(Exported.afterSalvage(shipments, dir).rows("missing"))
                .extracting(row -> row.get("id"))
                .containsExactly(0L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKeyThatWasUsedAgainFailsTheCheckThoughTheHoldsWereLost(boolean theTableJoinedAgain) throws IOException {
        shipments.ingest(LOG, 1);
        backUp();
        shipments.alter(new SchemaEdit.Drop("status"));
        shipments.alter(new SchemaEdit.Add("note", ColumnType.parse("string"), false));
        new NoticedChanges(shipments.client(), shipments.stores(), "operator")
                .commit(
                        shipments.table(),
                        new Alter(shipments.name(), schemaId(), List.of(new SchemaEdit.Remap("note", LOG, "status"))))
                .orThrow();
        shipments.produce(1);
        Disk.deleteTree(dir.resolve(LOG).resolve("holds"));
        if (theTableJoinedAgain) {
            shipments.stores().join(shipments.table(), shipments.table().source(LOG), schemaId());
        } else {
            for (Path notice : Volumes.filesIn(dir.resolve(FILES), "/notices/")) {
                Files.delete(notice);
            }
        }
        restore();

        assertThat(Exported.recovery(shipments).check().passed()).isFalse();
    }

    @Test
    void anIngestIntoTheLogAfterTheRestoreShowsThatTheOldCatalogLives() {
        shipments.ingest(LOG, 1);
        Table backedUp = shipments.table();
        long now = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
        long aMinute = 60_000_000;
        shipments.produce(1);
        assertThat(StoreCheck.beforeTakeover(shipments.stores(), backedUp, now - aMinute, backedUp.changedAt(), false)
                        .passed())
                .isTrue();

        shipments.ingest(LOG, 1);
        assertThat(StoreCheck.beforeTakeover(
                                shipments.stores(), backedUp, now + 10 * aMinute, backedUp.changedAt(), false)
                        .passed())
                .isTrue();
        assertThat(StoreCheck.beforeTakeover(shipments.stores(), backedUp, now - aMinute, backedUp.changedAt(), false)
                        .conflicts())
                .singleElement()
                .asString()
                .contains("'log' is still in use");
    }

    @Test
    void aColumnThatTheSalvageOfAnOlderBackupErasedDoesNotReadAsNull() throws IOException {
        shipments.ingest(ROWS, 1);
        backUp();
        Path older = Files.move(dir.resolve("backup"), dir.resolve("older"));
        shipments.client().submit(new ReleaseBackup()).join().orThrow();
        shipments.correct(Shipments.setStatus(0, "corrected"));
        awaitHorizon();
        shipments.collect();
        backUp();
        Path newer = Files.move(dir.resolve("backup"), dir.resolve("newer"));
        Files.move(older, dir.resolve("backup"));
        restore();
        Exported.recovery(shipments).accept();
        shipments.alter(new SchemaEdit.Drop("status"));
        Exported.recovery(shipments).salvage(null).run(true);

        Files.move(newer, dir.resolve("backup"), StandardCopyOption.REPLACE_EXISTING);
        restore();

        assertThatThrownBy(() -> shipments.scan(shipments.table())).hasMessageContaining("has been collected");
    }

    @Test
    void aLostTablesRowsAndDeathsAreStillFoundAfterASecondRestore() {
        CreateTable creation = shipments.creation();
        shipments.drop();
        backUp();
        shipments.commit(creation);
        insert("edited", 100);
        shipments.ingest(LOG, 2);
        delete(1);
        restore();
        shipments.commit(creation);
        shipments.ingest(LOG, 1);
        backUp();
        restoreAndCheck();

        Exported exported = export();
        assertThat(exported.rows("missing")).extracting(row -> row.get("id")).containsExactly(100L);
        assertThat(exported.rows("other")).extracting(row -> row.get("id")).containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLaterTableThatWroteOnlyItsRowStoreIsFoundByItsSuccessor(boolean hasFiles) throws IOException {
        CreateTable all = shipments.creation();
        CreateTable creation =
                new CreateTable(all.table(), all.columns(), all.sources().subList(1, hasFiles ? 3 : 2));
        shipments.drop();
        backUp();
        shipments.commit(creation);
        shipments.ingest(ROWS, 2);
        restore();
        shipments.commit(creation);

        export().ingestInto(ROWS);

        shipments.assertExact();
        Exported.recovery(shipments).discard(TableRecovery.GiveUp.allOf(export().counts()));
        shipments.drop();
        awaitHorizon();
        shipments.collect();
        assertThat(Volumes.filesIn(dir.resolve(ROWS), "/")).isEmpty();
    }

    @Test
    void aLaterTablesDroppedColumnDoesNotGoToItsNamesakeAndItsRenamedOneIsFollowed() {
        CreateTable creation = shipments.creation();
        shipments.drop();
        backUp();
        shipments.commit(creation);
        insert("dropped", 1);
        shipments.alter(new SchemaEdit.Drop("status"));
        shipments.alter(new SchemaEdit.Rename("weight", "mass"));
        shipments.alter(new SchemaEdit.Add("status", ColumnType.parse("string"), false));
        new Ingester(shipments.context("ingest"), ROWS).write(List.of(Map.of("id", 2L, "status", "new")));
        restore();
        shipments.commit(creation);
        shipments.alter(new SchemaEdit.Rename("weight", "mass"));

        assertThat(export().rows("missing"))
                .containsExactlyInAnyOrder(
                        Map.of("id", 1L, "mass", 1, "status_", "dropped"), Map.of("id", 2L, "status", "new"));
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void theRowsOfATableThatWasDroppedInQuarantineAreExported(boolean isCreatedAgain, boolean isForgotten)
            throws IOException {
        insert("edited", 100);
        backUp();
        shipments.ingest(ROWS, 1);
        restore();
        Schema schema = shipments.table().schema();
        shipments.drop();
        if (isForgotten) {
            awaitHorizon();
            assertThatThrownBy(this::export).hasMessageContaining("create it again");
        }
        if (isCreatedAgain) {
            shipments.commit(shipments.creation());
        }

        assertThat(export().rows("missing", schema))
                .extracting(row -> row.get("status"))
                .containsExactlyInAnyOrder("edited", "loaded 0");
        assertThat(Volumes.filesIn(dir, "[.]fence$"))
                .as("the stores may be a living catalog's")
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLaterBadRecordIsListedThoughItsLogNoLongerShowsIt(boolean ofALaterTable) throws IOException {
        if (ofALaterTable) {
            shipments.drop();
        }
        backUp();
        if (ofALaterTable) {
            shipments.commit(shipments.creation());
        }
        Sweep.run(shipments.context("operator"));
        append("not JSON");
        shipments.handOff(1);
        restore();
        if (ofALaterTable) {
            shipments.commit(shipments.creation());
            assertThatThrownBy(
                            () -> Exported.recovery(shipments).discard(TableRecovery.GiveUp.allOf(export().counts())))
                    .hasMessageContaining("--move-to");
        } else {
            Exported.recovery(shipments).accept();
        }
        shipments.commit(new DetachSource(shipments.name(), schemaId(), LOG, true));

        KeptBadRecords records = new KeptBadRecords(shipments.context("operator"));

        assertThat(records.forEach(record -> {}, unreadable -> {})).isOne();
        records.discard();
        assertThat(Volumes.filesIn(dir, "bad-records")).isEmpty();
        Exported.recovery(shipments).discard(TableRecovery.GiveUp.allOf(export().counts()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLaterTablesBadRecordIsListedOnceBesideThoseOfItsSuccessor(boolean isLogReplaced) throws IOException {
        shipments.drop();
        backUp();
        createAndSetAside("not JSON");
        restore();
        if (isLogReplaced) {
            Files.move(dir.resolve(LOG), dir.resolve("old-log"));
        }
        createAndSetAside("nor is this");
        List<Long> positions = new ArrayList<>();

        long count = new KeptBadRecords(shipments.context("operator"))
                .forEach(record -> positions.add(record.origin().position()), unreadable -> {});

        assertThat(positions).containsExactlyInAnyOrder(0L, isLogReplaced ? 0L : 1L);
        assertThat(count).isEqualTo(2);
    }

    private void createAndSetAside(String record) {
        shipments.commit(shipments.creation());
        Sweep.run(shipments.context("operator"));
        append(record);
        try (Publisher publisher = new Publisher(shipments.context("publisher"), LOG, Duration.ZERO)) {
            publisher.round();
        }
    }

    private long schemaId() {
        return shipments.table().schema().id();
    }
}
