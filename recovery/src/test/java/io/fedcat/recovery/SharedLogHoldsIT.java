package io.fedcat.recovery;

import static io.fedcat.workers.fixture.Shipments.LOG;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.disk.Disk;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.stores.location.AllowedLocations;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.collect.Collector;
import io.fedcat.workers.collect.Trimming;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.OnOwnCatalog;
import io.fedcat.workers.fixture.Steps;
import io.fedcat.workers.fixture.Volumes;
import io.fedcat.workers.publish.Publisher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whom a collector waits for before it trims a log. */
class SharedLogHoldsIT extends OnOwnCatalog {
    private static final TableName AUDIT = new TableName("audit", "orders");

    @Test
    void holdsThatArePutBackForgetNoTableOfAnotherCatalog() throws IOException {
        shipments.handOff(8);
        Path older = Volumes.copy(dir.resolve(LOG), dir.resolve("older"));
        ofAnotherCatalog().join(1, 4);
        for (String board : List.of("holds", "roster")) {
            Disk.deleteTree(dir.resolve(LOG).resolve(board));
            Files.move(older.resolve(board), dir.resolve(LOG).resolve(board));
        }

        assertTrimmedOnlyAfterAPermit(AUDIT.toString());
    }

    @Test
    void aCopyThatTakesALogsPlaceNeedsANewPermit() throws IOException {
        shipments.handOff(8);
        Path older = Volumes.copy(dir.resolve(LOG), dir.resolve("older"));
        ofAnotherCatalog().join(1, 4);
        Disk.deleteTree(dir.resolve(LOG));
        Volumes.copy(older, dir.resolve(LOG));

        assertTrimmedOnlyAfterAPermit("put back");
    }

    @Test
    void soDoesACopyFromBeforeThereWereWatermarks() throws IOException {
        shipments.handOff(8);
        removeTheWatermark();
        Path older = Volumes.copy(dir.resolve(LOG), dir.resolve("older"));
        ofAnotherCatalog().join(1, 4);
        Disk.deleteTree(dir.resolve(LOG));
        Files.move(older, dir.resolve(LOG));

        assertTrimmedOnlyAfterAPermit("put back");
    }

    enum OldCopy {
        WITH_ITS_TIMES,
        WITH_NEW_TIMES,
        TRIMMED_WITH_NEW_TIMES,
        FROM_BEFORE_PERMITS
    }

    @ParameterizedTest
    @EnumSource
    void aCopyOfALogBelowLevel15NeedsANewPermit(OldCopy kind) throws Exception {
        Path log = dir.resolve(LOG);
        shipments.handOff(8);
        if (kind == OldCopy.TRIMMED_WITH_NEW_TIMES) {
            awaitHorizon();
            collect(shipments.stores());
        }
        makeTheLogOneOfLevel14();
        if (kind == OldCopy.FROM_BEFORE_PERMITS) {
            for (Path note : Volumes.filesIn(log, "takeover-")) {
                Files.delete(note);
            }
            for (Path hold : Volumes.filesIn(log, "hold-v2-")) {
                Files.move(hold, hold.resolveSibling("hold-old.json"));
            }
        }
        Path older = Volumes.copy(log, dir.resolve("older"));
        for (Path file : Volumes.filesIn(older, "")) {
            Instant modified = Instant.now().minusSeconds(kind == OldCopy.WITH_ITS_TIMES ? 60 : 0);
            Files.setLastModifiedTime(file, FileTime.from(modified));
        }
        ofAnotherCatalog().join(1, 4);
        Disk.deleteTree(log);
        Files.move(older, log);
        LaneVector first = firstPositions();
        shipments.handOff(8);
        awaitHorizon();

        assertThat(collect(shipments.stores())).singleElement().asString().contains("put back", "table trim");
        assertThat(firstPositions()).isEqualTo(first);

        Trimming.permit(shipments.context("operator"), LOG, holders -> true);
        collect(shipments.stores());
        assertThat(firstPositions()).isNotEqualTo(first);
    }

