package io.fedcat.stores.contract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.fedcat.data.error.FencedException;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.Traces;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What every {@link FileStore} must do. */
public abstract class FileStoreContract extends StoreContract {
    private static final long TARGET_BYTES = 1 << 20;

    private Fixture events;
    private FileStore files;

    @BeforeEach
    final void openStore() {
        events = Fixture.of(SourceKind.FILES, location());
        files = open(events);
    }

    @Test
    void boundsShowTheirOwnManifestsAndSnapshotAndNothingElse() {
        Manifest first = write(1, rows(0, 3));
        Manifest second = write(2, rows(3, 5));
        write(3, rows(100, 105));
        Snapshot folded = files.fold(4, events.all(), bounds(null, first));

        assertThat(scan(FileBounds.NONE, events.all())).isEmpty();
        assertThat(scan(bounds(null, first), events.all())).isEqualTo(rows(0, 3));
        assertThat(scan(bounds(folded), events.all())).isEqualTo(rows(0, 3));
        assertThat(scan(bounds(folded, second), events.all())).containsExactlyInAnyOrderElementsOf(rows(0, 5));
        assertThat(scan(bounds(folded, second), events.only())).hasSize(5);
    }

    @Test
    void aTableIsFoundByItsNameOnceItIsFolded() {
        Manifest manifest = write(1, rows(0, 3));
        assertThat(files.foldedNamesakes(id -> true)).isEmpty();
        Map<Integer, String> ofTheFile = files.lastColumnNames();

        files.fold(2, events.all(), bounds(null, manifest));

        assertThat(files.foldedNamesakes(id -> true)).hasSize(1);
        assertThat(files.foldedNamesakes(id -> false)).isEmpty();
        assertThat(files.lastColumnNames()).isNotEmpty().isEqualTo(ofTheFile);
    }

    @Test
    void whatACommitNamesCarriesItsToken() {
        Manifest manifest = write(7, rows(0, 3));

        assertThat(manifest.rows()).isEqualTo(3);
        assertThat(FileToken.of(manifest.path())).hasValue(7);
        assertThat(FileToken.of(
                        files.fold(8, events.all(), bounds(null, manifest)).metadata()))
                .hasValue(8);
        assertThat(files.write(9, events.all(), RowReader.of(List.of()))).isEmpty();
    }

    @Test
    void aWriteFailsWithWhatItsReaderThrows() {
        MissingDataException failure = new MissingDataException("the second range is gone");
        RowReader rows = RowReader.concat(List.of(1, 2), range -> {
            if (range == 2) {
                throw failure;
            }
            return RowReader.of(rows(0, 3));
        });

        assertThatExceptionOfType(MissingDataException.class)
                .isThrownBy(() -> files.write(1, events.all(), rows))
                .isSameAs(failure);
    }

    @Test
    void keepsEveryValueOfEveryTypeThroughACompaction() {
        events = EveryType.addTo(events);
        List<Row> rows = EveryType.rows();
        FileBounds written = bounds(null, write(1, rows.subList(0, 2)), write(1, rows.subList(2, rows.size())));

        assertThat(scan(written, events.all())).isEqualTo(rows);
        assertThat(scan(compacted(written), events.all())).containsExactlyInAnyOrderElementsOf(rows);
    }

