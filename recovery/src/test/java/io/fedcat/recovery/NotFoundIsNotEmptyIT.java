package io.fedcat.recovery;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.row.Key;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.RelocateSource;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.scan.verify.Verifier;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadFiles;
import io.fedcat.workers.Segmenting;
import io.fedcat.workers.bad.Sweep;
import io.fedcat.workers.fixture.Exported;
import io.fedcat.workers.fixture.OnOwnCatalog;
import io.fedcat.workers.fixture.Volumes;
import io.fedcat.workers.load.Load;
import io.fedcat.workers.publish.Publisher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each tool meets a place that it cannot see, or a record that it cannot decode. */
class NotFoundIsNotEmptyIT extends OnOwnCatalog {
    @ParameterizedTest
    @CsvSource({"id, status", "status, status_"})
    void recordsFromBeforeARemapAreExportedWithAllTheirValues(String remapped, String exportedAs) throws IOException {
        shipments.handOff(2);
        shipments.alter(new SchemaEdit.Remap(remapped, LOG, "another"));
        deleteAll("/data/");

        assertThat(Exported.afterSalvage(shipments, dir).rows("missing"))
                .extracting(row -> row.get(exportedAs))
                .containsExactlyInAnyOrder("loaded 0", "loaded 1");
    }

    @Test
    void aDetachedLogIsExportedWithTheKeysThatItsMappingRead() {
        shipments.alter(new SchemaEdit.Remap("status", LOG, "state"));
        shipments.handOff(1);
        backUp();
        shipments.ingest(LOG, 1);
        append("not JSON");
        restore();
        Exported.recovery(shipments).accept();
        shipments.commit(
                new DetachSource(shipments.name(), shipments.table().schema().id(), LOG));

        Exported exported = export();
        assertThat(exported.rows("missing")).extracting(row -> row.get("state")).containsExactly("loaded 1");
        assertThat(exported.counts().unreadable()).as("what was never a row").isEmpty();
    }

    @Test
    void anUnmountedFormerLocationIsNotSalvagedAwayUnlessItIsDeclaredLost() throws IOException {
        insert("old", 1, 2);
        relocateFiles();
        Path metadata = Volumes.filesIn(dir.resolve(FILES), "/metadata/").get(0).resolveSibling("lost");
        Volumes.unmount(dir.resolve(FILES));

        assertThatThrownBy(() -> Exported.recovery(shipments).salvage(null))
                .hasMessageContainingAll("mounted", metadata.toString());

        Files.createDirectories(requireNonNull(metadata.getParent()));
        Files.createFile(metadata);
        assertThat(Exported.recovery(shipments).salvage(null).describe())
                .singleElement()
                .asString()
                .contains("of 2 rows, is lost");
    }

