package io.fedcat.harness.engines;

import static io.fedcat.harness.engines.LiveTable.FILES;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.change.Fold;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.workers.turn.Turn;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Each engine scans history through the catalog and, turn about, the same Parquet files by itself. */
@ExtendWith(Engines.Shared.class)
class HistoryScanMeasurement {
    private static final int FILE_COUNT = Integer.getInteger("files", 160);
    private static final int ROWS_PER_FILE = 500_000;
    private static final int WARM_UPS = 2;
    private static final int RUNS = 7;

    private static final Map<String, String> QUERIES = new TreeMap<>(Map.of(
            "two columns", "SELECT port, count(*), sum(weight) FROM [m.history] GROUP BY 1 ORDER BY 1",
            "every column",
                    "SELECT max(id), max(shipment), max(port), sum(weight), count(seen), max(note) FROM [m.history]",
            "a filter", "SELECT count(*), sum(weight) FROM [m.history] WHERE shipment < 1000 AND port <> 'port 0'"));

    @Test
    void measure(Engines engines) {
        LiveTable table = engines.create(
                "m.history",
                List.of(
                        "id long",
                        "shipment long",
                        "port string",
                        "weight decimal(9,2)",
                        "seen timestamptz",
                        "note string"));
        fill(table);
        Path files = requireNonNull(table.files().get(0).getParent());
        for (Engine engine : engines.all()) {
            QUERIES.forEach((name, sql) -> {
                List<Long> ours = new ArrayList<>();
                List<Long> direct = new ArrayList<>();
                for (int run = 0; run < WARM_UPS + RUNS; run++) {
                    assertThat(timed(ours, () -> engine.query(sql)))
                            .isEqualTo(timed(direct, () -> engine.queryFiles(files, sql)));
                }
                report(engine + ", " + name, measured(ours), measured(direct));
            });
        }
    }

    private static void report(String what, List<Long> ours, List<Long> direct) {
        System.out.printf(
                "%-22s through the catalog %s ms, directly %s ms: %.2f times%n",
                what, ours, direct, (double) ours.get(RUNS / 2) / direct.get(RUNS / 2));
    }

    private static List<Long> measured(List<Long> all) {
        return all.stream().skip(WARM_UPS).sorted().toList();
    }

    private static <T> T timed(List<Long> millis, Supplier<T> work) {
        long start = System.nanoTime();
        T answer = work.get();
        millis.add((System.nanoTime() - start) / 1_000_000);
        return answer;
    }

    /** Writes the files as a mover would, without the wait for a log. */
    private static void fill(LiveTable live) {
        try (Turn turn = Turn.await(live.context(), FILES, ClaimKind.WRITE, LaneSet.NONE)) {
            Table table = turn.table();
            FileStore store = live.context().stores().files(table, table.source(FILES));
            Projection columns = Projection.all(table, table.source(FILES));
            List<Manifest> manifests = IntStream.range(0, FILE_COUNT)
                    .parallel()
                    .mapToObj(file ->
                            store.write(turn.token(), columns, rowsOf(file)).orElseThrow())
                    .toList();
            Snapshot all = store.fold(turn.token(), columns, new FileBounds(null, manifests));
            Fold fold = new Fold(
                    table.name(), FILES, turn.token(), table.schema().id(), null, List.of(), all.id(), all.metadata());
            assertThat(turn.commit(List.of(fold), 0, "")).isEmpty();
        }
    }

    /** A few shipments and ports have most of the rows. */
    private static RowReader rowsOf(long file) {
        SplittableRandom random = new SplittableRandom();
        PrimitiveIterator.OfLong ids = LongStream.range(file * ROWS_PER_FILE, (file + 1) * ROWS_PER_FILE)
                .iterator();
        return () -> {
            if (!ids.hasNext()) {
                return null;
            }
            long id = ids.nextLong();
            return Row.of(
                    new Origin(LiveTable.LOG, 0, id),
                    id,
                    id,
                    (long) Math.pow(1e7, random.nextDouble()),
                    "port " + (int) Math.pow(200, random.nextDouble()),
                    BigDecimal.valueOf(random.nextInt(3_000_000), 2),
                    Instant.ofEpochMilli(1_790_000_000_000L + id * 3 + random.nextInt(5000)),
                    "scanned at gate " + Long.toHexString(random.nextLong()));
        };
    }
}
