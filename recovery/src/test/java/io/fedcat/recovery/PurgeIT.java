package io.fedcat.recovery;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.OriginRun;
import io.fedcat.engines.rest.export.Dialect;
import io.fedcat.engines.rest.export.SnapshotExporter;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SetMovePolicy;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.MovePolicy;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TimeSpan;
import io.fedcat.recovery.purge.Purge;
import io.fedcat.stores.FileInventory;
import io.fedcat.stores.RowStore;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.Exported;
import io.fedcat.workers.fixture.OnOwnCatalog;
import io.fedcat.workers.fixture.Shipments;
import io.fedcat.workers.fixture.Volumes;
import io.fedcat.workers.fold.DeadShare;
import io.fedcat.workers.fold.Folder;
import io.fedcat.workers.ingest.Ingester;
import io.fedcat.workers.move.Mover;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The secret is the greatest value of its column, so every bound has it. Its bytes are searched for. */
class PurgeIT extends OnOwnCatalog {
    private static final String SECRET = "zQ7xK9wJ";
    private static final Dialect PYTHON = new Dialect(true, false, true, false, true, Set.of());

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noManifestKeepsABound(boolean aFolderCameFirst) throws IOException {
        insert("plain", 1, 3);
        insert(SECRET, 2);
        shipments.fold();
        delete(2);
        if (aFolderCameFirst) {
            shipments.fold();
            awaitHorizon();
            shipments.collect();
        }
        assertThat(holders(FILES, "/metadata/")).isNotEmpty();

        assertThat(purge().stuck()).isEmpty();
        assertThat(holders(FILES, "")).isEmpty();
        assertThat(shipments.scan(shipments.table())).containsOnlyKeys(1L, 3L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoTheCachesIndexesAndHeadsOrAFrontsManifests(boolean inPlace) throws IOException {
        shipments.ingest(ROWS, 400);
        shipments.correct(Shipments.setStatus(5, SECRET));
        shipments.stores().cache(shipments.table()).render(shipments.table());
        new SnapshotExporter(shipments.stores()).export(shipments.table());
        assertThat(holders(FILES, "[.]index$")).isNotEmpty();
        assertThat(holders(FILES, "/cache/.*avro$")).isNotEmpty();
        if (inPlace) {
            shipments.correct(Shipments.setStatus(5, "erased"));
        } else {
            delete(5);
            shipments.move(ROWS, FILES);
        }

        assertThat(purge().stuck()).isEmpty();
        assertThat(holders(FILES, "")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void plainIcebergIsRefusedWhileAFileHasDeadRows(boolean diedAfterTheFold) {
        insert("plain", 1, 2, 3, 4, 5, 6, 7, 8, 9);
        if (diedAfterTheFold) {
            shipments.fold();
            assertThat(plainRows()).isEqualTo(9);
        }
        delete(2);
        shipments.fold();
        assertThatThrownBy(this::plainRows).hasMessageContaining("has-deleted-rows--query-it-through-fedcat");
        long closedAt = shipments.table().changedAt();
        shipments.fold();
        assertThat(shipments.table().changedAt()).isEqualTo(closedAt);

        insert("plain", 10);
        shipments.fold();
        awaitHorizon();
        shipments.collect();
        assertThatThrownBy(this::plainRows).hasMessageContaining("first-run-fedcat-purge");
        Table table = shipments.table();
        assertThat(shipments.scan(table)).hasSize(9);
        assertThat(shipments
                        .stores()
                        .files(table, table.source(FILES))
                        .remains(table.source(FILES).files())
                        .lost())
                .isEmpty();

        assertThat(purge().stuck()).isEmpty();
        assertThat(plainRows()).isEqualTo(9);
    }

    @Test
    void plainIcebergIsRefusedAlthoughTheFolderCannotCompact() {
        insert("plain", 1, 2, 3);
        shipments.fold();
        delete(2);
        WorkerContext failing = shipments.context("folder").withListener(event -> {
            if (event.toString().contains("compacted files")) {
                throw new StoreException("no room for the new file");
            }
        });

        assertThatThrownBy(new Folder(failing, FILES, Duration.ZERO, Folder.DEFAULT_TARGET_BYTES)::round)
                .hasMessageContaining("no room");
        assertThatThrownBy(this::plainRows).hasMessageContaining("has-deleted-rows");
    }

    private long plainRows() {
        Source files = shipments.table().source(FILES);
        String metadata = files.location() + "/"
                + Objects.requireNonNull(files.files().snapshot()).metadata();
        FileIO io = new FileIO() {
            @Override
            public InputFile newInputFile(String path) {
                return org.apache.iceberg.Files.localInput(path);
            }

            @Override
            public OutputFile newOutputFile(String path) {
                throw new UnsupportedOperationException();
            }

            @Override
            public void deleteFile(String path) {
                throw new UnsupportedOperationException();
            }
        };
        return StreamSupport.stream(
                        new BaseTable(new StaticTableOperations(metadata, io), "plain")
                                .newScan()
                                .planFiles()
                                .spliterator(),
                        false)
                .mapToLong(task -> task.file().recordCount())
                .sum();
    }

    @Test
    void aFrontsCopiesOfAFileAndAManifestGoWithTheirOriginalsAndNoSooner() throws IOException {
        insert("plain", 1);
        insert(SECRET, 2);
        shipments.alter(new SchemaEdit.Add("remark", ColumnType.parse("string")));
        Table table = shipments.table();
        new SnapshotExporter(shipments.stores(), PYTHON).export(table);
        assertThat(holders(FILES, "/renumbered/")).hasSize(2);

        FileInventory inventory =
                shipments.stores().files(table, table.source(FILES)).inventory();
        inventory.deleteCopiesOfDeletedFiles(List.of(inventory));
        assertThat(holders(FILES, "/renumbered/")).hasSize(2);
        delete(2);

        assertThat(purge().stuck()).isEmpty();
        assertThat(holders(FILES, "")).isEmpty();
    }

    @Test
    void theCopiesOfASecondFileStoresLiveFilesStay(@TempDir Path second) throws IOException {
        shipments.commit(new AttachSource(
                shipments.name(), shipments.table().schema().id(), SourceSpec.files("second", second.toString())));
        shipments.ingest(ROWS, 1);
        shipments.correct(Shipments.setStatus(0, SECRET));
        shipments.move(ROWS, "second");
        insert("plain", 7);
        delete(7);
        shipments.alter(new SchemaEdit.Add("remark", ColumnType.parse("string")));
        new SnapshotExporter(shipments.stores(), PYTHON).export(shipments.table());
        var copies = holders(FILES, "/renumbered/.*parquet");
        assertThat(copies).isNotEmpty();

        assertThat(purge().stuck()).isEmpty();
        assertThat(holders(FILES, "/renumbered/.*parquet")).isEqualTo(copies);
    }

    @Test
    void aKilledMoversRowsLeaveTheRowStore() {
        shipments.ingest(LOG, 8);
        WorkerContext dying = shipments.context("mover", event -> {
            if (event.step() == Step.COPIED) {
                throw new IllegalStateException("killed");
            }
        });
        assertThatThrownBy(new Mover(dying, Shipments.route(LOG, ROWS))::round).hasMessageContaining("killed");
        shipments.move(LOG, FILES);
        delete(2);
        assertThat(storedRuns()).isNotEmpty();

        assertThat(purge().stuck()).isEmpty();
        assertThat(storedRuns()).isEmpty();
        shipments.expectLost(2, 3);
        shipments.ingest(ROWS, 8);
        shipments.assertExact();
    }

    @Test
    void noManifestStaysInWhichABusyFrontShowedRowsFromBeforeTheirMove() throws IOException {
        SnapshotExporter front = new SnapshotExporter(shipments.stores(), PYTHON);
        new Ingester(shipments.context("ingest"), LOG)
                .write(List.of(Map.of("id", 2L, "status", SECRET), Map.of("id", 3L, "status", "plain")));
        List<Table> cuts = new ArrayList<>(List.of(shipments.table()));
        shipments.stores().cache(shipments.table()).complete(shipments.table());
        shipments.move(LOG, FILES);
        cuts.add(shipments.table());
        delete(2);
        DeadShare all = DeadShare.anyOf(shipments.stores().deadRows().of(shipments.table()));
        new Folder(shipments.context("folder"), FILES, Duration.ZERO, Folder.DEFAULT_TARGET_BYTES, false, all).drain();
        cuts.add(shipments.table());
        long began = System.nanoTime();
        cuts.forEach(cut -> front.export(cut, OptionalLong.of(0)).join());

        assertThat(purge(Duration.ofSeconds(24)).stuck()).isEmpty();
        assertThat(Duration.ofNanos(System.nanoTime() - began))
                .as("the time that later snapshots had to read them")
                .isGreaterThan(Duration.ofSeconds(8));
        for (Path manifest : Volumes.filesIn(dir, "/cache/files/.*avro$")) {
            try (var entries = new DataFileReader<>(manifest.toFile(), new GenericDatumReader<>())) {
                entries.forEach(entry -> assertThat(String.valueOf(entry)).doesNotContain(SECRET));
            }
        }
    }

    @Test
    void aCachedFileThatWasCutShortIsErased() throws IOException {
        shipments.ingest(LOG, 3);
        shipments.stores().cache(shipments.table()).render(shipments.table());
        Files.writeString(Volumes.filesIn(dir, "/cache/files/.*parquet$").get(0), SECRET);
        shipments.move(LOG, FILES);
        delete(2);

        assertThat(purge().stuck()).isEmpty();
        assertThat(holders(FILES, "")).isEmpty();
    }

    @Test
    void aDataFileAtAFormerLocationIsErased() throws IOException {
        insert(SECRET, 2);
        insert("plain", 1);
        relocateFiles();
        delete(2);

        assertThat(purge().stuck()).isEmpty();
        assertThat(holders(FILES, "/data/")).isEmpty();
    }

    @Test
    void nothingStaysInTheMetadataOrTheCacheOfAFormerLocationAndNeitherIsNeeded() throws IOException {
        insert("plain", 1);
        shipments.fold();
        insert(SECRET, 2, 3);
        new Folder(shipments.context("folder"), FILES, Duration.ZERO, 0).drain();
        new Ingester(shipments.context("ingest"), ROWS).write(List.of(Map.of("id", 4L, "status", SECRET)));
        shipments.stores().cache(shipments.table()).complete(shipments.table());
        shipments.stores().close();
        assertThat(holders(FILES, "/cache/")).isNotEmpty();
        relocateFiles();
        delete(2, 3, 4);
        shipments.move(ROWS, FILES);

        assertThat(purge().stuck()).isEmpty();

        assertThat(holders(FILES, "")).isEmpty();
        assertThat(holders("new-files", "")).isEmpty();
        for (Path left : Volumes.filesIn(dir.resolve(FILES), "/metadata/")) {
            Files.delete(left);
        }
        shipments.stores().close();
        assertThat(shipments.scan(shipments.table())).containsOnlyKeys(1L);
        assertThat(purge()).matches(Purge.Report::isComplete);
    }

    @Test
    void itIsStuckIfTheCollectorFails() throws IOException {
        insert("plain", 100);
        shipments.ingest(ROWS, 1);
        shipments.correct(Shipments.setStatus(0, "erased"));
        Files.delete(Volumes.filesIn(dir, "/data/.*parquet$").get(0));

        assertThat(purge().stuck()).anyMatch(why -> why.contains("collected nothing"));
    }

    @Test
    void itIsStuckIfAPolicyIsNotCarriedOut() {
        shipments.commit(new SetMovePolicy(
                shipments.name(),
                shipments.table().schema().id(),
                LOG,
                new MovePolicy(FILES, TimeSpan.ZERO, TimeSpan.ZERO)));
        shipments.ingest(LOG, 3);
        delete(2);

        assertThat(purge().stuck()).singleElement().asString().contains("do not move");
    }

    @Test
    void itIsStuckWhileARestoreKeepsRows() {
        shipments.ingest(LOG, 3);
        backUp();
        shipments.move(LOG, ROWS);
        restoreAndCheck();
        delete(2);
        shipments.move(LOG, FILES);

        assertThat(purge().stuck()).anyMatch(why -> why.contains("in 'rows'") && why.contains("backup discard"));
    }

    @Test
    void itIsStuckWhileAKeptFileHasWhatACorrectionReplaced() {
        shipments.ingest(ROWS, 3);
        backUp();
        shipments.move(ROWS, FILES);
        restoreAndCheck();
        shipments.correct(Shipments.setStatus(1, "public"));

        assertThat(purge().stuck()).anyMatch(why -> why.contains("in 'files'") && why.contains("backup discard"));
    }

    @Test
    void itNamesALogThatHasTheFirstRecordOfASalvagedRow() throws IOException {
        shipments.ingest(LOG, 3);
        shipments.move(LOG, FILES);
        Files.delete(Volumes.filesIn(dir.resolve(FILES), "/data/.*parquet$").get(0));
        shipments.produce(1);
        Exported.recovery(shipments).salvage(null).run(true);
        export().ingestInto(ROWS);
        shipments.move(ROWS, FILES);
        delete(1);

        assertThat(new Purge(shipments.context("operator")).round().unreachable())
                .anyMatch(what -> what.contains("the log 'log' may have the first records"));
    }

    @Test
    void itWritesNoFileAgainForLaterDeaths() {
        insert("plain", LongStream.range(0, 20).toArray());
        delete(0);
        Purge purge = new Purge(shipments.context("operator"));
        purge.round();
        delete(1);
        Snapshot before = shipments.table().source(FILES).files().snapshot();

        purge.round();

        assertThat(shipments.table().source(FILES).files().snapshot()).isEqualTo(before);
    }

    @Test
    void itOutlastsAnOutage() throws IOException {
        insert("plain", 1, 2);
        delete(2);
        AtomicBoolean isAway = new AtomicBoolean();
        Purge purge = new Purge(shipments.context("operator", event -> {
            if (event.step() == Step.FAILED
                    && !event.detail().contains("collected nothing")
                    && isAway.getAndSet(false)) {
                assertThatNoException().isThrownBy(() -> Volumes.mount(dir.resolve(FILES)));
            }
        }));
        Purge.Report first = purge.round();
        Volumes.unmount(dir.resolve(FILES));
        isAway.set(true);

        Purge.Report waiting =
                new Purge.Report(first.rows(), List.of("whatever the first round found"), List.of(), List.of(), false);
        assertThat(purge.awaitEnd(waiting, Duration.ofMillis(50))).matches(Purge.Report::isComplete);
        assertThat(isAway).isFalse();
    }

    @Test
    void itIsStuckWhileAKeptFileMayHaveTheRowUnderAnotherOrigin() {
        backUp();
        insert(SECRET, 1);
        restoreAndCheck();
        export().ingestInto(LOG);
        delete(1);
        shipments.move(LOG, FILES);
        awaitHorizon();

        assertThat(purge().stuck()).anyMatch(why -> why.contains("in 'files'"));
    }

    @Test
    void itIsStuckWhileTheRowsOfALostTableOfItsNameAreKept() throws IOException {
        shipments.drop();
        backUp();
        shipments.commit(shipments.creation());
        insert(SECRET, 1);
        restore();
        shipments.commit(shipments.creation());
        insert(SECRET, 1);
        delete(1);

        assertThat(purge().stuck()).anyMatch(why -> why.contains("backup discard"));

        Exported.recovery(shipments).discard(TableRecovery.GiveUp.allOf(export().counts()));
        assertThat(purge().stuck()).isEmpty();
        assertThat(holders(FILES, "")).isEmpty();
    }

    private Purge.Report purge() {
        return purge(Duration.ofSeconds(4));
    }

    private Purge.Report purge(Duration patience) {
        Purge purge = new Purge(shipments.context("operator").withPatience(patience));
        return await().atMost(Duration.ofSeconds(45))
                .until(
                        purge::round,
                        report -> report.isComplete() || !report.stuck().isEmpty());
    }

    private List<OriginRun> storedRuns() {
        RowStore store =
                shipments.stores().rows(shipments.table(), shipments.table().source(ROWS));
        return Stream.of(0, 1)
                .filter(lane -> store.firstPosition(lane) < Long.MAX_VALUE)
                .flatMap(lane -> store.origins(new LaneRange(lane, 0, 100, Long.MAX_VALUE), true).stream())
                .toList();
    }

    private List<Path> holders(String store, String regex) throws IOException {
        List<Path> found = new ArrayList<>();
        for (Path file : Volumes.filesIn(dir.resolve(store), regex)) {
            if (Files.readString(file, ISO_8859_1).contains(SECRET)) {
                found.add(file);
            }
        }
        return found;
    }
}
