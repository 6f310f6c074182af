package io.fedcat.workers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.codec.Json;
import io.fedcat.model.table.LaneVector;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.Corrector;
import io.fedcat.workers.correct.Inbox;
import io.fedcat.workers.correct.TableCorrector;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.OnOneTable;
import io.fedcat.workers.fixture.Shipments;
import io.fedcat.workers.ingest.Ingester;
import io.fedcat.workers.turn.RowWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A correction reaches every row with its key, or says that it has not. */
class WholeCorrectionsIT extends OnOneTable {
    private static final Correction DELETION = Correction.deletion(Map.of("id", 7L));

    @Test
    void anInboxReachesARowInTheLogWhoseKeyIsInTheRowStoreToo() throws IOException {
        add(Shipments.ROWS);
        add(Shipments.LOG);
        Path inbox = Files.createDirectory(dir.resolve("inbox"));
        Files.write(inbox.resolve("1.jsonl"), Json.write(DELETION));

        assertThat(new Inbox(shipments.context("inbox"), Shipments.ROWS, inbox).round())
                .isTrue();

        assertThat(shipments.scan(shipments.table())).isEmpty();
    }

    @Test
    void aRowThatLeavesTheRowStoreMeanwhileIsReached() {
        add(Shipments.ROWS);
        AtomicBoolean moved = new AtomicBoolean();
        WorkerContext context = shipments.context("corrector", event -> {
            if (event.step() == Step.STAGED && !moved.getAndSet(true)) {
                shipments.move(Shipments.ROWS, Shipments.FILES);
            }
        });

        assertThat(new TableCorrector(context, Shipments.ROWS).apply(List.of(DELETION)))
                .isEmpty();

        assertThat(shipments.scan(shipments.table())).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOldRowThatWasRemovedFromALargeLaneIsNoMiss(boolean cached) throws IOException, SQLException {
        // With so many lanes, a count of a million rows in all would not reach the first row.
        shipments.commit(new AttachSource(
                shipments.name(),
                shipments.table().schema().id(),
                SourceSpec.rows("wide", dir.resolve("wide").toString(), 1000)));
        Ingester ingester = new Ingester(shipments.context("ingest"), "wide");
        ingester.write(List.of(Map.of("id", 7L)));
        LaneVector ends = shipments.table().source("wide").lanes().end();
        int lane = IntStream.range(0, ends.size())
                .filter(each -> ends.get(each) > 0)
                .findAny()
                .orElseThrow();
        try (RowWriter writer =
                RowWriter.await(shipments.context("ingest"), shipments.table(), "wide", List.of(lane))) {
            List<Row> rows = LongStream.range(1, 3000)
                    .mapToObj(at -> new Row(new Origin("wide", lane, at), at, Arrays.asList(100 + at, null, null)))
                    .toList();
            LaneRange added = writer.append(lane, rows, Projection.all(writer.table(), writer.source()));
            shipments.commit(new Publish(
                    shipments.name(),
                    "wide",
                    writer.turn().token(),
                    writer.table().schema().id(),
                    List.of(added)));
        }
        if (cached) {
            shipments.stores().cache(shipments.table()).render(shipments.table());
        }
        try (Stream<Path> files = Files.walk(dir.resolve("wide"));
                Connection database = DriverManager.getConnection("jdbc:sqlite:"
                        + files.filter(file -> file.toString().endsWith(".db"))
                                .findAny()
                                .orElseThrow());
                Statement sql = database.createStatement()) {
            sql.execute("DELETE FROM versions WHERE fedcat_position = 0");
        }

        assertThatThrownBy(() -> new Corrector(shipments.context("corrector"), "wide").apply(List.of(DELETION)))
                .hasMessageContaining("is damaged");
        assertThatThrownBy(() -> new TableCorrector(shipments.context("corrector"), "wide").apply(List.of(DELETION)))
                .hasMessageContaining("is damaged");
    }

    private void add(String source) {
        new Ingester(shipments.context("ingest"), source).write(List.of(Map.of("id", 7L)));
    }
}
