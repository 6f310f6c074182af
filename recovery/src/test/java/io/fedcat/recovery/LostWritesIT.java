package io.fedcat.recovery;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static io.fedcat.workers.fixture.Shipments.route;
import static io.fedcat.workers.fixture.Shipments.setStatus;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.row.Projection;
import io.fedcat.model.request.ReleasePin;
import io.fedcat.model.table.Table;
import io.fedcat.recovery.salvage.Salvager;
import io.fedcat.stores.location.Tenancy;
import io.fedcat.workers.collect.Collector;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.OnOneTable;
import io.fedcat.workers.fixture.Steps;
import io.fedcat.workers.ingest.Ingester;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.turn.RowWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The row store goes back to an older copy of itself, or is emptied, while the catalog does not. */
class LostWritesIT extends OnOneTable {
    @Test
    void anOldCopyWhoseLastWriteWasAbandonedFailsEveryUseUntilItIsSalvaged() throws IOException {
        shipments.ingest(ROWS, 20);
        Table before = shipments.pin("before");
        Map<Long, Map<String, Object>> first = shipments.scan(before);
        abandon(Correction.deletion(Map.of("id", 1L)));
        copy(dir.resolve(ROWS), dir.resolve("old"));
        shipments.correct(setStatus(1, "saved"));
        Table pinned = shipments.pin("after");
        replaceStoreWith(dir.resolve("old"));

        assertLost(() -> shipments.scan(shipments.table()));
        assertLost(() -> shipments.correct(setStatus(1, "on top")));
        assertLost(() -> new Ingester(shipments.context("ingest"), ROWS).write(List.of(Map.of("id", 1L))));
        assertLost(new Mover(shipments.context("mover"), route(ROWS, FILES))::drain);
        Steps steps = new Steps();
        new Collector(shipments.context("collector", steps), Duration.ZERO).drain();
        assertThat(steps.of(Step.FAILED)).singleElement().asString().contains("collected nothing");
        assertThat(steps.of(Step.COLLECTING)).isEmpty();
        assertThat(shipments.scan(before)).isEqualTo(first);

        assertThat(salvage()).isZero();
        assertThat(shipments.scan(shipments.table())).isEqualTo(first);
        assertLost(() -> shipments.scan(pinned));
        shipments.correct(setStatus(1, "saved"));
        shipments.move(ROWS, FILES);
        shipments.collect();
        shipments.assertExact();
    }

    @ParameterizedTest
    @ValueSource(strings = {LOG, ROWS})
    void aSalvageKeepsTheLastWriteIfTheHistoryShowsThatItWasSaved(String firstSource) throws IOException {
        shipments.pin("history-" + firstSource);
        shipments.ingest(firstSource, 20);
        shipments.move(LOG, ROWS);
        Map<Long, Map<String, Object>> saved = shipments.scan(shipments.table());
        copy(dir.resolve(ROWS), dir.resolve("old"));
        shipments.ingest(ROWS, 1);
        replaceStoreWith(dir.resolve("old"));

        assertThat(salvage()).isOne();
        assertThat(shipments.scan(shipments.table())).isEqualTo(saved);
        shipments
                .client()
                .submit(new ReleasePin("history-" + firstSource))
                .join()
                .orThrow();
    }

    @Test
    void noLaneTakesAWriteWhileAnotherHasLostOneAndOnlyThatOneIsPutBack() throws IOException {
        shipments.ingest(ROWS, 20);
        copy(dir.resolve(ROWS), dir.resolve("standby"));
        shipments.ingest(ROWS, 1);
        copy(dir.resolve(ROWS), dir.resolve("primary"));
        replaceStoreWith(dir.resolve("standby"));
        SortedMap<Integer, String> broken = new Salvager(shipments.context("operator"), ROWS).findBrokenLanes();
        Table table = shipments.table();
        Path lane = Path.of(Tenancy.of(table, table.source(ROWS)).directoryName(), "lane-" + broken.firstKey());

        assertThat(broken.values()).singleElement().asString().contains(lane.toString(), "put back only those");
        int sound = 1 - broken.firstKey();
        try (RowWriter writer = RowWriter.await(shipments.context("writer"), table, ROWS, List.of(sound))) {
            assertLost(() ->
                    writer.stage(sound, List.of(), List.of(), List.of(), Projection.all(table, table.source(ROWS))));
        }

        shipments.stores().close();
        Disk.deleteTree(dir.resolve(ROWS).resolve(lane));
        copy(dir.resolve("primary").resolve(lane), dir.resolve(ROWS).resolve(lane));
        shipments.assertExact();
    }

