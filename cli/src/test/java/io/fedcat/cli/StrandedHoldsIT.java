package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.client.FedcatClient;
import io.fedcat.data.disk.Disk;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.collect.Collector;
import io.fedcat.workers.event.Step;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds that would keep a log from being trimmed for ever. */
class StrandedHoldsIT extends OnALog {
    private final Path log = dir.resolve(name);
    private final Path copy = dir.resolve(name + "-copy");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRelocatedTablesCollectorEndsItsHoldAtTheFormerLocation(boolean isDropped) throws IOException {
        StrandedHoldsIT sharer = shareTenMovedRecords();
        sharer.run("table relocate @ log", copyOfTheLog()).text();
        sharer.awaitHorizon();
        if (isDropped) {
            sharer.run("table drop @").text();
            run("schema add-column @ later string").text();
        }
        awaitHorizon();
        assertThat(run("collector @ --once --json").text()).contains("held back by " + sharer.table);

        sharer.run("collector @ --once").text();
        run("collector @ --once").text();
        assertThat(firstSegmentOf(log)).doesNotExist();
        assertThat(firstSegmentOf(copy)).exists();
    }

    @Test
    void aTableThatCameBackFromACopyKeepsItsRecords() throws IOException {
        StrandedHoldsIT sharer = shareTenMovedRecords();
        sharer.run("table relocate @ log", copyOfTheLog()).text();
        sharer.awaitHorizon();
        awaitHorizon();
        sharer.run("collector @ --once").text();
        sharer.run("table relocate @ log", log).text();
        awaitHorizon();

        run("collector @ --once");
        run("collector @ --once");

        assertThat(sharer.ids()).isEqualTo(range(0, 10));
    }

