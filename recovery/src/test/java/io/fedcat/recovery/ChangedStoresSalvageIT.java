package io.fedcat.recovery;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fedcat.data.file.DataFile;
import io.fedcat.local.ClusterBuilder;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.RelocateSource;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.Table;
import io.fedcat.recovery.restore.Quarantine;
import io.fedcat.recovery.restore.StoreCheck;
import io.fedcat.recovery.salvage.TableSalvager;
import io.fedcat.stores.FileStore;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.fixture.Exported;
import io.fedcat.workers.fixture.Shipments;
import io.fedcat.workers.fold.Folder;
import io.fedcat.workers.ingest.Ingester;
import io.fedcat.workers.publish.Publisher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An old backup is salvaged, whose stores have changed their place or their shape since. Each case has a table, and all share one restore. */
@SuppressWarnings("NullAway.Init") // JUnit fills the directory, and the first method the rest.
class ChangedStoresSalvageIT {
    private static final String LATER = "later";

    private enum Case {
        RELOCATED_FILES,
        RELOCATED_ROWS,
        ATTACHED_FILES,
        ATTACHED_ROWS,
        DETACHED_ROWS,
        DETACHED_LOG,
        REMAPPED,
        LOST_COLUMN,
        LOST_COLUMN_WANTED,
        LOST_COLUMN_IN_DOUBT,
        GONE_STORE,
        RELOCATED_EARLIER,
        GONE_BACK,
        GONE_BACK_MIDWAY,
        GONE_BACK_TO_LATER_ROWS,
        WIDENED,
        NARROWED,
        NARROWED_AND_MOVED,
        UNCHANGED_BETWEEN_BACKUPS,
        RESTORED_OLDER_FIRST,
        SALVAGED_EARLIER,
        SALVAGED_LATER
    }

    @TempDir
    private static Path dir;

    private static final Map<Case, Shipments> TABLES = new HashMap<>();
    private static LocalCluster restored;
    private static Table asRestored;

    @BeforeAll
    static void restoreAnOldBackup() throws IOException {
        Path backup = dir.resolve("backup");
        try (LocalCluster cluster = oneNode("original").start()) {
            for (Case each : Case.values()) {
                TABLES.put(each, new Shipments(cluster, dir.resolve(each.name())));
                beforeTheBackup(each, table(each));
            }
            copyTheRowStore(Case.GONE_BACK);
            copyTheRowStore(Case.GONE_BACK_MIDWAY);
            Shipments twice = table(Case.RESTORED_OLDER_FIRST);
            Files.write(dir.resolve("older"), twice.client().cluster().backup().join());
            twice.alter(new SchemaEdit.Add("port", ColumnType.parse("string"), false));
            twice.ingest(ROWS, 10);
            Files.write(
                    backup, table(Case.GONE_STORE).client().cluster().backup().join());
            for (Case each : Case.values()) {
                afterTheBackup(each, table(each));
            }
            TABLES.values().stream().filter(other -> !other.equals(twice)).forEach(ChangedStoresSalvageIT::collect);
        }
        runTheOlderBackup();
        restored = oneNode("restored").restoring(backup).start();
        TABLES.replaceAll((each, original) -> {
            try (original) {
                return new Shipments(restored, original);
            }
        });
        asRestored = table(Case.RELOCATED_EARLIER).table();
    }

    private static void runTheOlderBackup() {
        try (LocalCluster cluster =
                        oneNode("older-one").restoring(dir.resolve("older")).start();
                Shipments shipments = new Shipments(cluster, table(Case.RESTORED_OLDER_FIRST))) {
            Quarantine.of(shipments.client()).orElseThrow().accept(shipments.name());
            shipments.alter(new SchemaEdit.Add("berth", ColumnType.parse("string"), false));
            shipments.correct(Correction.update(Map.of("id", 3L), Map.of("berth", "north")));
            collect(shipments);
            try (Shipments unchanged = new Shipments(cluster, table(Case.UNCHANGED_BETWEEN_BACKUPS))) {
                Quarantine.of(unchanged.client()).orElseThrow().accept(unchanged.name());
                unchanged.moveEverythingToFiles();
                collect(unchanged);
            }
        }
    }