    @Test
    void aFailbackRevivesNoRowThatASalvageGaveUp() throws IOException {
        shipments.ingest(ROWS, 10);
        copy(dir.resolve(ROWS), dir.resolve("first standby"));
        shipments.ingest(ROWS, 10);
        copy(dir.resolve(ROWS), dir.resolve("second standby"));
        shipments.ingest(ROWS, 10);
        copy(dir.resolve(ROWS), dir.resolve("primary"));
        replaceStoreWith(dir.resolve("second standby"));
        assertThat(salvage()).isEqualTo(10);
        replaceStoreWith(dir.resolve("first standby"));
        salvage();
        shipments.expectLost(10, 30);

        replaceStoreWith(dir.resolve("primary"));

        assertThat(new Salvager(shipments.context("operator"), ROWS).unwantedRows(0))
                .singleElement()
                .asString()
                .contains("--forget salvage:rows:0");
        assertThat(salvage()).isEqualTo(20);
        shipments.assertExact();
        shipments.ingest(ROWS, 10);
        shipments.assertExact();
    }

    @Test
    void theNewestCopyMendsAStoreThatWasEmptied() throws IOException {
        shipments.ingest(LOG, 20);
        shipments.move(LOG, ROWS);
        copy(dir.resolve(ROWS), dir.resolve("newest"));
        replaceStoreWith(Files.createDirectory(dir.resolve("empty")));

        assertLost(() -> shipments.scan(shipments.table()));
        assertLost(() -> new Ingester(shipments.context("ingest"), ROWS).write(List.of(Map.of("id", 99L))));
        assertThat(dir.resolve(ROWS)).isEmptyDirectory();

        replaceStoreWith(dir.resolve("newest"));
        shipments.assertExact();
    }

    @Test
    void aStoreThatIsGoneForGoodIsSalvagedEmpty() throws IOException {
        shipments.ingest(ROWS, 20);
        replaceStoreWith(Files.createDirectory(dir.resolve("empty")));

        assertThat(salvage()).isEqualTo(20);
        shipments.ingest(ROWS, 5);
        assertThat(shipments.scan(shipments.table())).containsOnlyKeys(20L, 21L, 22L, 23L, 24L);
    }

    private long salvage() {
        Salvager salvager = new Salvager(shipments.context("operator"), ROWS);
        long givenUp = salvager.findBrokenLanes().keySet().stream()
                .mapToLong(lane -> salvager.salvage(lane, false))
                .sum();
        assertThat(salvager.findBrokenLanes()).isEmpty();
        return givenUp;
    }

    private void abandon(Correction correction) {
        Steps dying = new Steps().once(Step.STAGED, staged -> {
            throw new IllegalStateException("died before the commit");
        });
        assertThatThrownBy(() -> shipments.correct(correction, dying)).hasMessageContaining("died");
    }

    private void replaceStoreWith(Path copy) throws IOException {
        shipments.stores().close();
        Disk.deleteTree(dir.resolve(ROWS));
        Files.move(copy, dir.resolve(ROWS));
    }

    private void copy(Path from, Path to) throws IOException {
        shipments.stores().close();
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        }
    }

    private static void assertLost(ThrowingCallable use) {
        assertThatThrownBy(use).hasMessageContaining("lost committed writes");
    }
}
