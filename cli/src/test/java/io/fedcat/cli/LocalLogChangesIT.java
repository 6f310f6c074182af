package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.client.FedcatClient;
import io.fedcat.data.disk.Disk;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.codec.Json;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What happens to a table when its local log is moved, replaced, put back or attached again. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LocalLogChangesIT extends OnALog {
    private final Path log = dir.resolve(name);

    @BeforeEach
    void moveTenRows() {
        create(log.toString(), "lanes: 1");
        ingest("log", 0, 10).text();
        move().text();
    }

    @Test
    void aLogThatWasRetiredBeforeItWasFreedIsAnErrorWithAWayOut() throws IOException {
        run("table detach @ log").text();
        Disk.deleteTree(log);
        Files.writeString(log, "no longer a log");
        awaitHorizon();
        assertThat(run("collector @ --once --json")
                        .assertFailed(ExitCode.FAILED, "")
                        .out())
                .contains("fedcat table detach " + table + " log --discard");

        run("table detach @ log --discard").text();

        run("collector @ --once").text();
        assertThat(ids()).isEqualTo(range(0, 10));
    }

    @Test
    void theKeepMarkOfATableThatTheCatalogHasForgottenCanBeDiscarded() {
        TableName forgotten = TableName.parse(table + "_gone");
        try (FedcatClient client = connect();
                Stores stores = new Stores()) {
            Table now = client.cut(TableName.parse(table)).join().table();
            Retention.Departed source = new Retention.Departed(1, 0, 1, "log", SourceKind.LOG, log.toString());
            LogStore shared = (LogStore) stores.open(now.catalogId(), forgotten, source);
            shared.join(1, 1);
            shared.keepAfterRestore(1, LaneBounds.NONE);
            awaitHorizon();
            assertThat(run("collector @ --once --json").text()).contains("backup discard " + forgotten);

            run("backup discard " + forgotten + " --yes").assertFailed(ExitCode.REFUSED, "--give-up-unreadable");
            run("backup discard " + forgotten + " --yes --give-up-unreadable", log)
                    .text();

            run("collector @ --once").text();
            assertThat(shared.firstPositions(1).get(0)).isEqualTo(10);
        }
    }

    @Test
    void aLogThatIsAttachedAgainShowsNoRowTwice() {
        run("table detach @ log").text();

        attach("log", log.toString(), 0, "").assertFailed(ExitCode.REFUSED, "twice");
        attach("alias", log + "/.", 0, "").assertFailed(ExitCode.REFUSED, "twice");
        attach("alias", log + "/.", 0, "--no-check").text();
        run("publisher @ --once").assertFailed(ExitCode.REFUSED, "twice");
        assertThat(ids()).isEqualTo(range(0, 10));
        run("table detach @ alias").text();
        attach("log", log.toString(), 10, "").text();
        ingest("log", 10, 12).text();
        assertThat(ids()).isEqualTo(range(0, 12));
    }

    @Test
    void recordsThatWerePublishedWithoutARevisionAreReadOnlyOnceAPublisherHasRecordedOne() {
        produce(10, 12);
        try (FedcatClient client = connect()) {
            Table now = client.cut(TableName.parse(table)).join().table();
            LaneBounds bounds = now.source("log").lanes();
            long token = client.submit(
                            new AcquireClaim(now.name(), "log", ClaimKind.WRITE, LaneSet.NONE, "job", 60_000, true))
                    .join()
                    .orThrow()
                    .claim()
                    .token();
            LaneRange underTheOldRevision = new LaneRange(0, 10, 12, bounds.revisionOf(0));
            Publish publish = new Publish(now.name(), "log", token, 0, List.of(underTheOldRevision), bounds.identity());
            client.submit(Commit.of("job", publish)).join().orThrow();
            run("claim release " + token).text();
        }

        query().assertFailed(ExitCode.FAILED, "fedcat publisher");
        move().assertFailed(ExitCode.FAILED, "fedcat publisher");
        run("publisher @ --once").text();
        assertThat(ids()).isEqualTo(range(0, 12));
    }

    @Test
    void aLogFollowsItsDirectoryButNotAnotherLog() throws IOException {
        ingest("log", 10, 20).text();
        Path other = dir.resolve(name + "-other");
        fill(other, 30);

        run("table relocate @ log", other).assertFailed(ExitCode.FAILED, "not relocated");
        run("table relocate @ files", other).assertFailed(ExitCode.FAILED, "not relocated");
        run("table relocate @ log --no-check", other).text();
        assertAllFail("found another");
        run("table relocate @ log", Files.move(log, dir.resolve(name + "-moved")))
                .text();
        ingest("log", 20, 25).text();
        assertThat(ids()).isEqualTo(range(0, 25));
    }

    @Test
    void aDirectoryThatIsCreatedAgainIsAnErrorWithAWayOut() throws IOException {
        ingest("log", 10, 20).text();
        Disk.deleteTree(log);
        assertAllFail("found none");
        assertThat(log).doesNotExist();
        fill(log, 30);
        assertAllFail("found another");

        run("table detach @ log --discard").text();
        attach("fresh", log.toString(), 0, "--allow-overlap").text();
        run("publisher @ --once").text();
        assertThat(ids()).hasSize(40).doesNotHaveDuplicates();
    }

    @Test
    void aLaneThatIsPutBackIsAnErrorAlsoOnceItHasGrownAgain() throws IOException {
        Path segment = Disk.list(log.resolve("lane-0")).get(0);
        Path copy = Files.copy(segment, dir.resolve(name + ".copy"));
        ingest("log", 10, 20).text();
        Files.copy(copy, segment, StandardCopyOption.REPLACE_EXISTING);

        assertWritersFail("ends at 10");
        fill(log, 30);
        assertAllFail("other records there");
    }

    @Test
    void aLaneThatIsPutBackBelowItsStartSkipsNoNewRecordWhenItIsAttachedAgain() throws IOException {
        Path segment = Disk.list(log.resolve("lane-0")).get(0);
        Path copy = Files.copy(segment, dir.resolve(name + ".copy"));
        ingest("log", 10, 20).text();
        move().text();
        Files.copy(copy, segment, StandardCopyOption.REPLACE_EXISTING);
        fill(log, 30);

        assertThat(run("table detach @ log --discard").err()).contains("start: [20]");
        assertThat(attach("log", log.toString(), 20, "").err()).contains("truncated");
        run("publisher @ --once").assertFailed(ExitCode.FAILED, "cannot tell where its new records begin");

        run("table detach @ log --discard").text();
        attach("again", log.toString(), 10, "--allow-overlap").text();
        run("publisher @ --once").text();
        assertThat(ids()).hasSize(50).containsAll(range(0, 20)).containsAll(range(100, 130));
    }

    @Test
    void aTruncatedLaneRevivesNoDeadRowAndHidesNoNewOne() throws IOException {
        ingest("log", 10, 15).text();
        Path segment = Disk.list(log.resolve("lane-0")).get(0);
        Path copy = Files.copy(segment, dir.resolve(name + ".copy"));
        ingest("log", 15, 20).text();
        run("sql", "DELETE FROM " + table + " WHERE id IN (11, 17)").text();
        run("sql", "UPDATE " + table + " SET id = 99 WHERE id = 14").text();
        Files.copy(copy, segment, StandardCopyOption.REPLACE_EXISTING);
        fill(log, 30);
        run("table detach @ log --discard").text();

        attach("again", log.toString(), 10, "--allow-overlap").assertFailed(ExitCode.REFUSED, "--new-from 0=");
        attach("again", log.toString(), 0, "--allow-overlap --new-from 0=15").assertFailed(ExitCode.REFUSED, "twice");
        attach("again", log.toString(), 10, "--new-from 0=15").assertFailed(ExitCode.REFUSED, "--allow-overlap");
        attach("again", log.toString(), 10, "--allow-overlap --new-from 0=15").text();
        run("publisher @ --once").text();

        List<Long> expected = Stream.of(range(0, 11), range(12, 14), range(99, 130))
                .flatMap(List::stream)
                .toList();
        assertThat(ids()).isEqualTo(expected);
        run("mover @ --once --from again --to files --every 0s --leave 0s").text();
        assertThat(ids()).isEqualTo(expected);
        run("verify @ --from-first-row").text();
    }

    @Test
    void deathsOutlastAnAttachmentThatBeganAboveThem() {
        ingest("log", 10, 15).text();
        run("sql", "DELETE FROM " + table + " WHERE id = 14").text();
        run("table detach @ log --discard").text();
        attach("above", log.toString(), 15, "--allow-overlap").text();
        run("table detach @ above").text();

        attach("unchecked", log + "/.", 10, "--no-check").text();
        run("publisher @ --once").assertFailed(ExitCode.REFUSED, "attach it with its identity");
        run("table detach @ unchecked").text();
        attach("again", log.toString(), 10, "").text();
        run("publisher @ --once").text();

        assertThat(ids()).isEqualTo(range(0, 14));
    }

    @Test
    void aRowThatDiedUnderAnEarlierNameOfItsLogIsNotTakenAgain() {
        run("table detach @ log").text();
        attach("second", log.toString(), 10, "").text();
        run("sql", "DELETE FROM " + table + " WHERE id = 5").text();
        run("table detach @ second").text();

        attach("third", log.toString(), 0, "--allow-overlap").assertFailed(ExitCode.REFUSED, "--new-from 0=");
    }

    /** The collector carries its floor out unless that lies within a segment. The lane may grow past it before a table joins. */
    @ParameterizedTest
    @CsvSource({"false, true", "true, false", "true, true"})
    void aLaneThatIsLostAfterACollectionTakesRecordsAgain(boolean withinASegment, boolean growsAgain)
            throws IOException {
        if (withinASegment) {
            ingest("log", 10, 12).text();
        }
        awaitHorizon();
        run("collector @ --once").text();
        Disk.deleteTree(log.resolve("lane-0"));
        if (growsAgain) {
            produce(100, 130);
        }

        run("table detach @ log --discard").text();
        attach("again", log.toString(), 0, "--allow-overlap").text();
        ingest("again", 20, 25).text();

        assertThat(ids()).hasSize(growsAgain ? 45 : 15).containsAll(range(20, 25));
    }

    @Test
    void aLaneThatIsAttachedAtItsEndIsAnErrorOnceItIsPutBackAndHasGrownAgain() throws IOException {
        Path segment = Disk.list(log.resolve("lane-0")).get(0);
        Path copy = Files.copy(segment, dir.resolve(name + ".copy"));
        ingest("log", 10, 20).text();
        OnALog later = new OnALog() {};
        later.create(log.toString(), "lanes: 1, start: [20]");
        later.run("publisher @ --once").text();

        Files.copy(copy, segment, StandardCopyOption.REPLACE_EXISTING);
        fill(log, 30);

        later.run("publisher @ --once").assertFailed(ExitCode.FAILED, "other records there");
    }

    @Test
    void aTableGainsTheLanesThatAnotherProducerAddsToItsLog() {
        OnALog wider = new OnALog() {};
        wider.create(log.toString(), "lanes: 4");
        wider.ingest("log", 10, 50).text();

        run("publisher @ --once").text();

        assertThat(ids()).isEqualTo(range(0, 50));
    }

    @Test
    void aLogIsNotRelocatedToACopyThatLacksItsMiddle() throws IOException {
        run("schema add-column @ body string").text();
        String row = "{\"id\": 1, \"body\": \"%s\"}\n".formatted("x".repeat(500_000));
        Path nineMegabytes = Files.writeString(dir.resolve(name + ".jsonl"), row.repeat(18));
        for (int segment = 0; segment < 4; segment++) {
            run("ingest @ --source log", nineMegabytes).text();
        }
        Path copy = Files.move(log, dir.resolve(name + "-copy"));
        List<Path> segments = Disk.list(copy.resolve("lane-0")).stream()
                .filter(file -> file.toString().endsWith(".segment"))
                .sorted()
                .toList();
        Path aside = Files.move(segments.get(segments.size() / 2), dir.resolve(name + "-aside"));

        run("table relocate @ log", copy).assertFailed(ExitCode.FAILED, "not relocated");

        Files.move(aside, segments.get(segments.size() / 2));
        run("table relocate @ log", copy).text();
    }

    @Test
    void aFileStoreIsNotRelocatedAwayFromItsDataFiles() throws IOException {
        Path moved = Files.move(dir.resolve(name + "-files"), dir.resolve(name + "-moved"));

        run("table relocate @ files", moved).assertFailed(ExitCode.FAILED, "not relocated");
    }

    @Test
    void aRowStoreThatShowsNoRowsIsNotRelocatedAwayFromItsLanes() throws IOException {
        String spec = "{name: rows, kind: rows, lanes: 1, location: '%s'}".formatted(dir.resolve(name + "-rows"));
        run("table attach @ -f", Files.writeString(dir.resolve(name + ".yaml"), spec))
                .text();
        ingest("rows", 10, 20).text();
        run("mover @ --once --from rows --to files --every 0s --leave 0s").text();

        run("table relocate @ rows", dir.resolve(name + "-empty")).assertFailed(ExitCode.FAILED, "not relocated");
    }

    @Test
    void aRowStoreIsNotRelocatedToACopyWithADamagedValue() throws IOException, SQLException {
        Path rows = dir.resolve(name + "-rows");
        String spec = "{name: rows, kind: rows, lanes: 1, location: '%s'}".formatted(rows);
        run("table attach @ -f", Files.writeString(dir.resolve(name + ".yaml"), spec))
                .text();
        ingest("rows", 10, 20).text();
        Path copy = Files.move(rows, dir.resolve(name + "-copy"));
        try (Stream<Path> files = Files.walk(copy)) {
            Path lane = files.filter(file -> file.toString().endsWith(".db"))
                    .findAny()
                    .orElseThrow();
            try (Connection sqlite = DriverManager.getConnection("jdbc:sqlite:" + lane);
                    Statement statement = sqlite.createStatement()) {
                assertThat(statement.executeUpdate("UPDATE versions SET c1 = 99 WHERE c1 = 15"))
                        .isOne();
            }
        }

        run("table relocate @ rows", copy).assertFailed(ExitCode.FAILED, "not relocated");
    }

    @ParameterizedTest
    @ValueSource(strings = {"rows, lanes: 2", "files"})
    void aStoresFirstWriteDoesNotGoToAnEmptyMountPoint(String kind) throws IOException {
        Path volume = dir.resolve(name + "-volume");
        String spec = "{name: first, location: '%s', kind: %s}".formatted(volume.resolve("store"), kind);
        run("table attach @ -f", Files.writeString(dir.resolve(name + ".yaml"), spec))
                .text();
        ingest("log", 10, 20).text();
        String move = "mover @ --once --from log --to first --every 0s --leave 0s";
        Files.move(volume, dir.resolve(name + "-away"));

        run(move).assertFailed(ExitCode.FAILED, "create the empty file");
        assertThat(volume).doesNotExist();

        run("table relocate @ first", dir.resolve(name + "-instead")).text();
        run(move).text();
        assertThat(ids()).isEqualTo(range(0, 20));
    }

    @Test
    void aLogsFirstRecordsDoNotGoToAnEmptyMountPoint() throws IOException {
        OnALog fresh = new OnALog() {};
        Path first = dir.resolve(name + "-first");
        fresh.create(first.toString(), "lanes: 1");
        Disk.deleteTree(first);

        fresh.ingest("log", 0, 5).assertFailed(ExitCode.FAILED, "found none");

        fresh.run("table relocate @ log", dir.resolve(name + "-instead")).text();
        fresh.ingest("log", 0, 5).text();
        assertThat(fresh.ids()).isEqualTo(range(0, 5));
    }

    /** Appends without joining or publishing, as any producer may. */
    private void produce(long from, long to) {
        try (FedcatClient client = connect();
                Stores stores = new Stores()) {
            Table now = client.cut(TableName.parse(table)).join().table();
            List<byte[]> records = range(from, to).stream()
                    .map(id -> Json.write(Map.of("id", id)))
                    .toList();
            stores.log(now, now.source("log")).append(0, records);
        }
    }

    /** Appends through another table, as a producer that knows nothing of this one would. */
    private static void fill(Path directory, int rows) {
        OnALog other = new OnALog() {};
        other.create(directory.toString(), "lanes: 1");
        other.ingest("log", 100, 100 + rows).text();
    }
}
