package io.fedcat.recovery;

import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.disk.Disk;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.change.RelocateSource;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SetProgress;
import io.fedcat.model.report.History;
import io.fedcat.model.report.ProgressList;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import io.fedcat.recovery.salvage.Salvager;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Listener;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.OnOneTable;
import io.fedcat.workers.fixture.Steps;
import io.fedcat.workers.ingest.IngestNotes;
import io.fedcat.workers.ingest.Ingester;
import io.fedcat.workers.ingest.ResumableIngest;
import io.fedcat.workers.ingest.ResumableIngest.Options;
import io.fedcat.workers.publish.Publisher;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An ingest takes effect once, whatever happens between its attempts. Where that cannot be known, it stops. */
class RepeatedIngestIT extends OnOneTable {
    private static final List<Map<String, Object>> BAD_ROW = List.of(Map.of("colour", "red"));

    @ParameterizedTest
    @ValueSource(strings = {LOG, ROWS})
    void aRunThatWakesBeforeItsNoteAndAfterItsReplacementWritesNothing(String source) {
        List<List<Map<String, Object>>> input = List.of(shipments.expectNew(10));
        long anHourAgo = System.nanoTime() - Duration.ofHours(1).toNanos();
        ResumableIngest frozen = new ResumableIngest(shipments.context("frozen"), source, Options.NONE, anHourAgo);
        ingest(source, input);

        assertThatThrownBy(() -> frozen.run(input.iterator(), 0, done -> {}, () -> true))
                .hasMessageContaining("another has succeeded since this one began");

        shipments.assertExact();
    }

    @ParameterizedTest
    @ValueSource(strings = {LOG, ROWS})
    void aRunThatBeginsJustAfterAnotherHasSucceededIsASecondIngest(String source) {
        List<List<Map<String, Object>>> input = List.of(shipments.expectNew(10));

        for (int run = 0; run < 10; run++) {
            ingest(source, input);
        }

        assertThat(count()).isEqualTo(100);
    }

    @Test
    void equalRowsOfAnotherWriterAreNotTakenForItsOwn() {
        List<Map<String, Object>> rows = shipments.expectNew(20);
        dieAt(Step.NOTED, LOG, List.of(rows));
        new Ingester(shipments.context("another job"), LOG).write(rows);

        assertThat(ingest(LOG, List.of(rows))).isZero();
        assertThat(count()).isEqualTo(40);
    }

    @Test
    void itsOwnRecordsAreFoundAfterAColumnWasDroppedAndAddedAgain() {
        List<Map<String, Object>> rows = shipments.expectNew(20);
        dieAt(Step.PUBLISHED, LOG, List.of(rows));
        shipments.alter(new SchemaEdit.Drop("status"));
        shipments.alter(new SchemaEdit.Add("status", ColumnType.parse("string")));
        shipments.expectNoValuesOf("status");

        assertThat(ingest(LOG, List.of(rows))).isEqualTo(20);
        shipments.assertExact();
    }

    @Test
    void recordsThatArePublishedAfterAColumnChangedItsTypeStillFit() {
        Steps retyping = new Steps().once(Step.CLAIMED, publisher -> {
            shipments.alter(new SchemaEdit.Drop("status"));
            shipments.alter(new SchemaEdit.Add("status", ColumnType.parse("int")));
        });

        ingest(LOG, List.of(shipments.expectNew(20)), retyping, Options.NONE);

        shipments.expectNoValuesOf("status");
        shipments.assertExact();
    }

    @ParameterizedTest
    @ValueSource(strings = {LOG, ROWS})
    void anInputIsRecognisedUnderARenamedColumn(String source) {
        List<Map<String, Object>> first = shipments.expectNew(20);
        List<Map<String, Object>> second = shipments.expectNew(5);
        assertThatThrownBy(() -> ingest(source, List.of(first, BAD_ROW))).hasMessageContaining("in row 21");
        shipments.alter(new SchemaEdit.Rename("status", "state"));
        assertThatThrownBy(() -> ingest(source, List.of(first, second))).hasMessageContaining("'status'");

        assertThat(ingest(source, List.of(renamed(first), renamed(second)))).isEqualTo(20);
        shipments.assertExact();
    }

    @ParameterizedTest
    @ValueSource(strings = {LOG, ROWS})
    void anInputThatWasChangedWhereItHadGoneInIsRefusedAndCanGoOnAsItIsTold(String source) {
        List<Map<String, Object>> first = shipments.expectNew(20);
        assertThatThrownBy(() -> ingest(source, List.of(first, BAD_ROW))).hasMessageContaining("in row 21");
        List<Map<String, Object>> mended = new ArrayList<>(first);
        mended.set(19, Map.of("id", 19L, "status", "mended"));
        String id = notes().get(0).id();

        assertThatThrownBy(() -> ingest(source, List.of(mended)))
                .hasMessageContainingAll("--id NAME", "--forget " + id + " --skip 20");

        ingest(source, List.of(shipments.expectNew(5)), new Steps(), new Options(null, id));
        shipments.assertExact();
        assertThat(notes()).isEmpty();
    }

