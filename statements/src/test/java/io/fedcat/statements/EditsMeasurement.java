package io.fedcat.statements;

import com.sun.management.OperatingSystemMXBean;
import io.fedcat.client.FedcatClient;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.engines.duckdb.SqlEngine;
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
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.Turn;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Times deletions by key, and scans with and without dead rows, on a table in local files whose keys are random. Its arguments are a directory
 * and how many millions of rows to make, and then the conditions by which to delete, one after another, such as {@code hash(id) % 100 = 0}.
 * It prints the wall time and the processor time of each run, in milliseconds, and checks each answer.
 */
public final class EditsMeasurement {
    private static final TableName TABLE = TableName.parse("port.events");
    private static final int RUNS = 24;
    private static final int LANES = 64;
    private static final int RUN = 625;
    private static final int ROWS_PER_FILE = 100 * LANES * RUN;
    private static final List<String> QUERIES = List.of(
            "SELECT port, count(*), sum(kg) FROM %s GROUP BY 1 ORDER BY 1",
            "SELECT port, approx_count_distinct(id), avg(kg), max(seen) FROM %s GROUP BY 1 ORDER BY 1",
            "SELECT count(*), max(seen) FROM %s WHERE kg < 100");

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
            StringJoiner keys = new StringJoiner(", ");
            for (long row = 0; row < 6; row++) {
                long key = keyOf(row * files * ROWS_PER_FILE / 6 + 77);
                keys.add(Long.toString(key));
                String sql = "DELETE FROM port.events WHERE id = " + key;
                time("delete by key", () -> statements.execute(sql).rows());
            }
            String live = "true";
            for (String condition : List.of(arguments).subList(2, arguments.length)) {
                time(
                        "delete " + condition,
                        () -> statements
                                .execute("DELETE FROM port.events WHERE " + condition)
                                .rows());
                live += " AND NOT (" + condition + ")";
                for (String query : QUERIES) {
                    String unedited = "(FROM %s WHERE id NOT IN (%s) AND %s)".formatted(TABLE, keys, live);
                    compare(
                            engine,
                            query.formatted(TABLE),
                            plain,
                            CutSource.newest(client),
                            engine.query(query.formatted(unedited), plain).toList());
                }
            }
        }
    }

    private static void compare(SqlEngine engine, String query, CutSource plain, CutSource edited, List<?> expected) {
        for (int run = 0; run < RUNS; run++) {
            time(
                    "none dead: " + query,
                    () -> engine.query(query, plain).toList().size());
            time("some dead: " + query, () -> {
                if (!engine.query(query, edited).toList().equals(expected)) {
                    throw new AssertionError("a wrong answer to " + query);
                }
                return expected.size();
            });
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
