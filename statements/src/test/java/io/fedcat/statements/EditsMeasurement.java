package io.fedcat.statements;

import com.sun.management.OperatingSystemMXBean;
import io.fedcat.client.FedcatClient;
import io.fedcat.engines.duckdb.SqlEngine;
import io.fedcat.engines.duckdb.SqlOptions;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.stores.row.Origin;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.Turn;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Times deletions by key, and scans with and without dead rows, on a table in local files whose keys are random. Its arguments are a directory
 * and how many millions of rows to make. It prints the wall time and the processor time of each run, in milliseconds.
 */
public final class EditsMeasurement {
    private static final TableName TABLE = TableName.parse("port.events");
    private static final int LANES = 64;
    private static final int RUN = 625;
    private static final int ROWS_PER_FILE = 100 * LANES * RUN;
    private static final List<String> QUERIES = List.of(
            "SELECT port, count(*), sum(kg) FROM port.events GROUP BY 1",
            "SELECT port, approx_count_distinct(id), avg(kg), max(seen) FROM port.events GROUP BY 1");

    private EditsMeasurement() {}

    public static void main(String[] arguments) {
        Path dir = Path.of(arguments[0]).toAbsolutePath();
        int files = Integer.parseInt(arguments[1]) * 1_000_000 / ROWS_PER_FILE;
        try (LocalCluster cluster =
                        LocalCluster.in(dir.resolve("cluster")).nodes(1).start();
                FedcatClient client = cluster.connect();
                Stores stores = new Stores()) {
            create(client, dir);
            for (int file = 0; file < files; file++) {
                addFile(WorkerContext.of(client, stores, TABLE, "loader").withListener(event -> {}), file);
            }
            SqlEngine engine = new SqlEngine(stores);
            Statements statements = new Statements(client, stores, "ana");
            CutSource plain = CutSource.of(client.cut(TABLE).join().cut());
            for (long row = 0; row < 6; row++) {
                String sql = "DELETE FROM port.events WHERE id = " + keyOf(row * files * ROWS_PER_FILE / 6 + 77);
                time("delete by key", () -> statements.execute(sql).rows());
            }
            time(
                    "delete 1%",
                    () -> statements
                            .execute("DELETE FROM port.events WHERE hash(id) % 100 = 0")
                            .rows());
            SqlOptions usual = SqlOptions.forThisMachine();
            SqlEngine inJava = new SqlEngine(stores, new SqlOptions(usual.threads(), usual.memoryMib(), 0));
            CutSource edited = CutSource.newest(client);
            for (String query : QUERIES) {
                for (int run = 0; run < 4; run++) {
                    time(
                            "none dead: " + query,
                            () -> engine.query(query, plain).toList().size());
                    time(
                            "1% dead:   " + query,
                            () -> engine.query(query, edited).toList().size());
                    time(
                            "in Java:   " + query,
                            () -> inJava.query(query, edited).toList().size());
                }
            }
            String sql = "DELETE FROM port.events WHERE id = " + keyOf(78);
            time("delete by key, with 1% dead", () -> statements.execute(sql).rows());
        }
    }

    private static void create(FedcatClient client, Path dir) {
        List<ColumnSpec> columns = List.of(
                new ColumnSpec("id", ColumnType.parse("long"), true),
                new ColumnSpec("port", ColumnType.parse("string"), false),
                new ColumnSpec("kg", ColumnType.parse("int"), false),
                new ColumnSpec("seen", ColumnType.parse("long"), false));
        List<SourceSpec> sources = List.of(
                SourceSpec.log("log", dir.resolve("log").toString(), LANES),
                SourceSpec.files("files", dir.resolve("files").toString()));
        client.submit(Commit.of("ana", new CreateTable(TABLE, columns, sources)))
                .join()
                .orThrow();
    }

    /** As a mover would write it, with the lanes' runs in turn. The log itself stays empty. */
    private static void addFile(WorkerContext context, int file) {
        try (Turn publisher = Turn.await(context, "log", ClaimKind.WRITE, LaneSet.NONE);
                Turn mover = Turn.await(context, "log", ClaimKind.MOVE, LaneSet.NONE)) {
            Table table = mover.table();
            Projection columns = Projection.all(table, table.source("files"));
            PrimitiveIterator.OfLong rows = LongStream.range((long) file * ROWS_PER_FILE, (file + 1L) * ROWS_PER_FILE)
                    .iterator();
            Manifest manifest = context.stores()
                    .files(table, table.source("files"))
                    .write(mover.token(), columns, (RowReader) () -> rows.hasNext() ? rowOf(rows.nextLong()) : null)
                    .orElseThrow();
            long length = ROWS_PER_FILE / LANES;
            List<LaneRange> ranges = IntStream.range(0, LANES)
                    .mapToObj(lane -> LaneRange.of(lane, file * length, (file + 1) * length))
                    .toList();
            long schemaId = table.schema().id();
            mover.commit(
                            List.of(
                                    new Publish(TABLE, "log", publisher.token(), schemaId, ranges),
                                    new HandOff(
                                            TABLE,
                                            "log",
                                            mover.token(),
                                            schemaId,
                                            ranges,
                                            new Destination.ToFiles("files", manifest.path(), manifest.rows()))),
                            0,
                            "")
                    .ifPresent(refusal -> {
                        throw new CatalogException(refusal);
                    });
        }
    }

    private static Row rowOf(long row) {
        long key = keyOf(row);
        long position = row / (LANES * RUN) * RUN + row % RUN;
        Origin origin = new Origin("log", (int) (row / RUN % LANES), position);
        return Row.of(
                origin,
                position,
                key,
                "port-" + Long.numberOfTrailingZeros(key | 1L << 40),
                (int) (key >> 20 & 1023),
                row * 3);
    }

    private static long keyOf(long row) {
        return new SplittableRandom(row).nextLong() >>> 1;
    }

    private static void time(String what, LongSupplier work) {
        OperatingSystemMXBean system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long cpu = system.getProcessCpuTime();
        long wall = System.nanoTime();
        long rows = work.getAsLong();
        System.out.printf(
                "%6s %6s  %s (%s rows)%n",
                (System.nanoTime() - wall) / 1_000_000, (system.getProcessCpuTime() - cpu) / 1_000_000, what, rows);
    }
}
