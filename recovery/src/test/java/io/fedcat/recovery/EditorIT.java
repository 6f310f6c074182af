package io.fedcat.recovery;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static io.fedcat.workers.fixture.Shipments.setStatus;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.client.PinnedCut;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Row;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.engines.splits.Wire;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.scan.verify.Finding;
import io.fedcat.scan.verify.Verification;
import io.fedcat.scan.verify.Verifier;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.key.Graves;
import io.fedcat.stores.location.Tenancy;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.TableCorrector;
import io.fedcat.workers.edit.EditTurn;
import io.fedcat.workers.edit.Editor;
import io.fedcat.workers.edit.RowChanges;
import io.fedcat.workers.edit.StagedEdit;
import io.fedcat.workers.event.Listener;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.Exported;
import io.fedcat.workers.fixture.OnOneTable;
import io.fedcat.workers.inspect.Inspector;
import io.fedcat.workers.turn.NoticedChanges;
import io.fedcat.workers.turn.TableClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The ids from 0 are in the files, those from 100 in the row store, and those from 200 to 299 in the log. */
class EditorIT extends OnOneTable {
    @BeforeEach
    void fillEveryStore() {
        shipments.handOff(100);
        shipments.ingest(ROWS, 100);
        shipments.ingest(LOG, 100);
    }

    @Test
    void changesOutlastMovesAndCompactionsAndAPinnedCutKeepsTheOldRows() {
        Table pinned = shipments.pin("before" + shipments.name().name());
        Map<Long, Map<String, Object>> before = shipments.scan(pinned);
        List<Correction> batch = new ArrayList<>(
                List.of(setStatus(1, "a"), setStatus(101, "b"), setStatus(201, "c"), setStatus(1, "d")));
        LongStream.range(0, 300).filter(id -> id % 3 == 0).forEach(id -> batch.add(deletion(id)));
        assertThat(correct(batch)).isEmpty();
        assertSound();

        shipments.moveEverythingToFiles();
        assertSound();
        Table table = shipments.table();
        assertThat(shipments
                        .stores()
                        .files(table, table.source(FILES))
                        .count(requireNonNull(table.source(FILES).files().snapshot())))
                .as("the files hold no dead row")
                .isEqualTo(200);
        assertThat(correct(List.of(setStatus(1, "e"), setStatus(3, "revived"))))
                .containsExactly(setStatus(3, "revived"));
        shipments.collect();
        assertSound();
        assertThat(shipments.stores().log(table, table.source(LOG)).kept()).isEmpty();
        assertThat(shipments.stores().rows(table, table.source(ROWS)).kept()).isEmpty();
        assertThat(shipments.scan(pinned)).isEqualTo(before);
    }

    @Test
    void theHealthCountsNoDeadRow() {
        Inspector inspector = new Inspector(shipments.context("inspector"));
        correct(List.of(deletion(1), deletion(101), deletion(102), deletion(201), setStatus(2, "updated")));

        inspector.round();

        assertThat(inspector.findings())
                .extracting(source -> source.name() + " " + source.rows())
                .containsExactlyInAnyOrder(LOG + " 99", ROWS + " 98", FILES + " 99");
    }

    @Test
    void aCorrectionInPlacePassesOverADeadRow() {
        correct(List.of(deletion(1), setStatus(101, "updated")));

        assertThat(shipments.correct(setStatus(101, "lost"))).isFalse();
        assertThat(shipments.correct(setStatus(102, "in place"))).isTrue();
        assertThat(correct(List.of(setStatus(101, "again")))).isEmpty();
        assertSound();
    }

    @Test
    void aKeyThatIsInSeveralStoresIsDeletedInAll() {
        Editor editor = new Editor(shipments.context("editor"));
        editor.apply(() -> {
            Table table = shipments.table();
            RowChanges.Builder twin = new RowChanges.Builder(table, table.changedAt());
            TableScan.of(table).rows(shipments.stores()).toList().stream()
                    .filter(row -> Long.valueOf(101).equals(row.values().get(0)))
                    .forEach(row -> twin.add(row.values()));
            return twin.build();
        });

        assertThat(correct(List.of(deletion(101)))).isEmpty();

        assertThat(shipments.scan(shipments.table())).hasSize(299).doesNotContainKey(101L);
    }

