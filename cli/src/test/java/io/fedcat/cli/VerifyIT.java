package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.RowReader;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.Corrector;
import io.fedcat.workers.ingest.Ingester;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Route;
import io.fedcat.workers.turn.Turn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;

/** Each fault is planted as a faulty mover would make it: by a commit that the catalog does not refuse. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class VerifyIT extends OnOneNode {

    @AutoClose
    private final Stores stores = new Stores();

    private WorkerContext context;
    private Path home;

    /** A later level refuses most of these faults, but a table may have them from this one. */
    @BeforeAll
    static void useALevelThatChecksNoCounts() {
        stop();
        cluster = LocalCluster.in(dir.resolve("earlier"))
                .nodes(1)
                .level(FormatLevel.LEVEL_11)
                .start();
        client = cluster.connect();
    }

    @BeforeEach
    void createATableWithTenRowsInItsLog(TestInfo test) {
        TableName name = new TableName("t", test.getTestMethod().orElseThrow().getName());
        home = dir.resolve(name.name());
        context = WorkerContext.of(client, stores, name, "test");
        CreateTable create = new CreateTable(
                name,
                List.of(new ColumnSpec("id", ColumnType.parse("long"), true)),
                List.of(
                        SourceSpec.log("log", home.resolve("log").toString(), 1),
                        SourceSpec.rows("rows", home.resolve("rows").toString(), 1),
                        SourceSpec.files("files", home.resolve("files").toString())));
        client.submit(Commit.of("test", create)).join().orThrow();
        new Ingester(context, "log")
                .write(IntStream.range(0, 10).mapToObj(id -> Map.of("id", id)).toList());
    }

    @Test
    void anHonestHandOffPasses() {
        handOff(0, 6, 6);

        assertThat(verify("").text()).contains("log 4", "rows 0", "files 6", "No gap");
    }

    @Test
    void aRowStoreThatHasLostWritesFailsEvenIfItShowsNoRows() throws IOException {
        moveToTheRowStore();
        Mover mover = new Mover(context, Route.of("rows", "files").every(Duration.ZERO));
        await().atMost(Duration.ofMinutes(1)).until(mover::round);
        assertThat(verify("").text()).contains("rows 0", "files 10", "No gap");

        Files.move(home.resolve("rows"), home.resolve("lost"));

        assertThat(faults()).contains("'rows' is not sound");
    }

    @Test
    void aMoverThatCopiedTooLittleLeavesAGap() {
        handOff(0, 4, 6);

        assertThat(faults()).contains("gap: 2 rows", "positions [4, 6) of lane 0 of 'log' have no row");
    }

    @Test
    void aMoverThatCopiedTooMuchLeavesDuplicates() {
        handOff(0, 8, 5);

        assertThat(faults()).contains("duplicate: 3 rows", "positions [5, 8) of lane 0 of 'log' appear again");
    }

    @Test
    void aGapAndADuplicateDoNotCancelOut() {
        handOff(1, 6, 5);

        assertThat(verify("--json").answer().get("affected")).hasToString("{\"gap\":1,\"duplicate\":1}");
    }

    @Test
    void lanesCanBeCountedFromTheirFirstRow() {
        handOff(2, 4, 5);

        assertThat(faults()).contains("gap: 3 rows");
        assertThat(verify("--from-first-row").out()).contains("gap: 1 row", "[4, 5)");
    }

    @Test
    void aMissingFileIsNamed() throws IOException {
        handOff(0, 6, 6);
        Path file = theFile(".parquet");
        Files.delete(file);

        assertThat(faults()).contains("missing: 6 rows", file.toString()).doesNotContain("gap");
    }

    @Test
    void aDamagedFileIsNamed() throws IOException {
        handOff(0, 6, 6);
        Path file = Files.writeString(theFile(".parquet"), "damaged");

        assertThat(faults()).contains("missing: 6 rows", file.toString());
    }

    @Test
    void aMissingManifestIsNamed() throws IOException {
        handOff(0, 6, 6);
        Path manifest = theFile(".avro");
        Files.delete(manifest);

        assertThat(faults()).contains("cannot be listed", manifest.toString());
    }

    @Test
    void aDeletedRowIsShownButIsAFaultOnlyIfThereShouldBeNone() {
        moveToTheRowStore();
        new Corrector(context, "rows").apply(List.of(Correction.deletion(Map.of("id", 3))));

        assertThat(verify("").text()).contains("deleted: 1 row", "positions [3, 4)");
        verify("--no-deletions").assertFailed(ExitCode.FAILED, "has faults");
    }

    @Test
    void aGapIsNotTakenForDeletionsThatTheRowStoreCannotHaveSeen() {
        handOff(0, 4, 6);
        moveToTheRowStore();
        new Corrector(context, "rows").apply(List.of(Correction.deletion(Map.of("id", 9))));

        assertThat(faults()).contains("gap: 3 rows");
    }

    @Test
    void aGapIsNotTakenForDeletionsThatNoCorrectionMade() {
        moveToTheRowStore();
        new Corrector(context, "rows").apply(List.of(Correction.deletion(Map.of("id", 9))));
        discardTheFirstOfTheRowStore(3);

        assertThat(faults()).contains("gap: 4 rows");
    }

    @Test
    void rowsThatWereIngestedIntoTheRowStoreAreAccountedForToo() {
        new Ingester(context, "rows").write(List.of(Map.of("id", 10), Map.of("id", 11)));
        moveToTheRowStore();
        assertThat(verify("").text()).contains("No gap");
        discardTheFirstOfTheRowStore(1);

        assertThat(faults()).contains("gap: 1 row", "ingested into 'rows'");
    }

    @Test
    void aDeletionIsNoGapOnceItsRowStoreIsDetached() {
        moveToTheRowStore();
        new Corrector(context, "rows").apply(List.of(Correction.deletion(Map.of("id", 3))));
        run("mover --once --from rows --to files --leave 0s --every 0s", context.table())
                .text();
        run("table detach", context.table(), "rows").text();

        assertThat(verify("").text()).contains("deleted: 1 row");
    }

    @Test
    void aVersionFromBeforeTheDetachOfARowStoreIsUncertain() {
        moveToTheRowStore();
        run("mover --once --from rows --to files --leave 0s --every 0s", context.table())
                .text();
        long before = client.cut(context.table()).join().version();
        run("table detach", context.table(), "rows").text();

        assertThat(verify("--at=" + before)
                        .assertFailed(ExitCode.UNCERTAIN, "nothing can tell")
                        .out())
                .containsPattern("files +10")
                .contains("cannot tell");
    }

    @Test
    void aGapOutlastsTheDetachOfItsLog() {
        handOff(0, 8, 10);
        run("table detach", context.table(), "log").text();

        assertThat(faults()).contains("gap: 2 rows", "the detached 'log'");
    }

    @Test
    void aLogThatReturnsBeyondItsDiscardedRecordsHasOnlyItsOldGap() throws IOException {
        handOff(0, 5, 6);
        run("table detach --discard", context.table(), "log").text();
        Path spec = Files.writeString(
                home.resolve("spec.yaml"),
                "{name: log, kind: log, lanes: 1, start: [10], location: '%s'}".formatted(home.resolve("log")));
        run("table attach", context.table(), "-f", spec).text();

        assertThat(faults()).contains("gap: 1 row");
    }

    @Test
    void aRowStoreMayNotRepeatTheOriginsOfADetachedLog() throws IOException {
        handOff(0, 10, 10);
        run("table detach", context.table(), "log").text();
        Path spec = Files.writeString(
                home.resolve("spec.yaml"),
                "{name: log, kind: rows, lanes: 1, location: '%s'}".formatted(home.resolve("more")));

        run("table attach", context.table(), "-f", spec).assertFailed(ExitCode.REFUSED, "Choose another");
    }

    private void discardTheFirstOfTheRowStore(long positions) {
        try (Turn turn = Turn.await(context, "rows", ClaimKind.MOVE, LaneSet.of(0))) {
            Table table = turn.table();
            HandOff lost = new HandOff(
                    table.name(),
                    "rows",
                    turn.token(),
                    table.schema().id(),
                    List.of(LaneRange.shownBy(table.source("rows"), 0).upTo(positions)),
                    new Destination.Nowhere());
            assertThat(turn.commit(List.of(lost), 0, "")).isEmpty();
        }
    }

    /** Copies the positions {@code [from, to)} into a file, and tells the catalog that it copied those below {@code claimed}. */
    private void handOff(long from, long to, long claimed) {
        try (Turn turn = Turn.await(context, "log", ClaimKind.MOVE, LaneSet.of(0))) {
            Table table = turn.table();
            Source files = table.source("files");
            try (RowReader rows =
                    TableScan.of(table).read(stores, new Split.OfLane("log", LaneRange.of(0, from, to)))) {
                Manifest copy = stores.files(table, files)
                        .write(turn.token(), Projection.all(table, files), rows)
                        .orElseThrow();
                HandOff handOff = new HandOff(
                        table.name(),
                        "log",
                        turn.token(),
                        table.schema().id(),
                        List.of(LaneRange.of(0, 0, claimed)),
                        new Destination.ToFiles("files", copy.path(), copy.rows()));
                assertThat(turn.commit(List.of(handOff), copy.rows(), "")).isEmpty();
            }
        }
    }

    private void moveToTheRowStore() {
        Mover mover = new Mover(context, Route.of("log", "rows").every(Duration.ZERO));
        await().atMost(Duration.ofMinutes(1)).until(mover::round);
    }

    private Path theFile(String suffix) throws IOException {
        try (Stream<Path> files = Files.walk(home.resolve("files"))) {
            return files.filter(file -> file.toString().endsWith(suffix))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private String faults() {
        return verify("").assertFailed(ExitCode.FAILED, "has faults").out();
    }

    private Run verify(String option) {
        return run("verify", context.table(), option);
    }
}
