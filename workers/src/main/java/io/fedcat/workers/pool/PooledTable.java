package io.fedcat.workers.pool;

import io.fedcat.client.HeldClaim;
import io.fedcat.model.Limits;
import io.fedcat.model.report.PoolReport;
import io.fedcat.model.report.SourceHealth;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.collect.Collector;
import io.fedcat.workers.inspect.Inspector;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The jobs that a pool runs for one table. They have their own store connections, which close when the table leaves the pool. */
final class PooledTable {
    private record Started(JobPlan plan, Job job) {}

    private final long id;
    private final HeldClaim claim;
    private final WorkerContext context;
    private final Scheduler scheduler;
    private final Map<String, Started> byRole = new LinkedHashMap<>();
    private CompletableFuture<Void> cancelledJobsEnded = CompletableFuture.completedFuture(null);
    private long schemaId;

    PooledTable(long id, HeldClaim claim, WorkerContext context, Scheduler scheduler) {
        this.id = id;
        this.claim = claim;
        this.context = context;
        this.scheduler = scheduler;
    }

    long id() {
        return id;
    }

    /** The schema that the jobs were planned for. */
    long schemaId() {
        return schemaId;
    }

    /** Starts and stops jobs so that exactly these run. A job whose settings are unchanged goes on undisturbed. */
    void run(long newSchemaId, List<JobPlan> plans) {
        schemaId = newSchemaId;
        Map<String, Started> former = new HashMap<>(byRole);
        byRole.clear();
        for (JobPlan plan : plans) {
            Started old = former.get(plan.role());
            if (old != null && old.plan.settings().equals(plan.settings())) {
                byRole.put(plan.role(), former.remove(plan.role()));
            } else {
                Job job = new Job(plan.role(), plan.kind(), context, plan.create());
                byRole.put(plan.role(), new Started(plan, job));
                scheduler.add(job);
            }
        }
        for (Started old : former.values()) {
            scheduler.cancel(old.job);
            cancelledJobsEnded = CompletableFuture.allOf(cancelledJobsEnded, old.job.ended());
        }
    }

    /** Whether the table was dropped, and its collector has nothing left to free. */
    boolean isCollected() {
        return jobs().anyMatch(job -> job.worker() instanceof Collector collector && collector.hasFinished());
    }

    PoolReport.Entry report() {
        List<SourceHealth> sources = jobs().flatMap(job ->
                        job.worker() instanceof Inspector inspector ? inspector.findings().stream() : Stream.empty())
                .toList();
        List<String> problems = jobs().flatMap(job -> job.problem().stream())
                .limit(PoolReport.MAX_PROBLEMS)
                .map(PooledTable::printable)
                .toList();
        return new PoolReport.Entry(context.table(), sources, problems);
    }

    /** Gives the table up. The result completes once the rounds that are under way have ended. */
    CompletableFuture<Void> stop() {
        run(schemaId, List.of());
        return CompletableFuture.allOf(claim.release(), cancelledJobsEnded.thenRunAsync(context.stores()::close));
    }

    private Stream<Job> jobs() {
        return byRole.values().stream().map(Started::job);
    }

    /** A store's error may be long, and may quote any bytes. */
    private static String printable(String text) {
        return text.substring(0, Math.min(text.length(), Limits.TEXT_LENGTH)).replaceAll("[\\p{Cc}\\p{Cs}]+", " ");
    }
}
