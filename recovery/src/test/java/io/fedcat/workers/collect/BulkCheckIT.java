package io.fedcat.workers.collect;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.Chunk;
import io.fedcat.stores.core.cache.CacheCollector;
import io.fedcat.workers.Segmenting;
import io.fedcat.workers.fixture.OnOwnCatalog;
import io.fedcat.workers.fixture.Shipments;
import io.fedcat.workers.fixture.Volumes;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.publish.Publisher;
import io.fedcat.workers.turn.TableClient;
import io.fedcat.workers.turn.Turn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BulkCheckIT extends OnOwnCatalog {
    private static final int RECORDS = 20_000;
    private static final int VICTIM = 9_000;

    private enum Fault {
        ALTERS_A_TEXT(rows -> replaced(rows, changed(rows.get(VICTIM), 1, "wrong"))),
        NULLS_A_ZERO(rows -> replaced(rows, changed(rows.get(VICTIM), 2, null))),
        REPEATS_A_NEIGHBOUR(rows -> replaced(rows, rows.get(VICTIM + 1))),
        SWAPS_TWO_ROWS_VALUES(rows -> {
            List<Row> swapped =
                    replaced(rows, rows.get(VICTIM).with(rows.get(VICTIM + 1).values()));
            swapped.set(VICTIM + 1, rows.get(VICTIM + 1).with(rows.get(VICTIM).values()));
            return swapped;
        });

        @SuppressWarnings("ImmutableEnumChecker") // It has no state.
        final UnaryOperator<List<Row>> copy;

        Fault(UnaryOperator<List<Row>> copy) {
            this.copy = copy;
        }
    }

    @Test
    void soundCopiesNeedNoSearchAlsoAfterADeletionAndACompaction() {
        shipments.handOff(RECORDS);
        for (int round = 0; round < 10; round++) {
            shipments.handOff(10);
        }
        delete(5);
        shipments.fold();

        assertThat(inDoubt(List.of())).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void onlyTheBlockOfAFaultIsLeftToTheSearch(Fault fault) {
        publish(RECORDS);
        List<Chunk> cached = render();
        move(fault.copy);

        for (List<Chunk> originals : List.of(cached, List.<Chunk>of())) {
            assertThat(inDoubt(originals)).singleElement().satisfies(range -> {
                assertThat(range.from()).isBetween(1L, (long) VICTIM);
                assertThat(range.to()).isBetween(VICTIM + 2L, RECORDS - 1L);
            });
        }
        shipments.collect();
        Table table = shipments.table();
        assertThat(shipments
                        .stores()
                        .log(table, table.source(LOG))
                        .keptFrom(1, false)
                        .get(0))
                .isEqualTo(VICTIM);
    }

    @Test
    void signedFilesStandInForTheLog() {
        publish(RECORDS);
        List<Chunk> cached = render();
        shipments.move(LOG, FILES);
        assertThat(dir.resolve(LOG).toFile().renameTo(dir.resolve("away").toFile()))
                .isTrue();

        assertThat(inDoubt(cached)).isEmpty();
    }

    @Test
    void aRowGroupThatWasCopiedAsItIsNeedsOnlyTheSignedTail() throws IOException {
        publish(40_000);
        List<Chunk> cached = render();
        new Mover(shipments.context("mover").withSegmenting(Segmenting.ALWAYS), Shipments.route(LOG, FILES)).drain();
        for (Path file : Volumes.filesIn(dir, "/cache/files/.*parquet$")) {
            flipAByteOf(file);
        }
        assertThat(inDoubt(cached)).isEmpty();

        flipAByteOf(Volumes.filesIn(dir, "/data/.*parquet$").get(0));

        assertThatThrownBy(() -> inDoubt(cached)).hasMessageContaining("damaged");
    }

    @Test
    void filesThatNoWorkerHasSignedDoNot() throws IOException {
        publish(RECORDS);
        List<Chunk> cached = render();
        shipments.move(LOG, FILES);
        for (Path key : Volumes.filesIn(dir, "/signers/")) {
            Files.delete(key);
        }
        Table table = shipments.table();

        try (Stores anew = new Stores()) {
            assertThat(anew.cache(table)
                            .signed()
                            .formerly(table, table.source(LOG), moved(table), cached)
                            .pieces())
                    .isEmpty();
        }
    }

    private static void flipAByteOf(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[100] ^= 1;
        Files.write(file, bytes);
    }

    private void publish(int records) {
        shipments.produce(records);
        try (Publisher publisher = new Publisher(shipments.context("publisher"), LOG, Duration.ZERO)) {
            publisher.finish();
        }
    }

    private List<Chunk> render() {
        Table table = shipments.table();
        shipments.stores().cache(table).render(table);
        CacheCollector collector = new CacheCollector(
                shipments.stores().files(table, table.source(FILES)).cache(), CacheCollector.DEFAULT_GRACE);
        collector.collect(new TableClient(shipments.context("collector"))::retention);
        assertThat(collector.latelyListed()).isNotEmpty();
        return collector.latelyListed();
    }

    private void move(UnaryOperator<List<Row>> copy) {
        try (Turn turn = Turn.await(shipments.context("faulty"), LOG, ClaimKind.MOVE, LaneSet.first(4))) {
            Table table = turn.table();
            LaneRange range = LaneRange.shownBy(table.source(LOG), 0);
            List<Row> rows = TableScan.of(table)
                    .read(shipments.stores(), new Split.OfLane(LOG, range))
                    .toList();
            String manifest = shipments
                    .stores()
                    .files(table, table.source(FILES))
                    .write(turn.token(), Projection.all(table, table.source(FILES)), RowReader.of(copy.apply(rows)))
                    .orElseThrow()
                    .path();
            shipments.commit(new HandOff(
                    table.name(),
                    LOG,
                    turn.token(),
                    table.schema().id(),
                    List.of(range),
                    new Destination.ToFiles(FILES, manifest, RECORDS)));
        }
    }

    private List<LaneRange> inDoubt(List<Chunk> cached) {
        Table table = shipments.table();
        return new BulkCheck(shipments.stores(), table, table.source(LOG), moved(table), cached).run(proved -> {});
    }

    private static List<LaneRange> moved(Table table) {
        LaneBounds log = table.source(LOG).lanes();
        return IntStream.range(0, log.count())
                .mapToObj(lane -> new LaneRange(lane, 0, log.start().get(lane), log.revisionOf(lane)))
                .filter(range -> range.length() > 0)
                .toList();
    }

    private static List<Row> replaced(List<Row> rows, Row victim) {
        List<Row> all = new ArrayList<>(rows);
        all.set(VICTIM, victim);
        return all;
    }

    private static Row changed(Row row, int column, @Nullable Object value) {
        List<@Nullable Object> values = new ArrayList<>(row.values());
        values.set(column, value);
        return row.with(values);
    }
}