    @Test
    void anInputThatWasMendedBeforeAnyRowWentInStartsAfresh() {
        List<Map<String, Object>> rows = shipments.expectNew(20);
        List<Map<String, Object>> draft = new ArrayList<>(rows);
        draft.set(19, Map.of("id", 19L, "status", "too large"));
        dieAt(Step.NOTED, LOG, List.of(draft));

        assertThat(ingest(LOG, List.of(rows))).isZero();
        shipments.assertExact();
        assertThat(notes()).isEmpty();
    }

    @Test
    void aCommandThatForgetsANoteDoesNotForgetItsOwnWhenItIsRepeated() {
        List<Map<String, Object>> first = shipments.expectNew(20);
        Options anew = new Options("job", "job");
        assertThatThrownBy(() -> ingest(ROWS, List.of(first, BAD_ROW), new Steps(), anew))
                .hasMessageContaining("in row 21");

        assertThat(ingest(ROWS, List.of(first), new Steps(), anew)).isEqualTo(20);
        shipments.assertExact();
    }

    @ParameterizedTest
    @ValueSource(strings = {LOG, ROWS})
    void aNamedIngestThatHasSucceededWritesNothingAgainAndTakesNoOtherInput(String source) {
        List<Map<String, Object>> first = shipments.expectNew(20);
        List<Map<String, Object>> second = shipments.expectNew(5);
        for (long found : List.of(0L, 25L, 25L)) {
            assertThat(ingest(source, List.of(first, second), new Steps(), new Options("job", "job")))
                    .isEqualTo(found);
        }
        Options job = new Options("job", null);
        assertThat(ingest(source, List.of(first, second), new Steps(), job)).isEqualTo(25);
        for (List<List<Map<String, Object>>> other :
                List.of(List.of(first), List.of(second, first), List.of(first, second, first))) {
            assertThatThrownBy(() -> ingest(source, other, new Steps(), job))
                    .hasMessageContainingAll("differs", "--id");
        }
        shipments.assertExact();
    }

    @Test
    void aNamedIngestIsNotTakenForDoneAfterASalvage() throws IOException {
        List<List<Map<String, Object>>> input = List.of(shipments.expectNew(20));
        Options job = new Options("job", null);
        ingest(LOG, input, new Steps(), job);
        shipments.move(LOG, ROWS);
        shipments.stores().close();
        Disk.deleteTree(dir.resolve(ROWS));
        Salvager salvager = new Salvager(shipments.context("operator"), ROWS);
        salvager.findBrokenLanes().keySet().forEach(lane -> salvager.salvage(lane, false));

        assertThatThrownBy(() -> ingest(LOG, input, new Steps(), job)).hasMessageContainingAll("salvaged", "new --id");
    }

    @Test
    void theNewestFinishedNamesAreKept() {
        ingest(ROWS, List.of(shipments.expectNew(1)), new Steps(), new Options("oldest", null));
        ProgressList list = shipments.client().progress(shipments.name()).join();
        ingest(ROWS, List.of(shipments.expectNew(1)), new Steps(), new Options("second", null));
        for (int i = 0; i < 498; i++) {
            shipments.commit(new SetProgress(
                    shipments.name(),
                    list.tableId(),
                    "job-" + i,
                    0,
                    1,
                    list.notes().get(0).note()));
        }
        ingest(ROWS, List.of(shipments.expectNew(1)), new Steps(), new Options("newest", null));

        assertThat(shipments.client().progress(shipments.name()).join().notes())
                .extracting(ProgressList.Entry::id)
                .hasSize(500)
                .contains("second", "newest")
                .doesNotContain("oldest");
    }

    @Test
    void aNamedIngestIsNoRepeatOfAnEqualInput() {
        List<Map<String, Object>> first = shipments.expectNew(20);
        assertThatThrownBy(() -> ingest(ROWS, List.of(first, BAD_ROW))).hasMessageContaining("in row 21");

        assertThat(ingest(ROWS, List.of(first), new Steps(), new Options("tuesday", null)))
                .isZero();
        assertThat(ingest(ROWS, List.of(first))).isEqualTo(20);
        assertThat(count()).isEqualTo(40);
    }

    @Test
    void aRunThatWakesAfterItsSuccessorHasFinishedAppendsNothing() {
        List<List<Map<String, Object>>> input = List.of(shipments.expectNew(20));
        Steps frozen = new Steps().once(Step.NOTED, noted -> ingest(LOG, input));

        assertThatThrownBy(() -> ingest(LOG, input, frozen, Options.NONE)).hasMessageContaining("lost its note");

        publish();
        shipments.assertExact();
    }

