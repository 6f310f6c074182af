package io.fedcat.workers.collect;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.RelocateSource;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import io.fedcat.recovery.TableRecovery;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.fixture.Exported;
import io.fedcat.workers.fixture.OnOwnCatalog;
import io.fedcat.workers.fixture.Shipments;
import io.fedcat.workers.fixture.Volumes;
import io.fedcat.workers.ingest.Ingester;
import io.fedcat.workers.publish.Publisher;
import io.fedcat.workers.turn.NoticedChanges;
import io.fedcat.workers.turn.RowWriter;
import io.fedcat.workers.turn.Turn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Somebody else's mover copies each origin, but not each value. */
class AlteredCopiesIT extends OnOwnCatalog {
    @ParameterizedTest
    @CsvSource({"log, files, false", "log, rows, false", "rows, files, false", "log, files, true", "rows, files, true"})
    void theSourceKeepsTheRightValuesForAnExport(String from, String to, boolean isDetached) {
        shipments.ingest(from, 1);
        moveAltered(from, to, 1);
        if (isDetached) {
            shipments.commit(new DetachSource(
                    shipments.name(), shipments.table().schema().id(), from));
        }

        awaitHorizon();
        shipments.collect();

        assertThat(Exported.recovery(shipments).kept().what()).isNotEmpty();
        assertThat(export().rows("other")).extracting(row -> row.get("status")).containsExactly("loaded 0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aColumnThatWasAddedOrRemappedIsComparedToo(boolean isRemapped) {
        shipments.handOff(2);
        if (isRemapped) {
            var unused = shipments.pin("history");
        }
        shipments.alter(new SchemaEdit.Add("note", ColumnType.parse("string"), false));
        if (isRemapped) {
            shipments.alter(new SchemaEdit.Remap("note", LOG, "remark"));
        }
        new Ingester(shipments.context("ingest"), LOG).write(List.of(Map.of("id", 7L, "note", "right")));
        moveAltered(LOG, FILES, 3);
        if (!isRemapped) {
            awaitHorizon();
        }

        shipments.collect();

        assertThat(export().rows("other")).extracting(row -> row.get("note")).containsExactly("right");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterCorrectionsAndChangesOfTheSchemaAlterNoCopy(boolean historyIsGone) {
        if (!historyIsGone) {
            var unused = shipments.pin("history");
        }
        shipments.alter(new SchemaEdit.Add("price", ColumnType.parse("float"), false));
        append("{\"id\": 100, \"status\": \"a\", \"state\": \"b\", \"note\": \"early\", \"price\": 0.1}");
        shipments.ingest(LOG, 3);
        shipments.move(LOG, ROWS);
        shipments.correct(Shipments.setStatus(1, "corrected"));
        shipments.move(ROWS, FILES);
        shipments.alter(new SchemaEdit.Add("note", ColumnType.parse("string"), false));
        shipments.alter(new SchemaEdit.Widen("price", ColumnType.parse("double")));
        shipments.alter(new SchemaEdit.Widen("weight", ColumnType.parse("long")));
        shipments.alter(new SchemaEdit.Remap("status", LOG, "state"));
        if (historyIsGone) {
            awaitHorizon();
        }

        shipments.collect();

        assertThat(Exported.recovery(shipments).kept().what()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"files", "rows"})
    void aNumberHalfwayBetweenTwoFloatsIsNotAlteredByAWidening(String to) {
        shipments.alter(new SchemaEdit.Add("price", ColumnType.parse("float"), false));
        Random dice = new Random(1);
        for (int id = 0; id < 60; id++) {
            float lower =
                    List.of(0f, -Float.MIN_VALUE, 1e30f, -20f, 1e-40f, 20f).get(id % 6)
                            * (id < 6 ? 1 : 1 + dice.nextFloat());
            append("{\"id\": %s, \"price\": %s}".formatted(100 + id, ((double) lower + Math.nextUp(lower)) / 2));
        }
        shipments.ingest(LOG, 1);
        shipments.move(LOG, to);
        shipments.alter(new SchemaEdit.Widen("price", ColumnType.parse("double")));

        shipments.collect();

        assertThat(Exported.recovery(shipments).kept().what()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatADiscardGaveUpOfARowStoreIsNotKeptAgain(boolean byASalvage) throws IOException {
        var unused = shipments.pin("moved");
        shipments.ingest(ROWS, 1);
        if (byASalvage) {
            shipments.move(ROWS, FILES);
            Files.delete(Volumes.filesIn(dir, "/data/.*parquet$").get(0));
            Exported.recovery(shipments).salvage(null).run(false);
        } else {
            moveAltered(ROWS, FILES, 1);
            shipments.collect();
        }
        Exported.recovery(shipments).discard(TableRecovery.GiveUp.allOf(export().counts()));

        shipments.collect();
        assertThat(Exported.recovery(shipments).kept().what()).isEmpty();

        shipments.ingest(ROWS, 1);
        moveAltered(ROWS, FILES, 1);
        shipments.collect();
        assertThat(export().rows("other")).extracting(row -> row.get("id")).containsExactly(1L);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false"})
    void norDoesAChangeThatDropsTheMarksByWhichRecordsWereMoved(boolean historyIsGone, boolean collectorRanBefore) {
        Collector collector = new Collector(shipments.context("collector"), Duration.ZERO);
        if (!historyIsGone) {
            var unused = shipments.pin("history");
        }
        shipments.handOff(1);
        append("{\"id\": 100, \"note\": \"early\"}");
        shipments.ingest(LOG, 1);
        shipments.alter(new SchemaEdit.Add("note", ColumnType.parse("string"), false));
        if (collectorRanBefore) {
            collector.drain();
        }
        shipments.move(LOG, FILES);
        shipments.alter(new SchemaEdit.Rename("weight", "mass"));
        if (historyIsGone) {
            awaitHorizon();
        }

        collector.drain();

        assertThat(Exported.recovery(shipments).kept().what()).isEmpty();
    }

    @Test
    void aLogThatWasCopiedBeforeItsCheckIsNotKeptForACorrectedRow() throws IOException {
        shipments.ingest(LOG, 2);
        Path copy = Volumes.copy(dir.resolve(LOG), dir.resolve("new-log"));
        shipments.move(LOG, ROWS);
        shipments.correct(Shipments.setStatus(1, "corrected"));
        awaitHorizon();
        shipments.collect();
        new NoticedChanges(shipments.client(), shipments.stores(), "operator")
                .commit(
                        shipments.table(),
                        new RelocateSource(
                                shipments.name(), shipments.table().schema().id(), LOG, copy.toString()))
                .orThrow();

        shipments.collect();

        assertThat(Exported.recovery(shipments).kept().what()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDetachedLogIsComparedUnderItsOwnKeys(boolean isAltered) {
        shipments.alter(new SchemaEdit.Remap("status", LOG, "state"));
        append("{\"id\": 1, \"status\": \"%s\", \"state\": \"right\"}".formatted(isAltered ? "wrong" : "unread"));
        try (Publisher publisher = new Publisher(shipments.context("publisher"), LOG, Duration.ZERO)) {
            publisher.round();
        }
        if (isAltered) {
            shipments.collect();
            moveAltered(LOG, FILES, 1);
        } else {
            shipments.move(LOG, FILES);
        }
        shipments.commit(
                new DetachSource(shipments.name(), shipments.table().schema().id(), LOG));
        awaitHorizon();

        shipments.collect();

        assertThat(Exported.recovery(shipments).kept().what()).hasSize(isAltered ? 1 : 0);
    }

    private void moveAltered(String from, String to, int column) {
        WorkerContext context = shipments.context("faulty");
        int lanes = shipments.table().source(from).lanes().count();
        try (Turn turn = Turn.await(context, from, ClaimKind.MOVE, LaneSet.first(lanes));
                RowWriter writer = RowWriter.await(context, turn.table(), ROWS, List.of(0))) {
            Table table = turn.table();
            List<LaneRange> ranges = IntStream.range(0, lanes)
                    .mapToObj(lane -> LaneRange.shownBy(table.source(from), lane))
                    .filter(range -> range.length() > 0)
                    .toList();
            Row row = TableScan.of(table)
                    .read(shipments.stores(), new Split.OfLane(from, ranges.get(0)))
                    .toList()
                    .get(0);
            List<@Nullable Object> values = new ArrayList<>(row.values());
            values.set(column, "wrong");
            List<Row> altered = List.of(row.with(values));
            Projection columns = Projection.all(table, table.source(to));
            Destination into = to.equals(ROWS)
                    ? new Destination.ToRows(ROWS, writer.turn().token(), List.of(writer.append(0, altered, columns)))
                    : new Destination.ToFiles(
                            FILES,
                            shipments
                                    .stores()
                                    .files(table, table.source(to))
                                    .write(turn.token(), columns, RowReader.of(altered))
                                    .orElseThrow()
                                    .path(),
                            1);
            shipments.commit(
                    new HandOff(table.name(), from, turn.token(), table.schema().id(), ranges, into));
        }
    }
}
