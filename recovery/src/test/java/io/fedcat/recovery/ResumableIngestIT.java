package io.fedcat.recovery;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.disk.Disk;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.recovery.salvage.Salvager;
import io.fedcat.workers.event.Listener;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.OnOneTable;
import io.fedcat.workers.fixture.Steps;
import io.fedcat.workers.ingest.ResumableIngest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An ingest that failed is repeated from its first row. */
class ResumableIngestIT extends OnOneTable {
    @ParameterizedTest
    @ValueSource(strings = {LOG, ROWS})
    void anInputWhoseBadRowWasMendedGoesOnAfterTheBatchesThatWereWritten(String source) throws IOException {
        List<Map<String, Object>> first = shipments.expectNew(20);
        List<Map<String, Object>> second = shipments.expectNew(20);
        assertThatThrownBy(() -> ingest(source, List.of(first, second, List.of(Map.of("colour", "red")))))
                .hasMessageContaining("in row 41");
        shipments.move(source, FILES);

        assertThatThrownBy(() -> ingest(source, List.of(first, second.subList(1, 20))))
                .hasMessageContaining("this input differs");
        assertThat(ingest(source, List.of(first, second, shipments.expectNew(5))))
                .isEqualTo(40);
        shipments.assertExact();
        assertThat(shipments.client().progress(shipments.name()).join().notes()).isEmpty();
    }

    @Test
    void aLogGetsOnlyTheRowsOfTheLanesThatFailed() throws IOException {
        Path obstacle = Files.createDirectories(dir.resolve(LOG)).resolve("lane-2");
        List<List<Map<String, Object>>> input = List.of(shipments.expectNew(50), shipments.expectNew(10));
        shipments.produce(1);
        // A link to nowhere lists as an empty lane, and cannot be appended to.
        Files.createSymbolicLink(obstacle, dir.resolve("nowhere"));
        assertThatThrownBy(() -> ingest(LOG, input)).hasMessageContaining("some of the rows 1 to 50");
        Files.delete(obstacle);
        shipments.produce(3);

        assertThat(ingest(LOG, input)).isBetween(1L, 49L);
        shipments.assertExact();
    }

    @ParameterizedTest
    @CsvSource({"STAGED, 0, 0", "STAGED, 30, 0", "SAVED, 0, 20", "SAVED, 30, 20"})
    void aRowStoreGetsTheBatchAgainOnlyIfItsCommitWasNotSaved(Step step, int rowsOfOthers, long found)
            throws IOException {
        List<List<Map<String, Object>>> input = List.of(shipments.expectNew(20), shipments.expectNew(10));
        Steps dying = new Steps().once(step, event -> {
            throw new IllegalStateException("died");
        });
        assertThatThrownBy(() -> ingest(ROWS, input, dying)).hasMessageContaining("died");
        shipments.ingest(ROWS, rowsOfOthers);

        assertThat(ingest(ROWS, input)).isEqualTo(found);
        shipments.assertExact();
    }

    @Test
    void rowsThatASalvageGaveUpAreNotTakenForWritten() throws IOException {
        List<Map<String, Object>> first = failAfterOneBatch(ROWS);
        shipments.stores().close();
        Disk.deleteTree(dir.resolve(ROWS));
        Salvager salvager = new Salvager(shipments.context("operator"), ROWS);
        salvager.findBrokenLanes().keySet().forEach(lane -> salvager.salvage(lane, false));
        // The lanes remember the salvage after the collector has passed its revision.
        shipments.ingest(ROWS, 10);
        shipments.collect();

        assertIsInDoubt(ROWS, first);
    }

    @Test
    void aLogsRowsThatMovedToARowStoreAndWereGivenUpThereAreNotTakenForWritten() throws IOException {
        List<Map<String, Object>> first = failAfterOneBatch(LOG);
        shipments.move(LOG, ROWS);
        shipments.stores().close();
        Disk.deleteTree(dir.resolve(ROWS));
        Salvager salvager = new Salvager(shipments.context("operator"), ROWS);
        salvager.findBrokenLanes().keySet().forEach(lane -> salvager.salvage(lane, false));

        assertIsInDoubt(LOG, first);
    }