    /** A run that froze while it had no note could write its rows after its replacement had finished. */
    @Test
    void aRepeatThatStartsAfreshIsNeverWithoutANote() {
        List<Map<String, Object>> rows = shipments.expectNew(20);
        List<Map<String, Object>> draft = new ArrayList<>(rows);
        draft.set(19, Map.of("id", 19L, "status", "too large"));
        dieAt(Step.NOTED, LOG, List.of(draft));
        dieAt(Step.NOTED, LOG, List.of(rows));

        dieAt(Step.NOTED, LOG, List.of(rows));

        String id = notes().get(0).id();
        List<String> changes = shipments.client().history(shipments.name(), null, 100).join().entries().stream()
                .flatMap(entry -> entry.changes().stream())
                .filter(change -> change.type().equals("set_progress"))
                .map(History.Note::summary)
                .filter(change -> !change.contains(":origins"))
                .toList();
        assertThat(changes)
                .filteredOn(change -> change.endsWith(", removed"))
                .singleElement()
                .satisfies(removal -> {
                    assertThat(removal).doesNotContain(id);
                    assertThat(changes.indexOf(id)).isLessThan(changes.indexOf(removal));
                });
    }

    @Test
    void rowsThatWereLeftInAFormerLogAreNotReported() {
        shipments.ingest(LOG, 8);
        List<List<Map<String, Object>>> input = List.of(shipments.expectNew(20));
        Path copy = dir.resolve("copy");
        Steps relocating = new Steps().once(Step.NOTED, noted -> {
            copyTree(dir.resolve(LOG), copy);
            Table table = shipments.table();
            shipments.commit(new RelocateSource(table.name(), table.schema().id(), LOG, copy.toString()));
            shipments.ingest(LOG, 200);
        });

        assertThatThrownBy(() -> ingest(LOG, input, relocating, Options.NONE))
                .hasMessageContaining("lacks some of the rows");

        assertThat(ingest(LOG, input)).isZero();
        shipments.assertExact();
    }

    @Test
    void aNoteCannotMakeAFenceDeleteAnotherFile() throws IOException {
        dieAt(Step.NOTED, LOG, List.of(shipments.expectNew(20)));
        Path precious = Files.createFile(dir.resolve("precious"));
        ProgressList.Entry note = notes().get(0);
        String forged = note.note().replaceFirst("\"writer\":\"[^\"]*\"", "\"writer\":\"../../precious\"");
        assertThat(forged).isNotEqualTo(note.note());
        shipments.commit(new SetProgress(shipments.name(), shipments.table().id(), note.id(), note.tag(), 1, forged));

        ingest(LOG, List.of(), new Steps(), new Options(null, note.id()));

        assertThat(precious).exists();
        assertThat(notes()).isEmpty();
    }

    @Test
    void aNoteThatWasPutInDoubtStopsTheRepeat() {
        List<Map<String, Object>> first = shipments.expectNew(20);
        assertThatThrownBy(() -> ingest(ROWS, List.of(first, BAD_ROW))).hasMessageContaining("in row 21");
        IngestNotes.doubting(shipments.context("operator"), "the table was salvaged")
                .forEach(shipments::commit);

        assertThatThrownBy(() -> ingest(ROWS, List.of(first))).hasMessageContainingAll("up to row 20", "was salvaged");
    }

    private List<Map<String, Object>> renamed(List<Map<String, Object>> rows) {
        List<Map<String, Object>> renamed = new ArrayList<>();
        for (Map<String, Object> row : rows) {
            Map<String, Object> values = new HashMap<>(row);
            values.put("state", values.remove("status"));
            shipments.expect(values);
            renamed.add(values);
        }
        return renamed;
    }

    private static void copyTree(Path from, Path to) {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file).toString()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void publish() {
        try (Publisher publisher = new Publisher(shipments.context("publisher"), LOG, Duration.ZERO)) {
            publisher.drain();
        }
    }

    private int count() {
        return TableScan.of(shipments.table()).rows(shipments.stores()).toList().size();
    }

    private List<ProgressList.Entry> notes() {
        return shipments.client().progress(shipments.name()).join().notes();
    }

    private void dieAt(Step step, String source, List<List<Map<String, Object>>> batches) {
        Steps dying = new Steps().once(step, event -> {
            throw new IllegalStateException("died");
        });
        assertThatThrownBy(() -> ingest(source, batches, dying, Options.NONE)).hasMessage("died");
    }

    private long ingest(String source, List<List<Map<String, Object>>> batches) {
        return ingest(source, batches, new Steps(), Options.NONE);
    }

    /** Returns how many rows an earlier run had written. */
    private long ingest(String source, List<List<Map<String, Object>>> batches, Listener listener, Options options) {
        WorkerContext context = shipments.context("ingest", listener).withClaimTtl(Duration.ofSeconds(2));
        ResumableIngest ingest = new ResumableIngest(context, source, options);
        ingest.run(batches.iterator(), 0, done -> {}, () -> true);
        return ingest.rowsFound();
    }
}
