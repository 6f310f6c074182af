package io.fedcat.workers.pool;

import io.fedcat.model.report.Concern;
import io.fedcat.model.report.TableHealth;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Equal numbers of tables are not equal loads. So a pool that stays behind offers its dearest tables, a tenth of its work at a time. */
final class Overload {
    private static final Duration PUBLISHERS_BEHIND = Duration.ofSeconds(1);
    private static final Duration MOVERS_BEHIND = Duration.ofSeconds(10);
    private static final int OFFERED_PART = 10;

    private final Scheduler scheduler;
    private final Duration patience;
    private final List<PooledTable> offered = new ArrayList<>();

    /** What each had used when the present wait began. It is null while the pool keeps up. */
    private @Nullable Map<PooledTable, Long> computedNanos;

    private long sinceNanos;

    /** @param patience for how long it must be behind before each offer */
    Overload(Scheduler scheduler, Duration patience) {
        this.scheduler = scheduler;
        this.patience = patience;
    }

    boolean isBehind() {
        return computedNanos != null;
    }

    /** @param awake the pool's own tables in which anything happens */
    void look(Collection<PooledTable> awake) {
        boolean stale = scheduler.overdue(JobKind.PUBLISH).compareTo(PUBLISHERS_BEHIND) > 0;
        if (!stale && scheduler.overdue(JobKind.MOVE).compareTo(MOVERS_BEHIND) <= 0) {
            withdraw();
            computedNanos = null;
        } else if (computedNanos == null) {
            beginWait(awake);
        } else if (System.nanoTime() - sinceNanos > patience.toNanos()) {
            withdraw();
            offerDearest(awake, computedNanos, stale ? TableHealth.Status.STALE : TableHealth.Status.LATE);
            beginWait(awake);
        }
    }

    private void beginWait(Collection<PooledTable> awake) {
        Map<PooledTable, Long> now = new HashMap<>();
        awake.forEach(table -> now.put(table, table.computedNanos()));
        computedNanos = now;
        sinceNanos = System.nanoTime();
    }

    /** It keeps one table at least, which would be no better off elsewhere. */
    private void offerDearest(Collection<PooledTable> awake, Map<PooledTable, Long> before, TableHealth.Status status) {
        List<Map.Entry<PooledTable, Long>> costs = awake.stream()
                .filter(before::containsKey)
                .map(table -> Map.entry(table, table.computedNanos() - before.getOrDefault(table, 0L)))
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .toList();
        List<Concern> reasons = List.of(
                Concern.of(status, PooledTable.OFFER),
                Concern.of(status, "Its pool has more work than it can do. Start another pool"));
        long left = costs.stream().mapToLong(Map.Entry::getValue).sum() / OFFERED_PART;
        for (int i = 0; i < costs.size() - 1 && left > 0; i++) {
            costs.get(i).getKey().offer(reasons);
            offered.add(costs.get(i).getKey());
            left -= costs.get(i).getValue();
        }
    }

    private void withdraw() {
        offered.forEach(table -> table.offer(List.of()));
        offered.clear();
    }
}