    @Test
    void aKeyThatIsNowhereEditsNothing() {
        assertThat(correct(List.of(setStatus(101, "in place"), deletion(999)))).containsExactly(deletion(999));

        assertThat(shipments.table().edits()).isEqualTo(Edits.NONE);
        assertSound();
    }

    @Test
    void anEditThatACorrectionOrAnotherEditHasOvertakenIsWorkedOutAgain() {
        for (long id : List.of(101L, 1L)) {
            Correction weighing = Correction.update(Map.of("id", id), Map.of("weight", 7));
            List<Long> plans = new ArrayList<>();
            new Editor(shipments.context("slow")).apply(() -> {
                RowChanges changes = withStatus(id, "slow");
                plans.add(changes.version());
                if (plans.size() == 1) {
                    correct(List.of(weighing));
                }
                return changes;
            });
            shipments.expectApplied(setStatus(id, "slow"));
            assertThat(plans).hasSize(2);
            assertSound();
        }
    }

    /** The first row is in a file. The others are in the log, and the last goes on to the row store, where it is the one corrected. */
    @Test
    void anEditIsNotWorkedOutAgainForACorrectionThatCannotHaveReachedItsRows() {
        for (long id : List.of(1L, 250L, 251L)) {
            List<Long> plans = new ArrayList<>();
            new Editor(shipments.context("slow")).apply(() -> {
                RowChanges changes = withStatus(id, "slow");
                plans.add(changes.version());
                if (plans.size() == 1) {
                    if (id == 251) {
                        shipments.move(LOG, ROWS);
                    }
                    correct(List.of(Correction.update(Map.of("id", id == 251 ? id : 101), Map.of("weight", (int) id))));
                }
                return changes;
            });
            shipments.expectApplied(setStatus(id, "slow"));
            assertThat(plans).hasSize(id == 251 ? 2 : 1);
        }
        assertSound();
    }

    @Test
    void aStreamOfEditsDoesNotStarveACorrector() {
        List<Long> edited = new ArrayList<>();
        Listener editingWheneverItCan = event -> {
            if (event.step() == Step.STAGED
                    && new TableClient(shipments.context("editor"))
                            .claims(FILES, ClaimKind.EDIT)
                            .isEmpty()) {
                assertThat(edited).hasSizeLessThan(5);
                Correction deletion = deletion(edited.size());
                new TableCorrector(shipments.context("editor"), null).apply(List.of(deletion));
                shipments.expectApplied(deletion);
                edited.add(event.token());
            }
        };

        assertThat(shipments.correct(setStatus(101, "at last"), editingWheneverItCan))
                .isTrue();
        assertThat(edited).hasSize(1);
        assertSound();
    }

    @Test
    void deletedRecordsStayDeletedWhenTheirLogReturnsUnderAnotherName() {
        correct(List.of(deletion(250)));
        Source log = shipments.table().source(LOG);
        shipments.commit(
                new DetachSource(shipments.name(), shipments.table().schema().id(), LOG, true));
        Table table = shipments.table();
        SourceSpec again = SourceSpec.log("again", log.location(), 4)
                .startingAt(log.lanes().start())
                .identifiedAs(requireNonNull(log.lanes().identity()));

        new NoticedChanges(shipments.client(), shipments.stores(), "ana")
                .commit(table, new AttachSource(table.name(), table.schema().id(), again))
                .orThrow();

        shipments.assertExact();
    }

