package io.fedcat.recovery;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.table.Source;
import io.fedcat.stores.hold.Board;
import io.fedcat.workers.fixture.Exported;
import io.fedcat.workers.fixture.OnOwnCatalog;
import io.fedcat.workers.fixture.Volumes;
import io.fedcat.workers.ingest.Ingester;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Without a key, only a discard's own notes can tell that a row was ingested from an earlier export. */
class DiscardedRowsIT extends OnOwnCatalog {
    @BeforeEach
    void dropTheKey() {
        useATableWithoutAKey();
    }

    @ParameterizedTest
    @CsvSource({"log, false", "rows, false", "log, true", "rows, true"})
    void theNextSalvageMissesEachRowOnce(String source, boolean isRestoredBetween) throws IOException {
        shipments.ingest(source, 2);
        moveAndLoseAll(source);
        Exported.afterSalvage(shipments, dir).ingestInto(source);
        shipments.ingest(source, 2);
        shipments.move(source, FILES);
        discard();
        if (isRestoredBetween) {
            backUp();
            restoreAndCheck();
            discard();
        }
        moveAndLoseAll(source);

        Exported second = Exported.afterSalvage(shipments, dir);

        assertThat(idsIn(second, "missing")).containsExactlyInAnyOrder(0L, 1L, 2L, 3L);
        assertThat(idsIn(second, "other")).containsExactlyInAnyOrder(0L, 1L);
    }

    @ParameterizedTest
    @CsvSource({"log", "rows"})
    void aRowIsMissingThoughALostCatalogsCopyOfItWasDiscarded(String source) throws IOException {
        shipments.ingest(source, 2);
        backUp();
        shipments.move(source, FILES);
        restoreAndCheck();
        discard();
        List<Path> discarded = dataFiles();
        shipments.move(source, FILES);
        for (Path file : dataFiles()) {
            if (!discarded.contains(file)) {
                Files.delete(file);
            }
        }

        assertThat(idsIn(Exported.afterSalvage(shipments, dir), "missing")).containsExactlyInAnyOrder(0L, 1L);
    }

    @ParameterizedTest
    @CsvSource({"log, false", "rows, false", "log, true"})
    void anExportIsUnsureAfterADiscardThatLeftNoNotes(String source, boolean isOneDeleted) throws IOException {
        shipments.ingest(source, 2);
        moveAndLoseAll(source);
        Exported.afterSalvage(shipments, dir).ingestInto(source);
        shipments.ingest(source, 2);
        shipments.move(source, FILES);
        discard();
        removeTheDiscardsNotes();
        if (isOneDeleted) {
            delete(0);
        }
        moveAndLoseAll(source);

        assertUnsureOf(isOneDeleted ? List.of(1L, 2L, 3L) : List.of(0L, 1L, 2L, 3L));
    }

    @Test
    void soIsThatOfAnInheritedTableAfterAnyDiscard() throws IOException {
        startAnewAt(FormatLevel.LEVEL_17);
        useATableWithoutAKey();
        shipments.client().cluster().raiseLevel(FormatLevel.NEWEST).join();
        shipments.ingest(LOG, 2);
        moveAndLoseAll(LOG);
        Exported.afterSalvage(shipments, dir).ingestInto(LOG);
        discard();
        moveAndLoseAll(LOG);

        assertUnsureOf(List.of(0L, 1L));
    }

    private void assertUnsureOf(List<Long> lost) throws IOException {
        Exported exported = Exported.afterSalvage(shipments, dir);
        assertThat(exported.directory().resolve("missing")).doesNotExist();
        assertThat(idsIn(exported, "unsure")).containsAll(lost);
        TableRecovery recovery = Exported.recovery(shipments);
        assertThatThrownBy(() -> recovery.discard(
                        new TableRecovery.GiveUp(exported.counts().rows(), Set.of())))
                .hasMessageContaining("--give-up-unsure");
        discard();
        assertThat(recovery.kept().what()).isEmpty();
    }

    @Test
    void equalRowsAreAllMissingAfterEachSalvage() throws IOException {
        new Ingester(shipments.context("ingest"), LOG).write(List.of(Map.of("id", 7L), Map.of("id", 7L)));
        for (int round = 0; round < 2; round++) {
            moveAndLoseAll(LOG);
            Exported exported = Exported.afterSalvage(shipments, dir);
            assertThat(idsIn(exported, "missing")).containsExactly(7L, 7L);
            exported.ingestInto(LOG);
            discard();
        }
    }

