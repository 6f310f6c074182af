package io.fedcat.workers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.row.Row;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.table.Table;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.core.cache.Cover;
import io.fedcat.stores.core.cache.CoverExtension;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.Corrector;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.OnOneTable;
import io.fedcat.workers.fixture.Shipments;
import io.fedcat.workers.ingest.Ingester;
import io.fedcat.workers.move.Mover;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The writers of a row store leave their rows in the cache, so that no reader needs the store. No renderer runs. */
class RowSegmentsIT extends OnOneTable {
    @Test
    void ingestedMovedAndCorrectedRowsAreWholeFilesAtTheirCommit() throws IOException {
        shipments.ingest(Shipments.ROWS, 1000);
        shipments.ingest(Shipments.LOG, 4000);
        shipments.move(Shipments.LOG, Shipments.ROWS);
        Table before = shipments.table();
        correct(shipments.context("corrector"), "new");
        Table after = shipments.table();
        List<Row> old = TableScan.of(before).rows(shipments.stores()).toList();
        List<Row> corrected = TableScan.of(after).rows(shipments.stores()).toList();
        assertThat(corrected).hasSize(4800);
        for (Table table : List.of(before, after)) {
            // Only the row store can say that a signed correction was committed.
            assertThat(shipments
                            .stores()
                            .cache(table)
                            .signed()
                            .available(table, any -> true)
                            .gaps())
                    .isEmpty();
        }
        assertCached(after, corrected);
        assertCached(before, old);

        Path rows = Path.of(after.source(Shipments.ROWS).location());
        Files.move(rows, dir.resolve("away"));

        assertThat(asAFrontHasThem(after)).isEqualTo(sorted(corrected));
        assertThat(asAFrontHasThem(before)).isEqualTo(sorted(old));
        try (Stores reader = new Stores()) {
            assertThatThrownBy(() -> throughCache(reader, after))
                    .isInstanceOf(MissingDataException.class)
                    .hasMessageContaining(rows.toString());
        }
    }

    @Test
    void aWriteThatWasNeverCommittedShowsNowhere() {
        shipments.ingest(Shipments.ROWS, 1000);
        WorkerContext dying = shipments.context("dying", event -> {
            if (event.step() == Step.STAGED) {
                throw new IllegalStateException("killed");
            }
        });
        assertThatThrownBy(() -> correct(dying, "lost")).hasMessage("killed");
        assertThatThrownBy(() -> new Ingester(dying, Shipments.ROWS)
                        .write(LongStream.range(9000, 10_000)
                                .mapToObj(id -> Map.of("id", id))
                                .toList()))
                .hasMessage("killed");
        shipments.ingest(Shipments.ROWS, 1000);

        shipments.assertExact();
        assertCached(
                shipments.table(),
                TableScan.of(shipments.table()).rows(shipments.stores()).toList());
    }

    @Test
    void aCorrectionWithoutAHeadIsNotOverlooked() {
        shipments.ingest(Shipments.ROWS, 1000);
        shipments.stores().cache(shipments.table()).render(shipments.table());
        shipments.correct(Shipments.setStatus(7, "alone"));
        shipments.ingest(Shipments.ROWS, 1000);

        assertThat(throughCache(shipments.stores(), shipments.table()))
                .isEqualTo(sorted(
                        TableScan.of(shipments.table()).rows(shipments.stores()).toList()));
    }

    @Test
    void aFrontWritesNothingForThem() {
        shipments.ingest(Shipments.ROWS, 1000);
        Table earlier = shipments.table();
        try (Stores front = new Stores(new StoreSettings(Map.of()))) {
            Cover cover = front.cache(earlier).complete(earlier);
            correct(shipments.context("corrector"), "new");
            shipments.ingest(Shipments.ROWS, 1000);
            Table later = shipments.table();

            CoverExtension.Result result = new CoverExtension(
                            front,
                            earlier,
                            later,
                            front.files(later, later.source(Shipments.FILES)).cache())
                    .of(cover);

            assertThat(result.written()).isEmpty();
            assertThat(result.cover().files()).extracting(CachedFile::rows).containsExactlyInAnyOrder(800L, 1000L);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aMoverTakesTheCachedFilesButNotTheirOutdatedRows(Segmenting ofCorrector) {
        shipments.ingest(Shipments.ROWS, 1000);
        shipments.ingest(Shipments.ROWS, 1000);
        AtomicBoolean corrected = new AtomicBoolean();
        List<String> copies = new ArrayList<>();
        WorkerContext context = shipments.context("mover", event -> {
            if (event.step() == Step.CLAIMED && !corrected.getAndSet(true)) {
                Correction late = Shipments.setStatus(1500, "late");
                new Corrector(shipments.context("corrector").withSegmenting(ofCorrector), Shipments.ROWS)
                        .apply(List.of(late));
                shipments.expectApplied(late);
            } else if (event.step() == Step.COPIED) {
                copies.add(event.detail());
            }
        });
        Mover mover = new Mover(
                context.withSegmenting(Segmenting.ALWAYS),
                Shipments.route(Shipments.ROWS, Shipments.FILES).lanesPerHandOff(16));

        eventually(() -> !mover.round() && shipments.positionsIn(Shipments.ROWS) == 0);

        // Otherwise the correction is in the cache too, in a patch or a new file.
        if (ofCorrector != Segmenting.ALWAYS) {
            assertThat(copies).containsExactly("1000 rows from the cache to 'files'", "1000 rows to 'files'");
        }
        shipments.assertExact();
    }

    private static void correct(WorkerContext context, String status) {
        List<Correction> batch = LongStream.range(0, 400)
                .mapToObj(id -> id % 2 == 0 ? Correction.deletion(Map.of("id", id)) : Shipments.setStatus(id, status))
                .toList();
        assertThat(new Corrector(context, Shipments.ROWS).apply(batch)).isEmpty();
    }

    private static void assertCached(Table table, List<Row> expected) {
        try (Stores reader = new Stores(new StoreSettings(Map.of()))) {
            assertThat(reader.cache(table).available(table).files()).isNotEmpty();
            assertThat(throughCache(reader, table)).isEqualTo(sorted(expected));
        }
    }

    private static List<Row> throughCache(Stores stores, Table table) {
        TableScan scan = TableScan.of(table);
        return sorted(scan.splitsThroughCache(stores)
                .flatMap(split -> scan.read(stores, split).toList().stream())
                .toList());
    }

    private static List<Row> asAFrontHasThem(Table table) {
        try (Stores front = new Stores()) {
            TableScan scan = TableScan.of(table);
            return sorted(scan.laneSplitsThroughCache(front, front.cache(table).available(table)).stream()
                    .flatMap(split -> scan.read(front, split).toList().stream())
                    .toList());
        }
    }

    private static List<Row> sorted(List<Row> rows) {
        return rows.stream()
                .sorted(Comparator.comparing(row -> (Long) Objects.requireNonNull(row.get(0))))
                .toList();
    }
}
