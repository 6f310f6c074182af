package io.fedcat.engines.duckdb;

import static io.fedcat.engines.duckdb.TestCatalog.row;
import static io.fedcat.engines.duckdb.TestTable.FILES;
import static io.fedcat.engines.duckdb.TestTable.LOG;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fedcat.data.error.MisfitException;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The table here is larger than this JVM's heap (see the pom) and than the memory that DuckDB is given. */
@Timeout(180)
class StreamingIT {
    @RegisterExtension
    static final TestCatalog CATALOG = new TestCatalog();

    private static final int BATCH = 10_000;
    private static final long ROW_COUNT = 30L * BATCH;
    private static final String PADDING = "x".repeat(1000);

    @Test
    void aResultLargerThanMemoryStreamsFromLanesAndFromFiles() {
        assertThat(Runtime.getRuntime().maxMemory()).isLessThan(ROW_COUNT * PADDING.length());
        TestTable table = CATALOG.create("t.large", "note string");
        for (long from = 0; from < ROW_COUNT; from += BATCH) {
            table.put(LOG, from, from + BATCH, id -> Map.of("note", id + PADDING));
        }

        assertThat(streamedRows()).as("from the log").isEqualTo(ROW_COUNT);
        table.move(LOG, FILES);
        assertThat(streamedRows()).as("from files").isEqualTo(ROW_COUNT);
    }

    @Test
    void aFailureAfterManyRowsIsNotTakenForTheEnd() {
        TestTable table = CATALOG.create("t.spoilt", "note string");
        table.put(LOG, 0, 4L * BATCH, id -> Map.of("note", PADDING));
        table.produce("not JSON");

        try (QueryResult result =
                new SqlEngine(CATALOG.stores(), SqlOptions.forThreads(1)).query("FROM t.spoilt", CATALOG.newest())) {
            assertThat(result.next())
                    .as("the first row comes before the last is read")
                    .isNotNull();
            assertThatThrownBy(result::toList).isInstanceOf(MisfitException.class);
        }
        assertThatThrownBy(() -> CATALOG.query("FROM t.spoilt"))
                .as("on several threads")
                .isInstanceOf(MisfitException.class);
    }

    @Test
    void aLongResultKeepsItsOrderOnManyThreads() {
        long count = 1_000_000;
        String shuffled =
                "SELECT range * 7919 %% %1$d AS n, md5(n::varchar) FROM range(%1$d) ORDER BY n".formatted(count);

        try (QueryResult result = CATALOG.engine().query(shuffled, CATALOG.newest())) {
            long inPlace = LongStream.range(0, count)
                    .filter(n -> requireNonNull(result.next()).get(0) instanceof Long found && found == n)
                    .count();
            assertThat(inPlace).isEqualTo(count);
        }
    }

    @Test
    void aFilterWithoutAnOrderReadsLanesOnSeveralThreads() {
        TestTable table = CATALOG.create("t.parallel", "note string");
        table.put(LOG, 0, 2L * BATCH, id -> Map.of("note", "log"));
        table.put(TestTable.ROWS, 2L * BATCH, 4L * BATCH, id -> Map.of("note", "rows"));

        await().pollInSameThread().atMost(Duration.ofSeconds(40)).until(() -> {
            CompletableFuture<?> query = CompletableFuture.runAsync(
                    () -> assertThat(CATALOG.query("SELECT * FROM t.parallel WHERE id = 7"))
                            .hasSize(1),
                    task -> new Thread(task).start());
            long threads = 0;
            while (!query.isDone() && threads < 2) {
                threads = Thread.getAllStackTraces().values().stream()
                        .filter(stack -> Arrays.stream(stack)
                                .anyMatch(frame -> frame.getClassName().equals(SplitFunction.class.getName())))
                        .count();
            }
            query.join();
            return threads >= 2;
        });
    }

    @Test
    void aQueryCanBeCancelled() {
        try (QueryResult endless =
                CATALOG.engine().query("SELECT sum(hash(range)) FROM range(1e15::bigint)", CATALOG.newest())) {
            CompletableFuture<?> reading = CompletableFuture.runAsync(endless::next, task -> new Thread(task).start());
            await().atMost(Duration.ofMinutes(1)).until(() -> {
                endless.cancel();
                return reading.isDone();
            });
            assertThatThrownBy(reading::join).cause().hasMessage("the query was cancelled");
        }
    }

    @Test
    void aQueryCanBeCancelledWhileItLooksForItsNextRow() {
        String early =
                "SELECT range, repeat('x', 400) FROM range(1e15::bigint) WHERE range < 100000 OR hash(range) = 1";
        QueryResult endless = new SqlEngine(CATALOG.stores(), SqlOptions.forThreads(1)).query(early, CATALOG.newest());
        AtomicLong read = new AtomicLong();
        FutureTask<?> reading = new FutureTask<>(() -> {
            try (endless) {
                while (endless.next() != null) {
                    read.incrementAndGet();
                }
                return read;
            }
        });
        Thread reader = new Thread(reading);
        reader.setDaemon(true);
        reader.start();
        // DuckDB hands over the early rows only as far as they fill its buffer, and then scans on.
        AtomicLong seen = new AtomicLong();
        await().atMost(Duration.ofMinutes(1))
                .pollInterval(Duration.ofMillis(500))
                .until(() -> read.get() > 0 && seen.getAndSet(read.get()) == read.get());

        endless.cancel();

        assertThatThrownBy(() -> reading.get(1, TimeUnit.MINUTES)).hasMessageContaining("the query was cancelled");
    }

    private static long streamedRows() {
        BitSet ids = new BitSet();
        try (QueryResult result =
                new SqlEngine(CATALOG.stores(), new SqlOptions(1, 256)).query("FROM t.large", CATALOG.newest())) {
            for (List<@Nullable Object> row = result.next(); row != null; row = result.next()) {
                long id = (Long) requireNonNull(row.get(0));
                assertThat(row.get(1)).isEqualTo(id + PADDING);
                ids.flip((int) id);
            }
        }
        return ids.cardinality();
    }
}