    @Test
    void aLostDeadFileFailsEveryReaderAndNoSalvageBringsItsRowsBack() throws IOException {
        correct(List.of(deletion(2), deletion(3), deletion(4), deletion(202)));
        correct(List.of(deletion(1), setStatus(201, "new")));
        Table table = shipments.table();
        Path lost =
                ownDirectory().resolve("metadata/" + table.edits().dead().get(1).path());
        Path copy = Files.move(lost, dir.resolve("copy"));
        Files.delete(ownDirectory().resolve("twins/" + lost.getFileName() + ".twin"));

        try (Stores fresh = new Stores()) {
            assertThatThrownBy(() -> TableScan.of(table).rows(fresh).toList()).isInstanceOf(MissingDataException.class);
            assertThatThrownBy(() -> fresh.requireSound(table, table.source(FILES)))
                    .isInstanceOf(MissingDataException.class);
            assertThat(Verifier.verify(fresh, table).findings())
                    .extracting(Finding::kind)
                    .contains(Finding.Kind.MISSING);
        }
        assertThatThrownBy(() -> Exported.recovery(shipments).salvage(null))
                .hasMessageContaining("up to 2 deleted rows");
        assertThat(shipments.table().edits()).isEqualTo(table.edits());

        Exported exported = Exported.of(shipments, dir);
        assertThat(exported.rows("missing")).isEmpty();
        assertThat(exported.rows("other"))
                .extracting(row -> row.get("id"))
                .hasSize(297)
                .contains(1L)
                .doesNotContain(2L, 202L);
        assertThat(exported.counts().unreadable())
                .containsOnlyKeys(lost.getFileName().toString());

        Files.move(copy, lost);
        assertSound();
    }

    @Test
    void aCollectorWritesALostCopyOfADeadFileAgain() throws IOException {
        correct(List.of(deletion(201)));
        String name = shipments.table().edits().dead().get(0).path();
        Path first = ownDirectory().resolve("metadata/" + name);
        Path twin = ownDirectory().resolve("twins/" + name + ".twin");
        byte[] whole = Files.readAllBytes(first);
        FileStore store =
                shipments.stores().files(shipments.table(), shipments.table().source(FILES));

        for (Path lost : List.of(first, twin)) {
            Instant before = Instant.now();
            Files.delete(lost);
            shipments.collect();
            assertThat(lost).hasBinaryContent(whole);
            if (lost.equals(first)) {
                assertThat(store.traces(Long.MAX_VALUE).lastOlderWrite().orElseThrow())
                        .as("a restore's check takes it for no write")
                        .isBefore(before);
            }

            Files.write(lost, Arrays.copyOf(whole, 3));
            shipments.collect();
            assertThat(lost).hasBinaryContent(whole);
        }
    }

    @Test
    void whatIsLeftIsExportedIfDataIsLostWithADeadFile() throws IOException {
        correct(List.of(deletion(201)));
        Edits edits = shipments.table().edits();
        for (Path file : ownFiles("dead|twin|parquet")) {
            Files.delete(file);
        }

        assertThatThrownBy(() -> Exported.recovery(shipments).salvage(null).run(false))
                .hasMessageContaining("up to 1 deleted rows");

        assertThat(shipments.table().edits()).isEqualTo(edits);
        assertThat(Exported.of(shipments, dir).rows("other"))
                .extracting(row -> row.get("id"))
                .containsAll(LongStream.range(100, 300).boxed().toList());
    }

    @Test
    void theRecordOfARowThatTheTableHasDeletedIsNoLoss() throws IOException {
        correct(List.of(deletion(1)));

        Exported exported = afterLosingAFile();

        assertThat(exported.rows("missing")).hasSize(10);
        assertThat(exported.counts().rows()).isEqualTo(10);
    }

    @Test
    void onlyTheNewestRowOfAKeyThatEditsWroteIsMissing() throws IOException {
        for (String status : List.of("older", "newer")) {
            try (EditTurn unsaved = EditTurn.await(shipments.context("editor"), shipments.table())) {
                StagedEdit staged = unsaved.begin();
                Table table = staged.table();
                RowChanges.Builder changes = new RowChanges.Builder(table, table.changedAt());
                if (status.equals("newer")) {
                    // It gives the next row another origin than the older one has.
                    changes.add(Arrays.asList(998L, "first", 1));
                }
                changes.add(Arrays.asList(999L, status, 1));
                staged.of(
                        DeadSet.NONE,
                        Optional.of(new ArrayDeque<>(changes.build().added())::poll),
                        0,
                        Graves.of(staged.table().schema()));
            }
        }

        Exported exported = afterLosingAFile();

        assertThat(exported.rows("missing"))
                .hasSize(12)
                .extracting(row -> row.get("status"))
                .contains("newer");
        assertThat(exported.rows("other")).extracting(row -> row.get("status")).containsExactly("older");
    }