    @Test
    void anUnmountedFormerLocationIsUnreadableToAnExport() throws IOException {
        backUp();
        insert("lost", 1, 2);
        restoreAndCheck();
        relocateFiles();
        Volumes.unmount(dir.resolve(FILES));
        assertThat(export().counts().unreadable()).hasSize(1);

        Volumes.mount(dir.resolve(FILES));
        assertThat(export().counts().missing()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFormerLocationIsFreedAfterARestoreAndItsDiscard(boolean relocatesFirst) throws IOException {
        insert("old", 1, 2);
        shipments.fold();
        if (relocatesFirst) {
            relocateFiles();
        }
        backUp();
        restoreAndCheck();
        if (!relocatesFirst) {
            relocateFiles();
        }
        Exported.recovery(shipments).discard(TableRecovery.GiveUp.NOTHING);
        shipments.drop();
        awaitHorizon();
        shipments.collect();

        assertThat(Volumes.filesIn(dir.resolve(FILES), "/data/")).isEmpty();
    }

    @Test
    void aFormerLocationThatWasAwayIsFreedOnceItIsBack() throws IOException {
        insert("old", 1, 2);
        shipments.fold();
        relocateFiles();
        delete(1);
        shipments.fold();
        insert("new", 3);
        shipments.fold();
        awaitHorizon();
        Volumes.unmount(dir.resolve(FILES));
        shipments.collect();
        Volumes.mount(dir.resolve(FILES));
        shipments.collect();

        assertThat(Volumes.filesIn(dir.resolve(FILES), "/data/")).isEmpty();
    }

    @Test
    void lostBadRecordsFailEveryCheckUntilASalvageGivesThemUp() throws IOException {
        Sweep.run(shipments.context("operator"));
        append("not JSON");
        shipments.ingest(LOG, 1);
        backUp();
        deleteAll("/bad-records/");
        emptyTheReceipts();
        restore();

        assertThat(Exported.recovery(shipments).check().missing())
                .isNotEmpty()
                .allMatch(what -> what.contains("bad records"));
        Exported.recovery(shipments).accept();
        assertThat(unreadableBadRecords()).hasSize(1);
        shipments.collect();
        assertThat(Verifier.verify(shipments.stores(), shipments.table()).findings())
                .singleElement()
                .asString()
                .contains("bad records");

        Exported.recovery(shipments).salvage(null).run(false);
        assertThat(unreadableBadRecords()).isEmpty();
        shipments.collect();
    }

    @Test
    void aDropLeavesTheBadRecordsThatARestoreKept() throws IOException {
        Sweep.run(shipments.context("operator"));
        backUp();
        append("not JSON");
        shipments.ingest(LOG, 1);
        restoreAndCheck();
        shipments.drop();
        awaitHorizon();
        shipments.collect();

        assertThat(Volumes.filesIn(dir.resolve(FILES), "/bad-records/")).hasSize(1);
    }

    @Test
    void nothingIsCachedInAnEmptyMountPoint() throws IOException {
        String location = dir.resolve(FILES).toString();
        shipments.commit(new RelocateSource(
                shipments.name(),
                shipments.table().schema().id(),
                FILES,
                location,
                FileBounds.NONE,
                Stores.mark(SourceKind.FILES, location).orElseThrow()));
        Volumes.unmount(dir.resolve(FILES));

        shipments.ingest(ROWS, 400);
        shipments.produce(5);
        try (Publisher publisher =
                new Publisher(shipments.context("publisher").withSegmenting(Segmenting.ALWAYS), LOG, Duration.ZERO)) {
            publisher.round();
        }
        assertThatThrownBy(() -> shipments.stores().cache(shipments.table()).render(shipments.table()))
                .hasStackTraceContaining("volume is mounted");

        assertThat(shipments.positionsIn(LOG)).isEqualTo(5);
        assertThat(dir.resolve(FILES)).isEmptyDirectory();
    }

    @Test
    void aLoadFromBeforeASalvageIsNotTakenForDone() throws IOException {
        Path earlier = Files.writeString(dir.resolve("earlier.csv"), "id\n1\n");
        Path later = Files.writeString(dir.resolve("later.csv"), "id\n2\n");
        load(earlier, null);
        deleteAll("/data/");
        Exported.recovery(shipments).salvage(null).run(false);

        assertThatThrownBy(() -> load(earlier, null)).hasMessageContainingAll("salvage", "--again");
        for (int repeat = 0; repeat < 2; repeat++) {
            load(earlier, "again");
            load(later, null);
        }
        assertThat(shipments.scan(shipments.table())).containsOnlyKeys(1L, 2L);
    }

    private void load(Path file, @Nullable String again) throws IOException {
        new Load(shipments.context("load"), new Load.Options(null, again, List.of(), 1 << 20))
                .run(List.of(file), done -> {});
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTableOutlivesOneCopyOfItsDeadFile(boolean isLost) throws IOException {
        insert("old", 1, 2, 3, 4);
        delete(2);
        awaitHorizon();
        shipments.collect();
        Path file = Volumes.filesIn(dir, "[.]dead$").get(0);
        if (isLost) {
            Files.delete(file);
        } else {
            Files.writeString(file, "damaged");
        }
        try (Stores fresh = new Stores()) {
            assertThat(TableScan.of(shipments.table()).rows(fresh).toList()).hasSize(3);
        }

        delete(3);
        awaitHorizon();
        shipments.collect();
        assertThat(shipments.scan(shipments.table())).containsOnlyKeys(1L, 4L);
        assertThat(Volumes.filesIn(dir, "[.]dead"))
                .as("the new file and its twin")
                .hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"whole", "empty", "none"})
    void badRecordsOutliveTheirFileWhateverReceiptItsWriterLeft(String receipt) throws IOException {
        Sweep.run(shipments.context("operator"));
        append("not JSON");
        shipments.ingest(LOG, 1);
        if (!receipt.equals("whole")) {
            emptyTheReceipts();
            if (receipt.equals("none")) {
                deleteAll("/metadata/bad-records-");
            }
            shipments.collect();
        }

        // As a loss does, or the 'bad-records --move-to' of a release that knows no receipts.
        deleteAll("/bad-records/");

        shipments.collect();
        assertThat(Verifier.verify(shipments.stores(), shipments.table()).findings())
                .isEmpty();
        assertThat(unreadableBadRecords()).isEmpty();
        KeptBadRecords records = new KeptBadRecords(shipments.context("operator"));
        assertThat(records.forEach(record -> {}, unreadable -> {})).isOne();
        records.discard();
        assertThat(Volumes.filesIn(dir, "bad-records")).isEmpty();
    }

    private void emptyTheReceipts() throws IOException {
        for (Path receipt : Volumes.filesIn(dir, "/metadata/bad-records-")) {
            Files.write(receipt, new byte[0]);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUnmountedRowStoreFailsAnExport(boolean hasMarker) throws IOException {
        if (hasMarker) {
            Source rows = shipments.table().source(ROWS);
            shipments.commit(new RelocateSource(
                    shipments.name(),
                    shipments.table().schema().id(),
                    ROWS,
                    rows.location(),
                    rows.bounds(),
                    Stores.mark(SourceKind.ROWS, rows.location()).orElseThrow()));
        }
        shipments.ingest(ROWS, 1);
        shipments.move(ROWS, FILES);
        backUp();
        shipments.ingest(ROWS, 1);
        restoreAndCheck();
        shipments.stores().close();
        Volumes.unmount(dir.resolve(ROWS));

        assertThatThrownBy(this::export).hasMessageContaining("nothing was exported");

        Volumes.mount(dir.resolve(ROWS));
        assertThat(export().counts().missing()).isOne();
    }

    @Test
    void aKeyedTableOutlivesAFlippedBitInOneCopyOfItsGraves() throws IOException {
        Table table = shipments.table();
        DeadFiles files = shipments.stores().files(table, table.source(FILES)).deadFiles();
        makeKeyed("weight");
        insert("old", 1, 2, 3);
        delete(1, 2, 3);
        DeadFile graves = shipments.table().edits().ofGraves().get(0);
        List<Key> before = new ArrayList<>();
        files.readGraves(graves, 1, (key, grave) -> before.add(key));
        Path file = Volumes.filesIn(dir, "[.]graves$").get(0);
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length - 2] ^= 1;
        Files.write(file, bytes);

        List<Key> after = new ArrayList<>();
        files.readGraves(graves, 1, (key, grave) -> after.add(key));

        assertThat(after).hasSize(3).isEqualTo(before);
    }

    @Test
    void theCheckReadsOnPastARecordThatDoesNotFit() throws IOException {
        append("not JSON");
        append("{\"id\": 7, \"status\": \"MIDDLE\"}");
        append("{\"id\": 8}");
        shipments.ingest(LOG, 1);
        backUp();
        Path segment = Volumes.filesIn(dir.resolve(LOG), "lane-0/.*segment$").get(0);
        Files.writeString(segment, Files.readString(segment, ISO_8859_1).replace("MIDDLE", "MUDDLE"), ISO_8859_1);
        restore();

        assertThat(Exported.recovery(shipments).check().missing()).isNotEmpty();
    }

    private List<MissingDataException> unreadableBadRecords() {
        List<MissingDataException> failures = new ArrayList<>();
        new KeptBadRecords(shipments.context("operator")).forEach(record -> {}, failures::add);
        return failures;
    }

    private void deleteAll(String regex) throws IOException {
        for (Path file : Volumes.filesIn(dir.resolve(FILES), regex)) {
            Files.delete(file);
        }
    }
}