    /** The files that it was made of stay, and so does their snapshot. */
    private static void loseACompactedFile(Case each) throws IOException {
        Shipments shipments = table(each);
        shipments.fold();
        Table table = shipments.table();
        FileStore store = shipments.stores().files(table, table.source(FILES));
        List<DataFile> files = store.remains(table.source(FILES).files()).files();
        assertThat(files).hasSize(1);
        Files.delete(Path.of(files.get(0).path()));
        Exported.recovery(shipments).salvage(null).run(false);
    }

    private static void beforeTheBackup(Case each, Shipments shipments) throws IOException {
        switch (each) {
            case ATTACHED_FILES, GONE_BACK, GONE_BACK_MIDWAY, RESTORED_OLDER_FIRST -> shipments.ingest(ROWS, 10);
            case WIDENED -> shipments.alter(new SchemaEdit.Add("volume", ColumnType.parse("float"), false));
            case NARROWED, NARROWED_AND_MOVED -> {
                // A compaction would take the column from these rows too, whose records are trimmed.
                if (each == Case.NARROWED) {
                    shipments.handOff(10);
                }
                shipments.produce(10);
                publish(shipments);
                shipments.move(LOG, ROWS);
                // These keep the segment of the records that have moved.
                shipments.produce(10);
            }
            case SALVAGED_EARLIER -> {
                shipments.handOff(10);
                shipments.handOff(10);
                loseACompactedFile(each);
                shipments.handOff(5);
                shipments.fold();
            }
            case SALVAGED_LATER -> {
                shipments.handOff(10);
                shipments.handOff(10);
                shipments.ingest(ROWS, 5);
            }
            case DETACHED_ROWS -> {
                detach(each, LOG);
                shipments.ingest(ROWS, 10);
            }
            case DETACHED_LOG -> {
                detach(each, ROWS);
                shipments.ingest(LOG, 10);
            }
            case LOST_COLUMN, LOST_COLUMN_WANTED, LOST_COLUMN_IN_DOUBT -> shipments.ingest(ROWS, 10);
            case RELOCATED_EARLIER -> {
                relocate(each, FILES, LATER);
                shipments.ingest(LOG, 10);
            }
            default -> shipments.ingest(LOG, 10);
        }
    }

    private static void afterTheBackup(Case each, Shipments shipments) throws IOException {
        switch (each) {
            case RELOCATED_FILES, GONE_STORE -> {
                relocate(each, FILES, LATER);
                shipments.moveEverythingToFiles();
            }
            case DETACHED_ROWS, DETACHED_LOG -> {
                String source = each == Case.DETACHED_ROWS ? ROWS : LOG;
                relocate(each, FILES, LATER);
                shipments.move(source, FILES);
                shipments.fold();
                detach(each, source);
            }
            case REMAPPED -> {
                shipments.alter(new SchemaEdit.Remap("status", ROWS, "state"));
                shipments.move(LOG, ROWS);
            }
            case LOST_COLUMN, LOST_COLUMN_WANTED, LOST_COLUMN_IN_DOUBT -> {
                shipments.alter(new SchemaEdit.Add("port", ColumnType.parse("string"), false));
                shipments.correct(Correction.update(Map.of("id", 3L), Map.of("port", "Oslo")));
                shipments.moveEverythingToFiles();
            }
            case RELOCATED_ROWS -> {
                relocate(each, ROWS, LATER);
                shipments.move(LOG, ROWS);
            }
            case ATTACHED_FILES -> {
                attach(each, SourceSpec.files(LATER, place(each, LATER).toString()));
                shipments.alter(new SchemaEdit.Add("port", ColumnType.parse("string"), false));
                shipments.correct(Correction.update(Map.of("id", 3L), Map.of("port", "Oslo")));
                shipments.move(ROWS, LATER);
                new Folder(shipments.context("folder"), LATER, Duration.ZERO, Folder.DEFAULT_TARGET_BYTES).drain();
            }
            case ATTACHED_ROWS -> {
                attach(each, SourceSpec.rows(LATER, place(each, LATER).toString(), 2));
                shipments.move(LOG, LATER);
            }
            case GONE_BACK_TO_LATER_ROWS -> {
                shipments.move(LOG, ROWS);
                copyTheRowStore(each);
            }
            case WIDENED -> {
                shipments.alter(new SchemaEdit.Widen("volume", ColumnType.parse("double")));
                Map<String, Object> row = Map.of("id", 1000L, "volume", 0.123456789012);
                shipments.expect(row);
                new Ingester(shipments.context("ingest"), LOG).write(List.of(row));
                shipments.move(LOG, ROWS);
            }
            case NARROWED -> shipments.alter(new SchemaEdit.Drop("weight"));
            case NARROWED_AND_MOVED -> {
                shipments.alter(new SchemaEdit.Drop("weight"));
                shipments.move(ROWS, FILES);
                shipments.fold();
            }
            case RESTORED_OLDER_FIRST, UNCHANGED_BETWEEN_BACKUPS -> {}
            case SALVAGED_EARLIER -> {
                shipments.handOff(5);
                shipments.fold();
            }
            case SALVAGED_LATER -> {
                loseACompactedFile(each);
                shipments.moveEverythingToFiles();
            }
            default -> shipments.moveEverythingToFiles();
        }
    }