    @Test
    void soDoesAnyLogThatOnlyAnEarlierReleaseHasUsed() throws IOException {
        shipments.handOff(8);
        makeTheLogOneOfLevel14();

        assertTrimmedOnlyAfterAPermit("table trim");
    }

    /** Its permit names no place. */
    private void makeTheLogOneOfLevel14() throws IOException {
        removeTheWatermark();
        for (Path permit : Volumes.filesIn(dir.resolve(LOG), "takeover-permit-")) {
            Files.writeString(permit, Files.readString(permit).replaceAll("(\"version\":\"?)\\d+", "$10"));
        }
    }

    /** Not even root can create a directory where a link leads nowhere. */
    @Test
    void aReaderThatCannotWriteAmongTheRecordsJoinsAndIsRemembered() throws IOException {
        shipments.handOff(8);
        Path log = dir.resolve(LOG);
        Disk.deleteTree(log.resolve("lane-0/readers"));
        Files.createSymbolicLink(log.resolve("lane-0/readers"), dir.resolve("nowhere"));
        for (String board : List.of("holds", "roster")) {
            Volumes.copy(log.resolve(board), dir.resolve(board));
        }
        ofAnotherCatalog().join(1, 4);
        for (String board : List.of("holds", "roster")) {
            Disk.deleteTree(log.resolve(board));
            Files.move(dir.resolve(board), log.resolve(board));
        }

        assertTrimmedOnlyAfterAPermit(AUDIT.toString());
    }

    private void removeTheWatermark() throws IOException {
        for (Path note : Volumes.filesIn(dir.resolve(LOG), "watermark")) {
            Files.delete(note);
        }
    }

    @Test
    void soDoesALogOfWhichOnlyTheFilesThatDifferArePutBack() throws IOException {
        shipments.handOff(8);
        Path log = dir.resolve(LOG);
        Path older = Volumes.copy(log, dir.resolve("older"));
        ofAnotherCatalog().join(1, 4);
        putBackTheDifferences(older);

        assertTrimmedOnlyAfterAPermit("put back");
    }

    /** Links keep each file as it is, as a volume's snapshot does. */
    @Test
    void aCollectorRemembersAnotherCatalogsTableThatASnapshotForgets() throws IOException {
        shipments.handOff(8);
        Path log = dir.resolve(LOG);
        Path snapshot = dir.resolve("snapshot");
        for (Path file : Volumes.filesIn(log, "")) {
            Path link = snapshot.resolve(log.relativize(file));
            Files.createDirectories(link.getParent());
            Files.createLink(link, file);
        }
        ofAnotherCatalog().join(1, 4);
        collect(shipments.stores());
        putBackTheDifferences(snapshot);

        assertTrimmedOnlyAfterAPermit(AUDIT.toString());
    }

    @Test
    void neitherATableThatHasLeftNorNewPermissionsStopTheTrimming() throws IOException {
        shipments.handOff(8);
        LogStore other = ofAnotherCatalog();
        other.join(1, 4);
        collect(shipments.stores());
        other.holds().release(AUDIT, 2);
        for (Path file : Volumes.filesIn(dir.resolve(LOG), "")) {
            Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-rw----"));
        }
        awaitHorizon();

        assertThat(collect(shipments.stores())).isEmpty();
        assertThat(isTrimmed()).isTrue();
    }

    private void putBackTheDifferences(Path older) throws IOException {
        Path log = dir.resolve(LOG);
        for (Path file : Volumes.filesIn(log, "")) {
            if (!Files.deleteIfExists(older.resolve(log.relativize(file)))) {
                Files.delete(file);
            }
        }
        for (Path file : Volumes.filesIn(older, "")) {
            Files.move(file, log.resolve(older.relativize(file)));
        }
    }

