package io.fedcat.workers;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.engines.splits.TableScan;
import io.fedcat.engines.verify.Verifier;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.RelocateSource;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.Stores;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.workers.bad.KeptBadRecords;
import io.fedcat.workers.bad.Sweep;
import io.fedcat.workers.fixture.Exported;
import io.fedcat.workers.fixture.OnOwnCatalog;
import io.fedcat.workers.fixture.Volumes;
import io.fedcat.workers.load.Load;
import io.fedcat.workers.publish.Publisher;
import io.fedcat.workers.recovery.TableRecovery;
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
        restore();

        assertThat(Exported.recovery(shipments).check().missing())
                .isNotEmpty()
                .allMatch(what -> what.contains("bad records"));
        Exported.recovery(shipments).accept();
        assertThat(unreadableBadRecords()).hasSize(1);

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

    @Test
    void aCollectorGivesReceiptsToTheBadRecordsOfAnEarlierRelease() throws IOException {
        Sweep.run(shipments.context("operator"));
        append("not JSON");
        shipments.ingest(LOG, 1);
        deleteAll("/metadata/bad-records-");
        shipments.collect();
        deleteAll("/bad-records/");
        // An earlier release leaves the receipts of the files that it moves, which must not stop the collector.
        shipments.collect();

        assertThat(Verifier.verify(shipments.stores(), shipments.table()).findings())
                .singleElement()
                .asString()
                .contains("bad records");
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
