package io.fedcat.workers.pool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.model.delta.TableDelta;
import io.fedcat.model.report.Concern;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OverloadTest {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private volatile boolean computes = true;

    @Test
    void aPoolThatStaysBehindOffersItsDearestTableUntilItKeepsUp() {
        try (Scheduler scheduler = new Scheduler(1)) {
            Overload overload = new Overload(scheduler, Duration.ofSeconds(5));
            List<PooledTable> tables = IntStream.range(0, 200)
                    .mapToObj(i -> table(scheduler, "t" + i, Duration.ofMillis(i == 0 ? 300 : 10)))
                    .toList();

            await().atMost(PATIENCE).until(() -> {
                overload.look(tables);
                return tables.get(0).isOffered();
            });
            assertThat(tables).filteredOn(PooledTable::isOffered).hasSizeLessThan(25);
            assertThat(tables.get(0).report().concerns()).map(Concern::text).contains(PooledTable.OFFER);

            computes = false;
            await().atMost(PATIENCE).until(() -> {
                overload.look(tables);
                return !overload.isBehind();
            });
            assertThat(tables).noneMatch(PooledTable::isOffered);
        }
    }

    @SuppressWarnings("NullAway") // These workers use neither the catalog nor a store.
    private PooledTable table(Scheduler scheduler, String name, Duration perRound) {
        Table table = TableDelta.blank(new TableName("shop", name));
        PooledTable pooled =
                new PooledTable(1, WorkerContext.of(null, null, table.name(), "pool"), scheduler, new Attention());
        pooled.run(table, List.of(new JobPlan("publisher", JobKind.PUBLISH, List.of(), own -> worker(own, perRound))));
        return pooled;
    }

    private Worker worker(WorkerContext context, Duration perRound) {
        return new Worker(context, Duration.ofMillis(500)) {
            @Override
            public boolean round() {
                long until = THREADS.getCurrentThreadCpuTime() + perRound.toNanos();
                while (computes && THREADS.getCurrentThreadCpuTime() < until) {
                    Thread.onSpinWait();
                }
                return false;
            }
        };
    }
}