    @Test
    void noEditGoesIntoACopyOfTheStoreFromBeforeTheLastOne() throws IOException {
        correct(List.of(deletion(1)));
        RowChanges.Builder insert = new RowChanges.Builder(shipments.table(), 0);
        insert.add(Arrays.asList(999L, "new", 1));
        // This process then remembers the dead file.
        shipments.assertExact();
        for (Path file : ownFiles("dead|twin")) {
            Files.delete(file);
        }
        assertThatThrownBy(() -> new Editor(shipments.context("editor")).apply(insert::build))
                .hasMessageContaining("older copy");
    }

    @Test
    void aMaskNamesTheDeadRowsOfItsFile() {
        shipments.handOff(100);
        correct(List.of(deletion(7)));
        TableScan scan = TableScan.of(shipments.table());

        try (Stream<Split> files = scan.splits(shipments.stores(), scan.table().source(FILES))) {
            List<Split> splits =
                    files.map(split -> Wire.decodeSplit(Wire.encode(split))).toList();
            assertThat(splits)
                    .extracting(split -> scan.mask(shipments.stores(), split).isEmpty())
                    .containsExactly(false, true);
            List<Row> stored =
                    scan.stored(shipments.stores(), splits.get(0)).rows().toList();
            assertThat(scan.mask(shipments.stores(), splits.get(0)).stream()
                            .mapToObj(row -> stored.get(row).get(0)))
                    .containsExactly(7L);
            assertThat(((Split.OfFile) splits.get(1)).file().rangeOf(DataFile.ORIGIN_POSITION))
                    .isNotNull();
        }
    }

    /** The file has ten new rows. */
    private Exported afterLosingAFile() throws IOException {
        List<Path> before = ownFiles("parquet");
        shipments.move(LOG, ROWS);
        shipments.handOff(10);
        for (Path file : ownFiles("parquet")) {
            if (!before.contains(file)) {
                Files.delete(file);
            }
        }
        return Exported.afterSalvage(shipments, dir);
    }

    private List<Path> ownFiles(String endings) throws IOException {
        try (Stream<Path> files = Files.walk(ownDirectory())) {
            return files.filter(each -> each.toString().matches(".*[.](" + endings + ")"))
                    .toList();
        }
    }

    private Path ownDirectory() {
        Table table = shipments.table();
        return dir.resolve(
                FILES + "/fedcat/" + Tenancy.of(table, table.source(FILES)).directoryName());
    }

    private RowChanges withStatus(long id, String status) {
        PinnedCut cut = shipments.client().cut(shipments.name()).join();
        RowChanges.Builder changes = new RowChanges.Builder(cut.table(), cut.version());
        Row row = TableScan.of(cut.table()).rows(shipments.stores()).toList().stream()
                .filter(each -> each.values().get(0).equals(id))
                .findAny()
                .orElseThrow();
        changes.kill(row.origin());
        changes.add(Arrays.asList(id, status, row.get(2)));
        return changes.build();
    }

    private List<Correction> correct(List<Correction> corrections) {
        List<Correction> missed = new TableCorrector(shipments.context("corrector"), ROWS).apply(corrections);
        corrections.forEach(shipments::expectApplied);
        return missed;
    }

    private void assertSound() {
        shipments.assertExact();
        Verification verification = Verifier.verify(
                shipments.stores(),
                shipments.table(),
                Verifier.LanesBegin.AT_ZERO,
                shipments.client().rowCounts(shipments.name()).join());
        assertThat(verification.findings()).isEmpty();
        assertThat(verification.rows().values().stream()
                        .mapToLong(Long::longValue)
                        .sum())
                .isEqualTo(shipments.scan(shipments.table()).size());
    }

    private static Correction deletion(long id) {
        return Correction.deletion(Map.of("id", id));
    }
}
