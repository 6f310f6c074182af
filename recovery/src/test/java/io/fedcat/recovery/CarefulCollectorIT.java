package io.fedcat.recovery;

import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.fedcat.data.disk.Disk;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.stores.location.AllowedLocations;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.collect.Collector;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.event.Listener;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.Exported;
import io.fedcat.workers.fixture.OnOwnCatalog;
import io.fedcat.workers.fixture.Steps;
import io.fedcat.workers.fixture.Volumes;
import io.fedcat.workers.ingest.Ingester;
import io.fedcat.workers.publish.Publisher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A collector frees nothing that may be needed again. */
class CarefulCollectorIT extends OnOwnCatalog {
    @Test
    void aFieldThatARemapBringsBackDuringARoundKeepsItsValues() {
        shipments.ingest(ROWS, 4);
        shipments.alter(new SchemaEdit.Remap("status", ROWS, "mistake"));
        awaitHorizon();
        Listener undoing = event -> {
            if (event.step() == Step.COLLECTING && event.source().equals(ROWS)) {
                shipments.alter(new SchemaEdit.Remap("status", ROWS, "c2"));
            }
        };

        new Collector(shipments.context("collector", undoing), Duration.ZERO).round();

        shipments.assertExact();
    }

    @Test
    void aDeletedRowStaysUntilTheSearchForItsRecordHasBeenNoted() {
        shipments.ingest(LOG, 8);
        shipments.move(LOG, ROWS);
        shipments.correct(Correction.deletion(Map.of("id", 3L)));
        awaitHorizon();
        Path holds = dir.resolve(LOG).resolve("holds");
        // A link that leads nowhere reads as an empty board, and takes no note.
        Listener breaking = event -> {
            if (event.step() == Step.COLLECTING && event.source().equals(LOG)) {
                assertThatNoException().isThrownBy(() -> {
                    Files.move(holds, dir.resolve("holds"));
                    Files.createSymbolicLink(holds, dir.resolve("nowhere"));
                });
            }
        };
        new Collector(shipments.context("collector", breaking), Duration.ZERO).round();
        assertThatNoException().isThrownBy(() -> {
            Files.delete(holds);
            Files.move(dir.resolve("holds"), holds);
        });

        assertThat(shipments.collect()).contains(LOG);
        assertThat(Exported.recovery(shipments).kept().what()).isEmpty();
    }

    @Test
    void aTableThatHasReadTheLogIsWaitedForWhateverTheListOfLocationsSays() throws IOException {
        shipments.handOff(8);
        Path log = dir.resolve(LOG);
        Path older = Volumes.copy(log, dir.resolve("older"));
        TableName audit = new TableName("audit", "orders");
        shipments.commit(new CreateTable(
                audit, shipments.creation().columns(), List.of(SourceSpec.log(LOG, log.toString(), 4))));
        try (Publisher publisher = new Publisher(
                WorkerContext.of(shipments.client(), shipments.stores(), audit, "audit"), LOG, Duration.ZERO)) {
            publisher.round();
        }
        for (String board : List.of("holds", "roster")) {
            Disk.deleteTree(log.resolve(board));
            Files.move(older.resolve(board), log.resolve(board));
        }
        awaitHorizon();

        try (Stores confined = new Stores(
                StoreSettings.NONE.confinedTo(AllowedLocations.of(List.of("test=" + dir, dir + "/{namespace}"))))) {
            new Collector(WorkerContext.of(shipments.client(), confined, shipments.name(), "collector"), Duration.ZERO)
                    .drain();
        }

        Table table = shipments.table();
        assertThat(shipments.stores().log(table, table.source(LOG)).firstPositions(4))
                .isEqualTo(LaneVector.zeros(4));
    }

    @Test
    void aRowThatIsMissingFromALongLaneStopsTheNextRound() throws IOException, SQLException {
        shipments.commit(new AttachSource(
                shipments.name(),
                shipments.table().schema().id(),
                SourceSpec.rows("wide", dir.resolve("wide").toString(), 512)));
        new Ingester(shipments.context("ingest"), "wide")
                .write(Collections.nCopies(10_000, Map.<String, Object>of("id", 1L)));
        shipments.commit(
                new DetachSource(shipments.name(), shipments.table().schema().id(), LOG));
        try (Connection lane = DriverManager.getConnection("jdbc:sqlite:"
                        + Volumes.filesIn(dir.resolve("wide"), "[.]db$").get(0));
                Statement sql = lane.createStatement()) {
            assertThat(sql.executeUpdate("DELETE FROM versions WHERE fedcat_position = 0"))
                    .isOne();
        }

        Steps steps = new Steps();
        new Collector(shipments.context("collector", steps), Duration.ZERO).round();
        assertThat(steps.of(Step.FAILED)).singleElement().asString().contains("collected nothing");
    }

    @Test
    void aLogIsTrimmedThoughTheSchemaChangesInEveryRound() {
        shipments.produce(3);
        shipments.handOff(1);
        awaitHorizon();
        AtomicInteger renames = new AtomicInteger();
        WorkerContext overtaken = shipments.context("collector", event -> {
            if (event.step() == Step.COLLECTING && event.source().equals(LOG)) {
                shipments.alter(new SchemaEdit.Rename(
                        shipments.table().schema().columns().get(1).name(), "s" + renames.incrementAndGet()));
            }
        });

        new Collector(overtaken, Duration.ZERO).round();

        Table table = shipments.table();
        assertThat(shipments.stores().log(table, table.source(LOG)).floor(4))
                .isEqualTo(table.source(LOG).lanes().start());
    }
}
