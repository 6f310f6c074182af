package io.fedcat.workers.collect;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.workers.event.Event;
import io.fedcat.workers.event.Listener;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.OnOwnCatalog;
import io.fedcat.workers.fixture.Steps;
import io.fedcat.workers.fixture.Volumes;
import io.fedcat.workers.fold.Folder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The rounds between two listings of all files. Every table counts as large here. */
class LargeTableIT extends OnOwnCatalog {
    private final Steps steps = new Steps();
    private Consumer<String> onCollecting = source -> {};

    @Test
    void aRoundChecksAgainEachFileOnWhichItsFreeingRelies() throws IOException {
        Collector collector = settledCollector();
        var unused = shipments.pin("held");
        List<Path> old = dataFiles();
        shipments.handOff(10);
        collector.drain();
        collector.drain();
        assertThat(steps.of(Step.FAILED)).isEmpty();

        Files.delete(dataFiles().stream()
                .filter(file -> !old.contains(file))
                .findAny()
                .orElseThrow());
        collector.drain();

        assertThat(failures()).singleElement().asString().contains("collected nothing");
    }

    @Test
    void aFileStaysInScopeUntilItsLogHasBeenFreed() throws IOException {
        Collector collector = settledCollector();
        List<Path> old = dataFiles();
        shipments.handOff(10);
        Path added = dataFiles().stream()
                .filter(file -> !old.contains(file))
                .findAny()
                .orElseThrow();
        foldOnly();
        awaitHorizon();
        AtomicBoolean failsTheLog = new AtomicBoolean(true);
        onCollecting = source -> {
            if (source.equals(LOG) && failsTheLog.getAndSet(false)) {
                rename(LOG, "away");
            }
        };
        collector.drain();
        rename("away", LOG);
        assertThat(collector.hasCollected(LOG)).isFalse();

        Files.delete(added);
        collector.drain();

        assertThat(collector.hasCollected(LOG)).isFalse();
        assertThat(failures()).last().asString().contains("collected nothing");
    }

    @Test
    void aFileStaysInScopeWhileItsRecordsAreWithheld() throws IOException {
        Collector collector = settledCollector();
        List<Path> old = dataFiles();
        Table table = shipments.table();
        LogStore log = shipments.stores().log(table, table.source(LOG));
        log.keepUncopied(table.changedAt(), table.source(LOG).lanes().start());
        shipments.handOff(10);
        Path added = dataFiles().stream()
                .filter(file -> !old.contains(file))
                .findAny()
                .orElseThrow();
        for (int fold = 0; fold < 2; fold++) {
            shipments.handOff(10);
            foldOnly();
            awaitHorizon();
            collector.drain();
        }
        assertThat(collector.concerns()).isNotEmpty();

        Files.delete(added);
        log.discardKept(shipments.table().changedAt());
        collector.drain();

        assertThat(collector.hasCollected(LOG)).isFalse();
        assertThat(failures()).last().asString().contains("collected nothing");
    }

    @Test
    void aLostOldFileIsLeftToTheNextListing() throws IOException {
        Collector collector = settledCollector();
        List<Path> old = dataFiles();
        shipments.handOff(10);
        foldOnly();
        awaitHorizon();
        collector.drain();
        Files.delete(old.get(0));

        collector.drain();
        assertThat(failures()).isEmpty();

        new Collector(shipments.context("next", steps), Duration.ZERO).drain();
        assertThat(failures()).singleElement().asString().contains("collected nothing");
    }

    @Test
    void replacedFilesAreFoundThroughTheirManifests() throws IOException {
        Collector collector = settledCollector();
        for (int round = 0; round < 12; round++) {
            shipments.handOff(10);
        }
        int written = dataFiles().size();
        shipments.fold();
        awaitHorizon();

        collector.drain();

        assertThat(dataFiles().size()).isLessThan(written);
        assertThat(shipments.collect()).isEmpty();
        shipments.assertExact();
    }

    private Collector settledCollector() {
        Listener hook = event -> {
            if (event.step() == Step.COLLECTING) {
                onCollecting.accept(event.source());
            }
        };
        Collector collector = new Collector(
                shipments.context("collector", steps.andThen(hook)),
                Duration.ZERO,
                new SurveyScope(Duration.ofDays(1), 0));
        shipments.handOff(10);
        foldOnly();
        awaitHorizon();
        collector.drain();
        return collector;
    }

    /** No file is small enough to be compacted. */
    private void foldOnly() {
        new Folder(shipments.context("folder"), FILES, Duration.ZERO, 1).drain();
        assertThat(shipments.table().source(FILES).files().manifests()).isEmpty();
    }

    private void rename(String from, String to) {
        assertThat(dir.resolve(from).toFile().renameTo(dir.resolve(to).toFile()))
                .isTrue();
    }

    private List<Path> dataFiles() throws IOException {
        return Volumes.filesIn(dir, "/data/.*parquet$");
    }

    private List<String> failures() {
        return steps.of(Step.FAILED).stream().map(Event::detail).toList();
    }
}
