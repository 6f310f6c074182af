package io.fedcat.recovery;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.change.RelocateSource;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.request.ReleaseBackup;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Table;
import io.fedcat.workers.fixture.Exported;
import io.fedcat.workers.fixture.OnOwnCatalog;
import io.fedcat.workers.fixture.Volumes;
import io.fedcat.workers.ingest.Ingester;
import io.fedcat.workers.turn.NoticedChanges;
import io.fedcat.workers.turn.Turn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an export says of the edits that a restore has undone. */
class RestoredEditsIT extends OnOwnCatalog {
    @Test
    void aLostDeleteDoesNotReachTheRowsThatGetItsOriginsAgain() {
        insert("old", 100, 101);
        shipments.ingest(ROWS, 2);
        backUp();
        insert("lost", 102);
        shipments.ingest(ROWS, 10);
        delete(LongStream.rangeClosed(1, 102).filter(id -> id != 100).toArray());
        restoreAndCheck();
        insert("new", 108);
        shipments.ingest(ROWS, 10);

        Exported exported = export();
        assertThat(rows(exported, "deleted")).containsExactly("1 loaded 1", "101 old");
        assertThat(rows(exported, "missing")).isEmpty();
    }

    @Test
    void aNewUpdateDoesNotReachTheLostRowsThatHadItsOrigins() {
        backUp();
        insert("lost", 2, 3);
        restoreAndCheck();
        insert("new", 8, 9);
        update("paid", 8, 9);

        assertThat(rows(export(), "missing")).containsExactly("2 lost", "3 lost");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everySavedRowIsMissingWhateverItsKey(boolean hasKey) {
        if (!hasKey) {
            useATableWithoutAKey();
        }
        backUp();
        insert("pen", 2, 2);
        insert("ink", 2);
        restore();

        assertThat(rows(export(), "missing")).containsExactly("2 ink", "2 pen", "2 pen");
    }

    @Test
    void aDroppedTablesDeadRowsAreNotMissing() {
        insert("old", 1, 2, 3, 4);
        delete(1);
        update("new", 2);
        backUp();
        restoreAndCheck();
        delete(4);
        Schema schema = shipments.table().schema();
        shipments.drop();
        awaitHorizon();
        shipments.collect();

        Exported exported = export();
        assertThat(exported.rows("missing", schema))
                .extracting(row -> row.get("id") + " " + row.get("status"))
                .containsExactlyInAnyOrder("2 new", "3 old");
        assertThat(exported.counts().unreadable()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSavedDeadFileThatIsLostOrDamagedMustBeGivenUpByName(boolean isLost) throws IOException {
        insert("old", 1, 2);
        backUp();
        delete(1);
        Path file = Volumes.filesIn(dir, "[.]dead$").get(0);
        Files.delete(Volumes.filesIn(dir, "[.]twin$").get(0));
        if (isLost) {
            Files.delete(file);
        } else {
            Files.writeString(file, "damaged");
        }
        restoreAndCheck();

        assertThat(export().counts().unreadable())
                .containsOnlyKeys(file.getFileName().toString());
        assertThatThrownBy(() -> Exported.recovery(shipments).discard(TableRecovery.GiveUp.NOTHING))
                .hasMessageContaining("--give-up-unreadable");
    }

    @Test
    void aDeleteThatMayNeverHaveBeenSavedIsOnlyInDoubt() {
        insert("old", 1, 2);
        backUp();
        Table table = shipments.table();
        try (Turn killed = Turn.await(shipments.context("editor"), FILES, ClaimKind.EDIT, LaneSet.NONE)) {
            shipments
                    .stores()
                    .files(table, table.source(FILES))
                    .deadFiles()
                    .write(killed.token(), changes(null, 2).killed());
        }
        restoreAndCheck();

        Exported exported = export();
        assertThat(rows(exported, "deleted")).isEmpty();
        assertThat(rows(exported, "other")).containsExactly("2 old");
    }

    @Test
    void anUpdatedRowIsNotCalledDeleted() throws IOException {
        shipments.ingest(ROWS, 3);
        backUp();
        update("paid", 1);
        update("paid", 2);
        delete(2);
        restoreAndCheck();

        Exported exported = export();
        assertThat(rows(exported, "deleted")).containsExactly("2 loaded 2");
        assertThat(rows(exported, "other")).containsExactly("1 loaded 1", "1 paid", "2 paid");
        Exported.recovery(shipments).discard(TableRecovery.GiveUp.allOf(exported.counts()));
        assertThat(export().counts().rows()).isZero();
    }

    @Test
    void aKeyWhoseLaterRecordIsYetToBePublishedIsNotCalledDeleted() {
        makeKeyed();
        shipments.ingest(LOG, 2);
        backUp();
        append("{\"id\": 1, \"status\": \"later\"}");
        shipments.ingest(LOG, 1);
        delete(0);
        restoreAndCheck();

        assertThat(rows(export(), "deleted")).containsExactly("0 loaded 0");
    }

    @Test
    void aRowThatARememberedDeleteWouldRefuseIsNotOfferedForAnIngest() {
        makeKeyed("weight");
        insert("old", 1, 2);
        delete(2);
        backUp();
        insert("again", 2, 3);
        restoreAndCheck();

        Exported exported = export();
        assertThat(rows(exported, "missing")).containsExactly("3 again");
        assertThat(rows(exported, "other")).containsExactly("2 again");
    }

    @Test
    void rowsWithoutAKeyThatWereLoadedAgainAreNotMissing() {
        useATableWithoutAKey();
        backUp();
        insert("inserted", 9);
        insert("loaded", 1, 2);
        restoreAndCheck();
        insert("loaded", 1, 2);

        assertThat(rows(export(), "missing")).containsExactly("9 inserted");
    }

    @Test
    void aDeletedRowThatWasLoadedAgainIsListed() {
        backUp();
        insert("loaded", 1, 2);
        delete(2);
        restoreAndCheck();
        insert("loaded", 1, 2);

        assertThat(rows(export(), "other")).containsExactly("2 loaded");
    }

    @Test
    void aRepeatedRelocationLeavesNoDoubtAboutADeletion() throws IOException {
        insert("old", 1, 2);
        backUp();
        delete(2);
        relocateFiles();
        restoreAndCheck();
        Table table = shipments.table();
        new NoticedChanges(shipments.client(), shipments.stores(), "operator")
                .commit(
                        table,
                        new RelocateSource(
                                table.name(),
                                table.schema().id(),
                                FILES,
                                dir.resolve("new-files").toString()))
                .orThrow();

        assertThat(rows(export(), "deleted")).containsExactly("2 old");
    }

    @Test
    void anotherLogsRowIsNotCalledDeleted() {
        backUp();
        shipments.handOff(8);
        delete(LongStream.range(0, 8).toArray());
        restoreAndCheck();
        shipments.commit(new RelocateSource(
                shipments.name(),
                shipments.table().schema().id(),
                LOG,
                dir.resolve("new-log").toString()));
        shipments.ingest(LOG, 8);

        assertThat(rows(export(), "deleted")).isEmpty();
    }

    private static List<String> rows(Exported exported, String verdict) {
        return exported.rows(verdict).stream()
                .map(row -> row.get("id") + " " + row.get("status"))
                .sorted()
                .toList();
    }

    @Test
    void aRowStoresNewRowsAreNotTakenForTheLostOnesAtTheirPositions() {
        backUp();
        shipments.ingest(ROWS, 8);
        delete(0, 1, 2, 3);
        restoreAndCheck();
        shipments.ingest(ROWS, 8);
        delete(12, 13, 14, 15);

        Exported exported = export();

        assertThat(exported.rows("missing")).extracting(row -> row.get("id")).containsExactlyInAnyOrder(4L, 5L, 6L, 7L);
        assertThat(exported.rows("deleted")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {LOG, ROWS, FILES})
    void withoutAKeyOnlyARowThatCameAfterTheBackupStandsInForAnEqualLostOne(String source) {
        useATableWithoutAKey();
        LongConsumer add = id -> {
            if (source.equals(FILES)) {
                insert("done", id);
            } else {
                new Ingester(shipments.context("ingest"), source)
                        .write(List.of(Map.of("id", id, "status", "done", "weight", 1)));
            }
        };
        add.accept(1);
        add.accept(2);
        backUp();
        update("done", 1);
        insert("done", 2, 3, 3, 3);
        restoreAndCheck();
        add.accept(3);

        Exported exported = export();

        assertThat(exported.rows("deleted")).extracting(row -> row.get("id")).containsExactly(1L);
        assertThat(exported.rows("missing")).extracting(row -> row.get("id")).containsExactlyInAnyOrder(1L, 2L, 3L, 3L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesARecordThatTheLostCatalogsLogHad(boolean isInQuarantine) {
        useATableWithoutAKey();
        backUp();
        new Ingester(shipments.context("ingest"), LOG)
                .write(List.of(
                        Map.of("id", 1L, "status", "done", "weight", 1),
                        Map.of("id", 2L, "status", "done", "weight", 1)));
        update("done", 1);
        insert("done", 2);
        if (isInQuarantine) {
            restore();
        } else {
            restoreAndCheck();
        }

        Exported exported = export();

        assertThat(exported.rows("deleted")).extracting(row -> row.get("id")).containsExactly(1L);
        assertThat(exported.rows("missing")).extracting(row -> row.get("id")).containsExactlyInAnyOrder(1L, 2L);
    }

    @Test
    void norDoesARowThatStandsForTheLostOneOfItsOwnOrigin() {
        useATableWithoutAKey();
        backUp();
        insert("done", 1, 1);
        restoreAndCheck();
        insert("done", 1);

        assertThat(export().counts().missing()).isOne();
    }

    @Test
    void aRecordThatAnAbandonedRestoreIngestedStandsInForItsRow() {
        useATableWithoutAKey();
        shipments.ingest(LOG, 1);
        backUp();
        insert("done", 7);
        restoreAndCheck();
        assertThat(export().ingestInto(LOG).counts().missing()).isOne();
        restore();
        Exported.recovery(shipments).accept();

        assertThat(export().counts().missing()).isZero();
    }

    @Test
    void whatWasDiscardedIsNotMissingAgainAfterTheNextRestore() throws IOException {
        useATableWithoutAKey();
        backUp();
        shipments.ingest(ROWS, 2);
        shipments.move(ROWS, FILES);
        restoreAndCheck();
        export().ingestInto(LOG);
        Exported.recovery(shipments).discard(TableRecovery.GiveUp.allOf(export().counts()));
        backUp();
        restoreAndCheck();

        assertThat(export().rows("missing")).isEmpty();
    }

    @Test
    void aDeletedRowThatIsLoadedAgainUnderAnotherOriginIsNamed() throws IOException {
        backUp();
        insert("shifts the origins", 9);
        insert("loaded", 1, 2, 3);
        delete(2);
        restoreAndCheck();
        insert("loaded", 1, 2, 3);

        assertThat(export().rows("other"))
                .as("the kept rows, and the table's own")
                .extracting(row -> row.get("id"))
                .containsExactlyInAnyOrder(1L, 2L, 3L, 2L);
        assertThat(Exported.recovery(shipments)
                        .discard(TableRecovery.GiveUp.allOf(export().counts()))
                        .what())
                .isNotEmpty();
    }

    @Test
    void withoutAKeyANullIsNoRepeatOfAnEmptyText() {
        useATableWithoutAKey();
        backUp();
        insert("", 1);
        restoreAndCheck();
        new Ingester(shipments.context("ingest"), LOG).write(List.of(Map.of("id", 1L, "weight", 1)));

        assertThat(export().counts().missing()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBackupWhoseDeadFileWasCollectedIsSalvagedWithTheLaterDeaths(boolean isKeyed) throws IOException {
        if (isKeyed) {
            makeKeyed();
        }
        insert("first", LongStream.range(0, 100).toArray());
        delete(1);
        backUp();
        shipments.client().submit(new ReleaseBackup()).join().orThrow();
        Path named = Volumes.filesIn(dir, "[.]dead$").get(0);
        update("second", 2);
        update("third", 2);
        delete(3);
        Map<Long, Map<String, Object>> confirmed = shipments.scan(shipments.table());
        awaitHorizon();
        shipments.collect();
        assertThat(named).doesNotExist();
        restore();
        Exported.recovery(shipments).accept();

        Exported.afterSalvage(shipments, dir).ingestInto(LOG);

        assertThat(shipments.scan(shipments.table())).isEqualTo(confirmed);
        insert("at an origin that had died", 100);
        assertThat(shipments.scan(shipments.table())).containsKey(100L);
    }
}