    @Test
    void columnsGoByIdThroughRenamesWideningAndDrops() {
        events = events.add(3, "weight", "int");
        Origin first = new Origin("log", 0, 0);
        Origin second = new Origin("log", 0, 1);
        Manifest old = write(1, List.of(Row.of(first, 0, 1L, "old", 7)));
        events = events.drop("note").change("weight", "mass", "long").add(4, "note", "string");
        FileBounds both = bounds(null, old, write(2, List.of(Row.of(second, 1, 2L, 8L, "new"))));

        List<Row> expected = List.of(Row.of(first, 0, 1L, 7L, null), Row.of(second, 1, 2L, 8L, "new"));
        assertThat(scan(both, events.all())).isEqualTo(expected);
        assertThat(scan(compacted(both), events.all())).containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void rangesHoldEveryValueOrAreAbsent() {
        events = events.add(3, "weight", "int").add(4, "empty", "int");
        Origin origin = new Origin("log", 0, 0);
        Manifest manifest =
                write(1, List.of(Row.of(origin, 0, 5L, "pear", -3, null), Row.of(origin, 1, 2L, "fig", 9, null)));
        events = events.change("weight", "weight", "long");

        assertThat(list(bounds(null, manifest), events.all()).get(0).ranges())
                .isEqualTo(Map.of(
                        1,
                        new DataFile.Range(2L, 5L),
                        2,
                        new DataFile.Range("fig", "pear"),
                        3,
                        new DataFile.Range(-3L, 9L)));
    }

    @Test
    void aColumnThatIsMappedToAFieldOfAnotherTypeHasNoRange() {
        events = events.add(3, "weight", "int");
        FileBounds written = bounds(null, write(1, List.of(Row.of(Origin.UNKNOWN, 0, 5L, "pear", 7))));
        Fixture remapped = events.drop("weight").map("note", "3");
        FileBounds folded = bounds(files.fold(2, remapped.all(), written));

        assertThat(list(written, remapped.only("note")).get(0).ranges()).isEmpty();
        assertThat(list(folded, remapped.all()).get(0).ranges()).containsOnlyKeys(1);
    }

    @Test
    void compactionComesToAnEndAndLeavesTheOldSnapshotAsItWas() {
        Snapshot small = files.fold(2, events.all(), bounds(null, write(1, rows(0, 3)), write(1, rows(3, 6))));
        Snapshot compact = files.compact(2, events.all(), small, TARGET_BYTES).orElseThrow();

        assertThat(list(bounds(compact), events.all())).hasSize(1);
        assertThat(list(bounds(small), events.all())).hasSize(2);
        assertThat(files.compact(2, events.all(), compact, TARGET_BYTES)).isEmpty();
        assertThat(files.compact(2, events.all(), small, 10)).isEmpty();
    }

    @Test
    void aPinnedVersionStaysUntilTheHorizonPassesIt() {
        FileBounds pinned = bounds(null, write(1, rows(0, 3)), write(2, rows(3, 6)));
        List<DataFile> pinnedFiles = list(pinned, events.all());
        FileBounds current = compacted(pinned);

        files.collect(events.retaining(9, List.of(), pinned, current));
        assertThat(scan(pinned, events.all())).isEqualTo(rows(0, 6));

        assertThat(files.collect(events.retaining(9, List.of(), current))).isPositive();
        assertThat(scan(current, events.all())).containsExactlyInAnyOrderElementsOf(rows(0, 6));
        assertMissing(pinned);
        assertThatExceptionOfType(MissingDataException.class)
                .isThrownBy(() -> files.read(pinnedFiles.get(0), events.all()).toList());
    }

    @Test
    void unlistedFilesAreOrphansOnlyOnceTheirTokenHasEnded() {
        FileBounds ended = bounds(null, write(1, rows(0, 3)));
        FileBounds live = bounds(null, write(2, rows(0, 3)));
        FileBounds issuedSince = bounds(null, write(3, rows(0, 3)));

        files.collect(events.retaining(2, List.of(2L)));

        assertMissing(ended);
        assertThat(scan(live, events.all())).hasSize(3);
        assertThat(scan(issuedSince, events.all())).hasSize(3);
    }

    @Test
    void noOtherTableOrRetentionCanFreeATablesFiles() {
        FileBounds bounds = bounds(null, write(1, rows(0, 3)));

        for (Fixture other : List.of(events.as("test.audit", 2), events.as("test.events", 3))) {
            assertThat(open(other).collect(other.retaining(9, List.of()))).isZero();
        }
        assertThat(files.collect(events.as("test.events", 3).retaining(9, List.of())))
                .isZero();
        assertThat(files.collect(retainingOnlyAnotherSource())).isZero();
        assertThat(scan(bounds, events.all())).hasSize(3);
    }

    /** Of the same table, at a location that begins as this one does. */
    private Retention retainingOnlyAnotherSource() {
        Retention.Store other = new Retention.Store(
                events.table().id(),
                Fixture.SOURCE + "2",
                SourceKind.FILES,
                location() + "2",
                null,
                LaneVector.EMPTY,
                LaneVector.EMPTY,
                List.of(),
                List.of(),
                List.of(),
                LaneVector.EMPTY);
        long version = events.table().schema().id();
        return new Retention(
                version,
                version,
                9,
                List.of(),
                List.of(other),
                List.of(),
                events.table().catalogId());
    }

    @Test
    void aTableThatLiesBelowAnothersDataKeepsItsFiles() {
        String path =
                list(bounds(null, write(1, rows(0, 3))), events.all()).get(0).path();
        Fixture below = Fixture.of(SourceKind.FILES, path.substring(0, path.lastIndexOf('/')))
                .as("test.below", 2);
        Manifest manifest =
                open(below).write(1, below.all(), RowReader.of(rows(0, 3))).orElseThrow();

        files.collect(events.retaining(9, List.of()));
        files.vacate(events.departed(9));

        assertThat(scan(open(below), bounds(null, manifest), below.all())).hasSize(3);
    }

    @Test
    void aSurveyMissesADataFileThatIsGoneThoughItsManifestIsThere() {
        FileBounds lost = bounds(null, write(1, rows(0, 3)));
        FileBounds folded = bounds(files.fold(2, events.all(), lost), write(2, rows(3, 6)));
        files.requireAllFiles(folded);

        files.vacate(events.departed(1));

        assertThatExceptionOfType(MissingDataException.class)
                .isThrownBy(() -> files.requireAllFiles(folded))
                .withMessageContaining(".parquet");
    }

    @Test
    void theConfirmationWithTheHighestTokenCountsAndThenThatOfTheMostRows() {
        assertThat(files.confirmedRows(1)).isZero();
        files.confirm(5, 100);
        open(events).confirm(5, 100);
        files.confirm(5, 120);
        files.confirm(5, 110);
        files.confirm(4, 130);
        assertThat(open(events).confirmedRows(1)).isEqualTo(120);

        files.confirm(6, 90);
        assertThat(files.confirmedRows(6)).isEqualTo(90);
    }

    @Test
    void whatWasConfirmedBeforeARestoreDoesNotCountAndTheOldCatalogIsToldOfTheFence() {
        files.confirm(5, 100);
        files.fenceBelow(1000);
        assertThat(files.confirmedRows(1000)).isZero();
        files.confirm(1000, 100);

        assertThat(files.confirmedRows(1001)).isEqualTo(100);
        assertThatExceptionOfType(FencedException.class).isThrownBy(() -> files.confirmedRows(9));
        assertThatExceptionOfType(FencedException.class).isThrownBy(() -> files.confirm(9, 200));
    }

    @Test
    void aMarkerIsLeftOnceAndFoundAgain() {
        assertMarks(FileStore.Provider.class);
    }

    @Test
    void anotherCatalogWithTheSameTableIdFreesNoneOfATablesFiles() {
        FileBounds bounds = bounds(null, write(1, rows(0, 3)));
        Fixture staging = events.inAnotherCatalog();

        assertThat(open(staging).collect(staging.retaining(9, List.of()))).isZero();
        assertThat(open(staging).vacate(staging.departed(9))).isZero();
        assertThat(files.collect(staging.retaining(9, List.of()))).isZero();
        assertThat(scan(bounds, events.all())).hasSize(3);
    }

    @Test
    void aRestoredCatalogSeesWhenTheOldOneLastWroteAndFencesIt() {
        Instant before = Instant.now().minusSeconds(1);
        FileBounds bounds = bounds(null, write(7, rows(0, 3)));
        assertThat(files.traces(7)).isEqualTo(new Traces(Optional.empty(), 7));
        assertThat(files.traces(1000).lastOlderWrite().orElseThrow()).isBetween(before, Instant.now());

        open(events).fenceBelow(1000);

        assertThatExceptionOfType(FencedException.class).isThrownBy(() -> write(8, rows(3, 6)));
        assertThatExceptionOfType(FencedException.class).isThrownBy(() -> files.fold(8, events.all(), bounds));
        assertThatExceptionOfType(FencedException.class)
                .isThrownBy(() -> files.collect(events.retaining(9, List.of())));
        assertThat(files.vacate(events.departed(9))).isZero();
        assertThat(files.collect(events.retaining(1000, List.of(), bounds))).isZero();
        assertThat(scan(bounds(null, bounds.manifests().get(0), write(1001, rows(3, 6))), events.all()))
                .hasSize(6);
    }

    @Test
    void theFilesThatARestoreFindsAreKeptUntilTheyAreDiscarded() {
        FileBounds backedUp = bounds(null, write(1, rows(0, 3)));
        FileBounds savedLater = bounds(null, write(2, rows(3, 6)));
        files.fenceBelow(1000);
        FileBounds orphan = bounds(null, write(1001, rows(6, 9)));

        files.collect(events.retaining(1001, List.of(), backedUp));
        files.vacate(events.atSchema(1001).departed(1001));
        assertMissing(orphan);
        assertThat(scan(savedLater, events.all())).hasSize(3);
        assertThat(files.kept()).singleElement().asString().contains("4 files");
        assertThatExceptionOfType(FencedException.class).isThrownBy(() -> files.discardKept(999));

        files.discardKept(1001);
        files.fenceBelow(1000);
        files.collect(events.retaining(1001, List.of(), backedUp));
        assertThat(files.kept()).isEmpty();
        assertMissing(savedLater);
        assertThat(scan(backedUp, events.all())).hasSize(3);
    }

    @Test
    void aRestoredCatalogsCollectorTakesOverAStoreThatItsCheckNeverSaw() {
        FileBounds savedLater = bounds(null, write(2, rows(3, 6)));

        assertThat(open(events.restoredAt(1000)).confirmedRows(1000)).isZero();
        assertThat(files.traces(1000).highestToken())
                .as("a read takes nothing over")
                .isEqualTo(2);

        open(events.restoredAt(1000)).collect(events.retaining(1000, List.of()));

        assertThat(scan(savedLater, events.all())).hasSize(3);
        assertThatExceptionOfType(FencedException.class).isThrownBy(() -> write(3, rows(6, 9)));
    }

    @Test
    void aRestoredCatalogHasACacheOfItsOwn() {
        FileStore restored = open(events.restoredAt(1000));
        String earlier = files.cache().writeIndex(7, new byte[1]);
        String own = restored.cache().writeIndex(5, new byte[1]);

        assertThat(files.cache().listIndexes()).containsExactly(earlier);
        assertThat(restored.cache().listIndexes()).containsExactly(own);

        restored.fenceBelow(1000);
        assertThat(files.cache().listIndexes()).isEmpty();
        assertThat(restored.cache().listIndexes()).containsExactly(own);
        files.vacate(events.atSchema(1001).departed(1001));
        assertThat(restored.cache().listIndexes()).isEmpty();
    }

    @Test
    void vacatingSparesTheFilesOfASourceThatWasAttachedAgain() {
        FileBounds before = compacted(bounds(null, write(1, rows(0, 3)), write(2, rows(3, 6))));
        FileBounds again = bounds(null, write(6, rows(0, 3)));

        assertThat(files.vacate(events.departed(5))).isPositive();

        assertMissing(before);
        assertThat(scan(again, events.all())).hasSize(3);
    }

    /** Rows with these ids, from the same positions of a log. */
    public static List<Row> rows(long from, long to) {
        return LongStream.range(from, to)
                .mapToObj(id -> Row.of(new Origin("log", 3, id), id, id, "note " + id))
                .toList();
    }

    public static FileBounds bounds(@Nullable Snapshot snapshot, Manifest... manifests) {
        return new FileBounds(snapshot, List.of(manifests));
    }

    /** Every row within the bounds, with its origin's position in place of its number in its file. */
    public static List<Row> scan(FileStore store, FileBounds bounds, Projection columns) {
        try (Stream<DataFile> listed = store.list(bounds, columns)) {
            return listed.flatMap(file -> store.read(file, columns).toList().stream())
                    .map(row -> row.at(row.origin().position()))
                    .toList();
        }
    }

    private List<Row> scan(FileBounds bounds, Projection columns) {
        return scan(open(events), bounds, columns);
    }

    private List<DataFile> list(FileBounds bounds, Projection columns) {
        try (Stream<DataFile> listed = files.list(bounds, columns)) {
            return listed.toList();
        }
    }

    private Manifest write(long token, List<Row> rows) {
        return files.write(token, events.all(), RowReader.of(rows)).orElseThrow();
    }

    private FileBounds compacted(FileBounds bounds) {
        return bounds(files.compact(5, events.all(), files.fold(5, events.all(), bounds), TARGET_BYTES)
                .orElseThrow());
    }

    private FileStore open(Fixture fixture) {
        return anotherProcess().files(fixture.table(), fixture.source());
    }

    private void assertMissing(FileBounds bounds) {
        assertThatExceptionOfType(MissingDataException.class).isThrownBy(() -> scan(bounds, events.all()));
    }

    @Override
    final SourceKind kind() {
        return SourceKind.FILES;
    }
}
