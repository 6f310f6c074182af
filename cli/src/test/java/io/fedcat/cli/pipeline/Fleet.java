package io.fedcat.cli.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.client.FedcatClient;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.MovePolicy;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.model.table.TimeSpan;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.Stores;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Many small tables, with producers that append events to each. An event's id gives its lane and position,
 * and its values follow from its id, so every row can be checked.
 */
public final class Fleet implements AutoCloseable {
    public static final int LANES = 4;

    private static final int PRODUCER_THREADS = 16;
    private static final List<String> PORTS = List.of("Rotterdam", "Singapore", "Shanghai", "Los Angeles", "Santos");

    private final FedcatClient client;
    private final Stores stores;
    private final List<TableName> tables;

    /** How many events each lane of each table has been given. */
    private final AtomicLongArray appended;

    /** For each lane of each table, when each batch was appended, by the batch's first position. */
    private final List<NavigableMap<Long, Long>> appendedAtMs;

    private final AtomicLong worstLatenessMs = new AtomicLong();
    private volatile boolean producing;
    private CompletableFuture<Void> producers = CompletableFuture.completedFuture(null);

    /** On local stores in a directory. */
    public Fleet(FedcatClient client, Path dir, int count, TimeSpan leave, TimeSpan every, boolean throughRows) {
        this(client, new Stores(), (table, kind) -> dir + "/" + table + "/" + kind, count, leave, every, throughRows);
    }

    /**
     * @param stores closed with the fleet
     * @param locations of each table's stores
     * @param throughRows whether rows pass through a row store on their way to the files
     */
    public Fleet(
            FedcatClient client,
            Stores stores,
            BiFunction<String, SourceKind, String> locations,
            int count,
            TimeSpan leave,
            TimeSpan every,
            boolean throughRows) {
        this.stores = stores;
        this.client = client;
        this.tables = IntStream.range(0, count)
                .mapToObj(i -> new TableName("fleet", "t" + i))
                .toList();
        this.appended = new AtomicLongArray(count * LANES);
        this.appendedAtMs = Stream.<NavigableMap<Long, Long>>generate(ConcurrentSkipListMap::new)
                .limit((long) count * LANES)
                .toList();
        List<ColumnSpec> columns = List.of(
                column("event_id", "long"),
                column("shipment_id", "long"),
                column("event_time", "timestamptz"),
                column("port", "string"),
                column("weight_kg", "double"));
        for (TableName table : tables) {
            List<SourceSpec> sources = new ArrayList<>(List.of(
                    SourceSpec.log("log", locations.apply(table.name(), SourceKind.LOG), LANES)
                            .moving(new MovePolicy(throughRows ? "rows" : "files", leave, every)),
                    SourceSpec.files("files", locations.apply(table.name(), SourceKind.FILES))));
            if (throughRows) {
                sources.add(SourceSpec.rows("rows", locations.apply(table.name(), SourceKind.ROWS), 2)
                        .moving(new MovePolicy("files", leave, every)));
            }
            client.submit(Commit.of("fleet", new CreateTable(table, columns, sources)))
                    .join()
                    .orThrow();
        }
    }

    public List<TableName> tables() {
        return tables;
    }

    /** Gives each table a batch every {@code periodMs}, in a random lane and of a random size, on a fixed schedule. */
    public void startProducing(int eventsPerSecond, long periodMs) {
        List<LogStore> logs = tables.stream()
                .map(this::now)
                .map(table -> stores.log(table, table.source("log")))
                .toList();
        long startMs = System.currentTimeMillis();
        int meanBatch = (int) (eventsPerSecond * periodMs / 1000);
        producing = true;
        producers = CompletableFuture.allOf(IntStream.range(0, Math.min(PRODUCER_THREADS, tables.size()))
                .mapToObj(thread -> CompletableFuture.runAsync(
                        () -> {
                            for (long period = 0; producing; period++) {
                                for (int table = thread; table < tables.size(); table += PRODUCER_THREADS) {
                                    long dueMs = startMs + period * periodMs + periodMs * table / tables.size();
                                    LockSupport.parkNanos(
                                            TimeUnit.MILLISECONDS.toNanos(dueMs - System.currentTimeMillis()));
                                    append(
                                            logs.get(table),
                                            table,
                                            ThreadLocalRandom.current().nextInt(1, 2 * meanBatch));
                                    worstLatenessMs.accumulateAndGet(System.currentTimeMillis() - dueMs, Math::max);
                                }
                            }
                        },
                        task -> new Thread(task).start()))
                .toArray(CompletableFuture<?>[]::new));
    }