    @AfterAll
    static void stop() {
        TABLES.values().forEach(Shipments::close);
        restored.close();
    }

    @Test
    void rowsComeBackFromAFileStoreThatWasRelocated() {
        Shipments shipments = accepted(Case.RELOCATED_FILES);

        relocate(Case.RELOCATED_FILES, FILES, LATER);

        assertSalvagedWhole(shipments);
    }

    @Test
    void rowsComeBackFromARowStoreThatWasRelocated() {
        Shipments shipments = accepted(Case.RELOCATED_ROWS);

        relocate(Case.RELOCATED_ROWS, ROWS, LATER);

        assertSalvagedWhole(shipments);
    }

    @Test
    void rowsComeBackFromAFileStoreThatWasAttached() {
        Shipments shipments = accepted(Case.ATTACHED_FILES);
        // It gets the id, and so the field, of the column that was lost.
        shipments.alter(new SchemaEdit.Add("berth", ColumnType.parse("string"), false));

        shipments.alter(new SchemaEdit.Add("port", ColumnType.parse("string"), false));
        attach(
                Case.ATTACHED_FILES,
                SourceSpec.files(LATER, place(Case.ATTACHED_FILES, LATER).toString()));

        assertSalvagedWhole(shipments);
    }

    @Test
    void rowsComeBackFromARowStoreThatWasAttached() {
        Shipments shipments = accepted(Case.ATTACHED_ROWS);

        attach(
                Case.ATTACHED_ROWS,
                SourceSpec.rows(LATER, place(Case.ATTACHED_ROWS, LATER).toString(), 2));

        assertSalvagedWhole(shipments);
    }

    @ParameterizedTest
    @EnumSource(names = {"DETACHED_ROWS", "DETACHED_LOG"})
    void rowsComeBackWhoseStoreWasDetachedAndFreed(Case each) {
        Shipments shipments = accepted(each);
        relocate(each, FILES, LATER);

        Exported.afterSalvage(shipments, dir).ingestInto(each == Case.DETACHED_ROWS ? ROWS : LOG);

        shipments.assertExact();
    }

    @Test
    void rowsComeBackFromAStoreThatIsFoundOnlyAfterWritesAndADiscard() throws IOException {
        Shipments shipments = accepted(Case.GONE_STORE);
        Exported without = Exported.afterSalvage(shipments, dir);
        assertThat(shipments.scan(shipments.table())).isEmpty();
        shipments.ingest(ROWS, 4);
        Exported.recovery(shipments).discard(TableRecovery.GiveUp.allOf(without.counts()));

        relocate(Case.GONE_STORE, FILES, LATER);

        assertSalvagedWhole(shipments);
    }

    @Test
    void theValuesOfAFieldThatAColumnWasRemappedToAreExported() {
        Shipments shipments = accepted(Case.REMAPPED);
        assertThat(Exported.afterSalvage(shipments, dir).rows("missing"))
                .hasSize(10)
                .allSatisfy(row -> assertThat(row).containsEntry("state", "loaded " + row.get("id")));

        shipments.alter(new SchemaEdit.Remap("status", ROWS, "state"));

        assertSalvagedWhole(shipments);
    }