    @Test
    void aCollectorThatBeganBeforeATableCameBackKeepsItsRecords() throws IOException {
        StrandedHoldsIT sharer = shareTenMovedRecords();
        sharer.relocateAndCollect(copyOfTheLog());

        try (FedcatClient client = connect();
                Stores stores = new Stores()) {
            WorkerContext context = WorkerContext.of(client, stores, TableName.parse(table), "collector")
                    .withListener(event -> {
                        if (event.step() == Step.COLLECTING && event.source().equals("log")) {
                            sharer.run("table relocate @ log", log).text();
                        }
                    });
            new Collector(context, Duration.ZERO).round();
        }

        assertThat(sharer.run("table show @ --json").text()).doesNotContain(copy.toString());
        assertThat(sharer.ids()).isEqualTo(range(0, 10));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTableThatIsRelocatedTwiceStopsNoTrimming(boolean isACopyOfTheCopy) throws IOException {
        StrandedHoldsIT sharer = shareTenMovedRecords();
        sharer.relocateAndCollect(copyOfTheLog());
        sharer.relocateAndCollect(copy(isACopyOfTheCopy ? copy : log, dir.resolve(name + "-third")));

        run("collector @ --once").text();

        assertThat(firstSegmentOf(log)).doesNotExist();
        assertThat(sharer.ids()).isEqualTo(range(0, 10));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFirstTableAtAnOldCopyLeavesALaterReadersRecords(boolean isTheOriginalLost) throws IOException {
        create(log.toString(), "lanes: 1");
        ingest("log", 0, 10).text();
        move().text();
        copyOfTheLog();
        try (Stores stores = new Stores()) {
            Retention.Departed source = new Retention.Departed(1, 0, 1, "log", SourceKind.LOG, log.toString());
            ((LogStore) stores.open(CatalogId.random(), TableName.parse("other.reader"), source)).join(1, 1);
        }
        if (isTheOriginalLost) {
            Disk.deleteTree(log);
        }

        assertThat(run("table relocate @ log --no-notice", copy).err()).contains("fedcat table trim " + table);
        awaitHorizon();
        run("collector @ --once").text();
        assertThat(firstSegmentOf(copy)).exists();

        run("table trim @ --yes").text();
        run("collector @ --once").text();
        assertThat(firstSegmentOf(copy)).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLogThatWasMovedOrFreshlyCopiedIsStillTrimmed(boolean isMoved) throws IOException {
        create(log.toString(), "lanes: 1");
        ingest("log", 0, 10).text();
        move().text();
        Path to = isMoved ? Files.move(log, copy) : copyOfTheLog();

        assertThat(run("table relocate @ log --no-notice", to).err()).doesNotContain("table trim");
        awaitHorizon();
        run("collector @ --once").text();
        assertThat(firstSegmentOf(copy)).doesNotExist();
    }

    private void relocateAndCollect(Path to) {
        run("table relocate @ log", to).text();
        awaitHorizon();
        run("collector @ --once").text();
    }

    @Test
    void aRelocationToAnotherSpellingEndsNoHold() throws IOException {
        StrandedHoldsIT sharer = shareTenMovedRecords();
        sharer.run("table relocate @ log", Files.createSymbolicLink(copy, log)).text();
        sharer.awaitHorizon();
        sharer.run("collector @ --once").text();
        run("collector @ --once").text();
        assertThat(sharer.ids()).isEqualTo(range(0, 10));
    }

    @Test
    void theCopiedHoldOfATableThatStayedBehindIsNamedAndCanBeEnded() throws IOException {
        StrandedHoldsIT sharer = shareTenMovedRecords();
        String release = "table trim %s log --release %s --yes".formatted(table, sharer.table);
        run(release).assertFailed(ExitCode.REFUSED, "found that it may");
        run("table relocate @ log", copyOfTheLog()).text();
        awaitHorizon();
        assertThat(run("collector @ --once --json").text()).contains(release);

        run(release).text();
        run("collector @ --once").text();
        assertThat(firstSegmentOf(copy)).doesNotExist();
        assertThat(sharer.ids()).isEqualTo(range(0, 10));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theRecordsBetweenALogsAttachmentsAreNotKeptAsUncopied(boolean asByAnEarlierRelease) throws IOException {
        create(log.toString(), "lanes: 1");
        ingest("log", 0, 10).text();
        StrandedHoldsIT late = new StrandedHoldsIT();
        late.create(log.toString(), "lanes: 1, start: [10]");
        String source = "log";
        for (int from : List.of(10, 25)) {
            late.ingest(source, from, from + 10).text();
            late.run("mover @ --once --to files --every 0s --leave 0s --from " + source)
                    .text();
            late.run("table detach @ " + source).text();
            ingest("log", from + 10, from + 15).text();
            source = "from" + (from + 15);
            late.attach(source, log.toString(), from + 15, "").text();
        }
        try (Stream<Path> notes = Files.list(log.resolve("holds"))) {
            for (Path note : notes.filter(
                            file -> asByAnEarlierRelease && file.toString().contains("places-attached-"))
                    .toList()) {
                Files.delete(note);
            }
        }
        late.awaitHorizon();
        late.run("collector @ --once").text();
        assertThat(late.run("backup discard @ --json").out()).doesNotContain("not trimmed");
    }

    private StrandedHoldsIT shareTenMovedRecords() {
        create(log.toString(), "lanes: 1");
        StrandedHoldsIT sharer = new StrandedHoldsIT();
        sharer.create(log.toString(), "lanes: 1");
        ingest("log", 0, 10).text();
        sharer.run("publisher @ --once").text();
        move().text();
        return sharer;
    }

    private Path copyOfTheLog() throws IOException {
        return copy(log, copy);
    }

    private static Path copy(Path log, Path copy) throws IOException {
        try (Stream<Path> files = Files.walk(log)) {
            for (Path file : files.toList()) {
                Files.copy(file, copy.resolve(log.relativize(file)));
            }
        }
        return copy;
    }

    private static Path firstSegmentOf(Path log) {
        return log.resolve("lane-0/" + "0".repeat(19) + ".segment");
    }
}