    @Test
    void anIngestThatTheBrokenStoreRefusedGoesInAfterTheSalvage() throws IOException {
        shipments.ingest(ROWS, 20);
        shipments.stores().close();
        Disk.deleteTree(dir.resolve(ROWS));
        List<List<Map<String, Object>>> input = List.of(shipments.expectNew(20));
        assertThatThrownBy(() -> ingest(ROWS, input)).hasMessageContaining("lost committed writes");
        Salvager salvager = new Salvager(shipments.context("operator"), ROWS);
        salvager.findBrokenLanes().keySet().forEach(lane -> salvager.salvage(lane, false));

        assertThat(ingest(ROWS, input)).isZero();
        assertThat(shipments.positionsIn(ROWS)).isEqualTo(40);
    }

    @Test
    void rowsThatARestoreMayHaveTakenBackAreNotTakenForWritten() {
        List<Map<String, Object>> first = failAfterOneBatch(ROWS);
        Table table = shipments.table();
        Source rows = table.source(ROWS);
        shipments.stores().rows(table, rows).takeOver(1L << 50, rows.lanes());

        assertIsInDoubt(ROWS, first);
    }

    @ParameterizedTest
    @ValueSource(strings = {LOG, "fresh"})
    void rowsThatWereDiscardedWithTheirLogAreNeitherSkippedNorRepeated(String next) throws IOException {
        List<Map<String, Object>> first = failAfterOneBatch(LOG);
        shipments.commit(
                new DetachSource(shipments.name(), shipments.table().schema().id(), LOG, true));
        SourceSpec log = SourceSpec.log(next, dir.resolve(next).toString(), 4);
        // Under its old name, only the same log can return with other records.
        Disk.deleteTree(dir.resolve(LOG));
        shipments.commit(
                new AttachSource(shipments.name(), shipments.table().schema().id(), log, LaneSet.first(4)));

        assertIsInDoubt(next, first);
    }

    @Test
    void aBatchIsFoundAlthoughItsRecordsReadDifferently() throws IOException {
        List<Map<String, Object>> first = shipments.expectNew(20);
        Steps dying = new Steps().once(Step.PUBLISHED, event -> {
            throw new IllegalStateException("died");
        });
        assertThatThrownBy(() -> ingest(LOG, List.of(first), dying)).hasMessageContaining("died");
        shipments.alter(new SchemaEdit.Remap("status", LOG, "state"));
        shipments.expectNoValuesOf("status");

        assertThat(ingest(LOG, List.of(first, shipments.expectNew(5)))).isEqualTo(20);
        shipments.assertExact();
    }

    private List<Map<String, Object>> failAfterOneBatch(String source) {
        List<Map<String, Object>> first = shipments.expectNew(20);
        assertThatThrownBy(() -> ingest(source, List.of(first, List.of(Map.of("colour", "red")))))
                .hasMessageContaining("in row 21");
        return first;
    }

    private void assertIsInDoubt(String source, List<Map<String, Object>> first) {
        assertThatThrownBy(() -> ingest(source, List.of(first, shipments.expectNew(5))))
                .hasMessageContainingAll("up to row 20", "--skip");
    }

    private long ingest(String source, List<List<Map<String, Object>>> batches) throws IOException {
        return ingest(source, batches, new Steps());
    }

    /** Returns how many rows an earlier run had written. */
    private long ingest(String source, List<List<Map<String, Object>>> batches, Listener listener) throws IOException {
        ResumableIngest ingest =
                new ResumableIngest(shipments.context("ingest", listener), source, ResumableIngest.Options.NONE);
        ingest.run(batches.iterator(), 0, done -> {}, () -> true);
        return ingest.rowsFound();
    }
}