    public void stopProducing() {
        producing = false;
        producers.join();
    }

    public long events() {
        return IntStream.range(0, appended.length()).mapToLong(appended::get).sum();
    }

    public long worstLatenessMs() {
        return worstLatenessMs.get();
    }

    public Table now(TableName table) {
        return client.cut(table).join().table();
    }

    /** How long ago the oldest event at or above these positions of a table's log was appended, or 0 if there is none. */
    public long ageMs(TableName table, LaneVector positions) {
        int first = firstLaneOf(table);
        long nowMs = System.currentTimeMillis();
        return IntStream.range(0, LANES)
                .filter(lane -> positions.get(lane) < appended.get(first + lane))
                .mapToLong(lane -> nowMs
                        - Objects.requireNonNull(appendedAtMs.get(first + lane).floorEntry(positions.get(lane)))
                                .getValue())
                .max()
                .orElse(0);
    }

    /** Whether every event so far is published and has reached the files. */
    public boolean isAllInFiles(TableName name) {
        Table table = now(name);
        return ageMs(name, table.source("log").lanes().start()) == 0
                && table.find("rows").map(Source::lanes).stream()
                        .allMatch(rows -> rows.start().equals(rows.end()));
    }

    /** Checks that a cut shows each published event exactly once and with its values, and no other row. Returns their number. */
    public long check(Table table) {
        LaneVector published = table.source("log").lanes().end();
        BitSet seen = new BitSet();
        try (RowReader rows = TableScan.of(table).rows(stores)) {
            for (Row row = rows.next(); row != null; row = rows.next()) {
                long id = (Long) Objects.requireNonNull(row.get(0));
                if (seen.get((int) id)
                        || id / LANES >= published.get((int) (id % LANES))
                        || !row.values().equals(valuesOf(table.name(), id))) {
                    throw new AssertionError(table.name() + " shows a doubled, unpublished or wrong row: " + row);
                }
                seen.set((int) id);
            }
        }
        assertThat((long) seen.cardinality())
                .as("the rows of %s", table)
                .isEqualTo(Arrays.stream(published.toArray()).sum());
        return seen.cardinality();
    }

    @Override
    public void close() {
        stopProducing();
        stores.close();
    }

    private void append(LogStore log, int table, int count) {
        // The first lane gets half of the batches, and the last an eighth.
        int lane = Math.min(
                LANES - 1,
                Integer.numberOfTrailingZeros(ThreadLocalRandom.current().nextInt()));
        int slot = table * LANES + lane;
        long first = appended.get(slot);
        log.append(
                lane,
                LongStream.range(first, first + count)
                        .mapToObj(position -> record(tables.get(table), position * LANES + lane))
                        .toList());
        appendedAtMs.get(slot).put(first, System.currentTimeMillis());
        appended.set(slot, first + count);
    }

    private static int firstLaneOf(TableName table) {
        return Integer.parseInt(table.name().substring(1)) * LANES;
    }

    private static byte[] record(TableName table, long id) {
        List<Object> values = valuesOf(table, id);
        return ("{\"event_id\":" + id + ",\"shipment_id\":" + values.get(1) + ",\"event_time\":\"" + values.get(2)
                        + "\",\"port\":\"" + values.get(3) + "\",\"weight_kg\":" + values.get(4) + "}")
                .getBytes(UTF_8);
    }

    private static List<Object> valuesOf(TableName table, long id) {
        SplittableRandom random = new SplittableRandom(id * 31 + table.name().hashCode() * 1_000_003L);
        return List.of(
                id,
                random.nextLong(100_000_000),
                Instant.ofEpochMilli(1_800_000_000_000L + id * 10 + random.nextInt(10)),
                PORTS.get(random.nextInt(PORTS.size())),
                random.nextInt(300_000) / 10.0);
    }

    private static ColumnSpec column(String name, String type) {
        return new ColumnSpec(name, ColumnType.parse(type), name.equals("event_id"));
    }
}