    @Test
    void aRestoredTablesCollectorDoesNotKeepThemAgain() throws IOException {
        shipments.ingest(ROWS, 2);
        moveAndLoseAll(ROWS);
        Exported.afterSalvage(shipments, dir).ingestInto(ROWS);
        discard();
        backUp();
        restoreAndCheck();
        discard();
        backUp();

        shipments.collect();

        assertThat(Exported.recovery(shipments).kept().what()).isEmpty();
    }

    @Test
    void anotherRowThatARestoreGivesTheSameOriginIsMissing() throws IOException {
        backUp();
        shipments.ingest(ROWS, 8);
        moveAndLoseAll(ROWS);
        Exported.afterSalvage(shipments, dir);
        discard();
        restoreAndCheck();
        discard();
        shipments.ingest(ROWS, 8);
        moveAndLoseAll(ROWS);

        assertThat(Exported.afterSalvage(shipments, dir).counts().missing()).isEqualTo(8);
    }

    @Test
    void aNoteThatWasCutShortIsPassedOver() throws IOException {
        shipments.ingest(LOG, 2);
        moveAndLoseAll(LOG);
        Exported.afterSalvage(shipments, dir).ingestInto(LOG);
        discard();
        assertThat(Volumes.filesIn(dir, "places-discarded-"))
                .isNotEmpty()
                .allSatisfy(note -> Files.writeString(note, "{"));
        moveAndLoseAll(LOG);

        assertThat(idsIn(Exported.afterSalvage(shipments, dir), "missing"))
                .as("by the row store's note")
                .containsExactlyInAnyOrder(0L, 1L);
    }

    @Test
    void aNewLogsRowsAreMissingThoughThoseOfALostNamesakeWereDiscarded() throws IOException {
        backUp();
        attachLaterLog("lost");
        shipments.ingest("later", 8);
        shipments.move("later", FILES);
        restoreAndCheck();
        discard();
        attachLaterLog("new");
        shipments.ingest("later", 8);
        moveAndLoseAll("later");

        assertThat(idsIn(Exported.afterSalvage(shipments, dir), "missing")).hasSize(8);
    }

    @Test
    void aDiscardWhileTheLogIsDetachedCountsOnceItIsBack() throws IOException {
        shipments.ingest(LOG, 2);
        moveAndLoseAll(LOG);
        Exported.afterSalvage(shipments, dir).ingestInto(ROWS);
        Source log = shipments.table().source(LOG);
        shipments.commit(
                new DetachSource(shipments.name(), shipments.table().schema().id(), LOG));
        awaitHorizon();
        discard();
        shipments.commit(new AttachSource(
                shipments.name(),
                shipments.table().schema().id(),
                SourceSpec.log(LOG, log.location(), 4).startingAt(log.lanes().end())));
        shipments.ingest(LOG, 1);
        moveAndLoseAll(LOG);

        assertThat(idsIn(Exported.afterSalvage(shipments, dir), "missing")).containsExactly(2L);
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void equalRowsAreAllMissingAfterADiscardThatHadNoRowToNote(boolean isOfAnEarlierRelease) throws IOException {
        insert("only in a file", 100);
        for (Path file : dataFiles()) {
            Files.delete(file);
        }
        Exported.afterSalvage(shipments, dir);
        discard();
        if (isOfAnEarlierRelease) {
            removeTheDiscardsNotes();
        }
        new Ingester(shipments.context("ingest"), LOG).write(List.of(Map.of("id", 7L), Map.of("id", 7L)));
        moveAndLoseAll(LOG);

        assertThat(idsIn(Exported.afterSalvage(shipments, dir), isOfAnEarlierRelease ? "unsure" : "missing"))
                .containsExactly(7L, 7L);
    }

    private void removeTheDiscardsNotes() {
        for (Source each : shipments.table().sources()) {
            Board board = shipments.stores().open(shipments.table(), each).noticeBoard();
            board.remove(board.read().keySet().stream()
                    .filter(name -> name.startsWith("places-discarded-"))
                    .toList());
        }
    }

    private void attachLaterLog(String directory) {
        shipments.commit(new AttachSource(
                shipments.name(),
                shipments.table().schema().id(),
                SourceSpec.log("later", dir.resolve(directory).toString(), 1)));
    }

    private void moveAndLoseAll(String source) throws IOException {
        shipments.move(source, FILES);
        for (Path file : dataFiles()) {
            Files.delete(file);
        }
    }

    private List<Path> dataFiles() throws IOException {
        return Volumes.filesIn(dir, "/data/.*parquet$");
    }

    private void discard() throws IOException {
        Exported.recovery(shipments).discard(TableRecovery.GiveUp.allOf(export().counts()));
    }

    private static List<Object> idsIn(Exported exported, String verdict) {
        return exported.rows(verdict).stream().map(row -> row.get("id")).toList();
    }
}