    private void assertTrimmedOnlyAfterAPermit(String reason) {
        awaitHorizon();
        assertThat(collect(shipments.stores())).singleElement().asString().contains(reason, "table trim");
        assertThat(isTrimmed()).isFalse();

        Trimming.permit(shipments.context("operator"), LOG, holders -> true);
        collect(shipments.stores());
        assertThat(isTrimmed()).isTrue();
    }

    private LogStore ofAnotherCatalog() {
        Retention.Departed source = new Retention.Departed(
                1, 0, 1, LOG, SourceKind.LOG, dir.resolve(LOG).toString());
        return (LogStore) shipments.stores().open(CatalogId.random(), AUDIT, source);
    }

    @Test
    void aTableThatCopiedALogsBoundsStopsNoTrimming() {
        shipments.handOff(8);
        Source log = shipments.table().source(LOG);
        createAudit("/nowhere");
        long token = shipments
                .client()
                .submit(new AcquireClaim(AUDIT, LOG, ClaimKind.WRITE, LaneSet.NONE, "reader", 60_000, true))
                .join()
                .orThrow()
                .claim()
                .token();
        List<LaneRange> copied = IntStream.range(0, 4)
                .mapToObj(lane -> new LaneRange(
                        lane, 0, log.lanes().end().get(lane), log.lanes().revisionOf(lane)))
                .toList();
        shipments.commit(new Publish(AUDIT, LOG, token, 0, copied, log.lanes().identity()));
        awaitHorizon();

        collectConfined();
        assertThat(isTrimmed()).isTrue();
    }

    @Test
    void aLogThatWasPutBackWholeDoesNotMakeAReaderPassForSuchATable() throws IOException {
        shipments.handOff(8);
        Path older = Volumes.copy(dir.resolve(LOG), dir.resolve("older"));
        shareWithAudit();
        Disk.deleteTree(dir.resolve(LOG));
        Files.move(older, dir.resolve(LOG));
        awaitHorizon();

        collectConfined();
        assertThat(isTrimmed()).isFalse();
    }

    @Test
    void theHoldOfATableThatARestoreLostIsNamedAndEndsWithItsDiscard() throws IOException {
        shipments.handOff(8);
        backUp();
        shareWithAudit();
        restoreAndCheck();
        awaitHorizon();
        backUp();

        assertThat(collect(shipments.stores())).asString().contains("held back by " + AUDIT);
        assertThat(isTrimmed()).isFalse();

        new TableRecovery(ofAudit()).discard(new TableRecovery.GiveUp(0, Set.of()));
        collect(shipments.stores());
        assertThat(isTrimmed()).isTrue();
    }

    private void createAudit(String location) {
        shipments.commit(
                new CreateTable(AUDIT, shipments.creation().columns(), List.of(SourceSpec.log(LOG, location, 4))));
    }

    private void shareWithAudit() {
        createAudit(dir.resolve(LOG).toString());
        try (Publisher publisher = new Publisher(ofAudit(), LOG, Duration.ZERO)) {
            publisher.round();
        }
    }

    private WorkerContext ofAudit() {
        return WorkerContext.of(shipments.client(), shipments.stores(), AUDIT, "audit");
    }

    private void collectConfined() {
        try (Stores confined = new Stores(StoreSettings.NONE.confinedTo(AllowedLocations.of(List.of("test=" + dir))))) {
            collect(confined);
        }
    }

    private List<?> collect(Stores stores) {
        Steps steps = new Steps();
        new Collector(
                        WorkerContext.of(shipments.client(), stores, shipments.name(), "collector")
                                .withListener(steps),
                        Duration.ZERO)
                .drain();
        return steps.of(Step.WITHHELD);
    }

    private boolean isTrimmed() {
        return !firstPositions().equals(LaneVector.zeros(4));
    }

    private LaneVector firstPositions() {
        Table table = shipments.table();
        return shipments.stores().log(table, table.source(LOG)).firstPositions(4);
    }
}