    @ParameterizedTest
    @EnumSource(names = {"LOST_COLUMN", "LOST_COLUMN_IN_DOUBT"})
    void aNewColumnThatWasRemappedShowsNoValueOfALostOne(Case each) {
        Shipments shipments = accepted(each);
        addAndRemap(
                shipments, "berth", each == Case.LOST_COLUMN ? new String[] {FILES} : new String[] {LOG, ROWS, FILES});
        shipments.alter(new SchemaEdit.Add("port", ColumnType.parse("string"), false));

        assertSalvagedWhole(shipments);
    }

    @Test
    void aLostColumnThatIsAddedAgainAndRemappedGetsItsValues() {
        Shipments shipments = accepted(Case.LOST_COLUMN_WANTED);
        addAndRemap(shipments, "port", FILES);

        assertSalvagedWhole(shipments);
    }

    @Test
    void aRelocationThatTheBackupKnowsStopsNothing() {
        assertSalvagedWhole(accepted(Case.RELOCATED_EARLIER));
    }

    @Test
    void rowsThatCameBackShowOnceAfterTheirRowStoreHasGoneBackAndIsSalvagedAgain() {
        Shipments shipments = accepted(Case.GONE_BACK);
        salvage(shipments);

        putTheCopyBack(Case.GONE_BACK);

        assertSalvagedWhole(shipments);
    }

    @Test
    void rowsShowOnceIfTheirRowStoreIsPutBackBeforeItsLanesAreSalvaged() {
        Shipments shipments = accepted(Case.GONE_BACK_MIDWAY);
        new TableSalvager(shipments.context("operator"), null).salvage();

        putTheCopyBack(Case.GONE_BACK_MIDWAY);

        shipments.assertExact();
        assertSalvagedWhole(shipments);
    }

    @Test
    void aCopyOfTheRowStoreFromAfterTheBackupDoublesNoRowThatCameBack() {
        Shipments shipments = accepted(Case.GONE_BACK_TO_LATER_ROWS);
        salvage(shipments);
        // They take the positions at which the copy has the rows that came back.
        shipments.ingest(ROWS, 10);

        putTheCopyBack(Case.GONE_BACK_TO_LATER_ROWS);

        shipments.expectLost(10, 20);
        assertSalvagedWhole(shipments);
    }

    @Test
    void anExportRoundsNoValueOfAFloatThatWasWidenedAfterTheBackup() {
        Shipments shipments = accepted(Case.WIDENED);
        assertThatThrownBy(() -> salvage(shipments)).hasMessageContainingAll("'volume'", "cannot hold exactly");

        shipments.alter(new SchemaEdit.Widen("volume", ColumnType.parse("double")));

        assertSalvagedWhole(shipments);
    }

    @Test
    void aColumnThatWasCollectedFromTheBackupsRowsMustBeDroppedAgain() {
        Shipments shipments = accepted(Case.NARROWED);
        assertThatThrownBy(() -> salvage(shipments)).hasMessageContaining("drop-column");

        shipments.alter(new SchemaEdit.Drop("weight"));

        salvage(shipments);
        shipments.expectNoValuesOf("weight");
        shipments.assertExact();
    }

    @Test
    void aDroppedColumnGetsItsValuesFromRecordsThatHadMovedBeforeTheBackup() {
        assertSalvagedWhole(accepted(Case.NARROWED_AND_MOVED));
    }

    @Test
    void rowsComeBackThatTheRestoreOfAnOlderBackupMovedIfTheTableWasTheSameInBoth() {
        assertSalvagedWhole(accepted(Case.UNCHANGED_BETWEEN_BACKUPS));
    }

    @Test
    void aColumnDoesNotShowWhatTheRestoreOfAnOlderBackupWroteUnderItsId() {
        Shipments shipments = accepted(Case.RESTORED_OLDER_FIRST);

        salvage(shipments);

        assertThat(shipments.scan(shipments.table()))
                .containsKey(3L)
                .allSatisfy((id, row) -> assertThat(row).doesNotContainKey("port"));
    }

