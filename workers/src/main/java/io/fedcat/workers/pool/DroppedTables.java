package io.fedcat.workers.pool;

import io.fedcat.model.report.TableList.Dropped;
import io.fedcat.model.table.TableName;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.collect.Collector;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Gives each dropped table that the catalog lists a round of a collector, until it is listed no more. Every pool does so, since a
 * collector needs no claim, and the pool that ran the table may be gone. Only the pool's own thread uses this.
 */
final class DroppedTables {
    /** Each has its own connections to the stores. */
    private static final int MAX_AT_ONCE = 32;

    /** A table that is still listed after a sound round has data that is kept, or that is not on this machine. */
    private static final Duration AFTER_A_SOUND_ROUND = Duration.ofMinutes(5);

    private record Visit(Job job, WorkerContext context) {}

    private final Scheduler scheduler;
    private final Function<TableName, WorkerContext> contexts;
    private final Map<Dropped, Visit> visits = new HashMap<>();
    private final Map<Dropped, Long> dueAtNanos = new HashMap<>();

    DroppedTables(Scheduler scheduler, Function<TableName, WorkerContext> contexts) {
        this.scheduler = scheduler;
        this.contexts = contexts;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for a visit's stores to close.
    void collect(Set<Dropped> listed) {
        long now = System.nanoTime();
        Map.copyOf(visits).forEach((table, visit) -> {
            Job job = visit.job();
            if (job.hasRun() || job.seemsLost()) {
                Duration pause = job.problem().isPresent() ? Collector.DEFAULT_EVERY : AFTER_A_SOUND_ROUND;
                dueAtNanos.put(table, now + pause.toNanos());
                visits.remove(table);
                end(visit);
            }
        });
        dueAtNanos.keySet().retainAll(listed);
        listed.forEach(table -> dueAtNanos.putIfAbsent(table, now));
        dueAtNanos.entrySet().stream()
                .filter(due -> due.getValue() - now <= 0 && !visits.containsKey(due.getKey()))
                .sorted(Comparator.comparingLong(due -> due.getValue() - now))
                .limit(MAX_AT_ONCE - visits.size())
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::begin);
    }

    /** The result completes once the rounds that are under way have ended. */
    CompletableFuture<Void> stop() {
        return CompletableFuture.allOf(visits.values().stream().map(this::end).toArray(CompletableFuture<?>[]::new));
    }

    private void begin(Dropped table) {
        WorkerContext context = contexts.apply(table.name());
        JobPlan plan = JobPlan.ofDroppedTable();
        Job job = new Job(plan.role(), plan.kind(), context, plan.create());
        visits.put(table, new Visit(job, context));
        scheduler.add(job);
    }

    private CompletableFuture<Void> end(Visit visit) {
        scheduler.cancel(visit.job());
        return visit.job().ended().thenRunAsync(visit.context().stores()::close);
    }
}