    @Test
    void rowsThatWereGivenUpBeforeTheBackupStayOutUntilTheyAreIngested() {
        Shipments shipments = accepted(Case.SALVAGED_EARLIER);

        Exported exported = Exported.afterSalvage(shipments, dir);

        assertThat(shipments.scan(shipments.table()).keySet()).allMatch(id -> id >= 20);
        exported.ingestInto(LOG);
        shipments.assertExact();
    }

    @Test
    void rowsComeBackThatMovedAfterALossThoughAnEarlierSnapshotIsFuller() {
        Shipments shipments = accepted(Case.SALVAGED_LATER);
        relocate(Case.SALVAGED_LATER, ROWS, "empty");

        assertSalvagedWhole(shipments);
    }

    @Test
    void theCheckAdvisesASalvageForRecordsThatHaveMovedAndNoDiscard() {
        assertThat(StoreCheck.ofRows(table(Case.RELOCATED_EARLIER).stores(), asRestored)
                        .missing())
                .anyMatch(finding -> finding.contains("were deleted") && finding.contains("fedcat salvage"))
                .noneMatch(finding -> finding.contains("--discard"));
    }

    private static void copyTheRowStore(Case each) throws IOException {
        Path rows = place(each, ROWS);
        try (Stream<Path> paths = Files.walk(rows)) {
            for (Path path : paths.toList()) {
                Files.copy(path, place(each, "copy").resolve(rows.relativize(path)));
            }
        }
    }

    /** A relocation spares the test from replacing databases that it has open. */
    private static void putTheCopyBack(Case each) {
        relocate(each, ROWS, "copy");
    }

    private static void publish(Shipments shipments) {
        try (Publisher publisher = new Publisher(shipments.context("publisher"), LOG, Duration.ZERO)) {
            publisher.round();
        }
    }

    private static void assertSalvagedWhole(Shipments shipments) {
        salvage(shipments);
        publish(shipments);
        shipments.assertExact();
        shipments.ingest(ROWS, 8);
        shipments.assertExact();
    }

    /** Then ingests the missing rows of an export. They go to the log, so that a copy of the row store can be put back. */
    private static void salvage(Shipments shipments) {
        Exported.afterSalvage(shipments, dir).ingestInto(LOG);
    }

    private static Shipments accepted(Case each) {
        Shipments shipments = table(each);
        assertThat(Quarantine.of(shipments.client()).orElseThrow().accept(shipments.name()))
                .isEmpty();
        return shipments;
    }

    private static void relocate(Case each, String source, String to) {
        Shipments shipments = table(each);
        shipments.commit(new RelocateSource(
                shipments.name(),
                shipments.table().schema().id(),
                source,
                place(each, to).toString()));
    }

    /** The column gets the id of the one that was lost, and is remapped to the fields that it has anyway. */
    private static void addAndRemap(Shipments shipments, String column, String... sources) {
        shipments.alter(new SchemaEdit.Add(column, ColumnType.parse("string"), false));
        for (String source : sources) {
            List<Field> fields = shipments.table().source(source).mapping();
            shipments.alter(new SchemaEdit.Remap(
                    column, source, fields.get(fields.size() - 1).name()));
        }
    }

    private static void detach(Case each, String source) {
        Shipments shipments = table(each);
        shipments.commit(
                new DetachSource(shipments.name(), shipments.table().schema().id(), source));
    }

    private static void attach(Case each, SourceSpec source) {
        Shipments shipments = table(each);
        shipments.commit(
                new AttachSource(shipments.name(), shipments.table().schema().id(), source));
    }

    private static Shipments table(Case each) {
        return Objects.requireNonNull(TABLES.get(each));
    }

    private static Path place(Case each, String name) {
        return dir.resolve(each.name()).resolve(name);
    }

    private static ClusterBuilder oneNode(String name) {
        return LocalCluster.in(dir.resolve(name)).nodes(1).inMemory().retention(Duration.ofSeconds(1));
    }

    private static void collect(Shipments shipments) {
        long version = shipments.table().changedAt();
        await().atMost(Shipments.PATIENCE)
                .until(() -> shipments.client().clock().join().horizon() >= version);
        shipments.collect();
    }
}
