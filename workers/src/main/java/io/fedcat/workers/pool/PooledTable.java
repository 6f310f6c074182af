package io.fedcat.workers.pool;

import io.fedcat.client.HeldClaim;
import io.fedcat.model.report.Concern;
import io.fedcat.model.report.PoolReport;
import io.fedcat.model.report.SourceHealth;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.inspect.Inspector;
import io.fedcat.workers.publish.Publisher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The jobs that a pool runs for one table. They have their own store connections, which close when the table leaves the pool. */
final class PooledTable {
    /** The problem by which a pool tells the others that they should try to run a table. It is short and comes first, since nodes cut long reports. */
    static final String OFFER = "Another pool may take this table";

    /** Each keeps a thread, perhaps for ever. */
    private static final int MAX_LOST_ROUNDS = 4;

    /** A publisher that has just started has not seen yet how heavy its log is. */
    private static final Duration SHARED_FOR_AT_LEAST = Duration.ofSeconds(10);

    private record Started(JobPlan plan, Job job) {}

    private final long id;
    private final WorkerContext context;
    private final Scheduler scheduler;
    private final Map<String, Started> byRole = new LinkedHashMap<>();
    private CompletableFuture<Void> cancelledJobsEnded = CompletableFuture.completedFuture(null);
    private final List<Job> lost = new ArrayList<>();
    private @Nullable HeldClaim claim;
    private boolean shared;
    private long heldAtNanos;
    private long schemaId;
    private long charge;
    private boolean declined;

    PooledTable(long id, WorkerContext context, Scheduler scheduler) {
        this.id = id;
        this.context = context;
        this.scheduler = scheduler;
    }

    long id() {
        return id;
    }

    /**
     * Makes the table this pool's own. The catalog has ended any earlier claim.
     *
     * @param byFirstLane whether the claim leaves the other lanes as seats for publishers
     */
    void hold(HeldClaim newClaim, boolean byFirstLane) {
        if (claim != null) {
            claim.stopRenewing();
        }
        claim = newClaim;
        shared = byFirstLane;
        heldAtNanos = System.nanoTime();
    }

    /** Its claim has ended. */
    void disown() {
        if (claim != null) {
            claim.stopRenewing();
        }
        claim = null;
    }

    /** Whether the pool should claim the table again, so that others begin or cease to help. */
    boolean needsAnotherClaim() {
        boolean wantsHelp =
                jobs().anyMatch(job -> job.worker() instanceof Publisher publisher && publisher.wantsHelp());
        return shared ? !wantsHelp && System.nanoTime() - heldAtNanos > SHARED_FOR_AT_LEAST.toNanos() : wantsHelp;
    }

    boolean isShared() {
        return shared;
    }

    /** The schema that the jobs were planned for. */
    long schemaId() {
        return schemaId;
    }

    /** See {@link LaneBudget}. */
    long charge() {
        return charge;
    }

    /** Whether the table has no workers because it is too wide. The pool holds it only to say so. */
    boolean isDeclined() {
        return declined;
    }

    void setCharge(long newCharge, boolean admitted) {
        charge = newCharge;
        declined = !admitted;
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
                byRole.put(plan.role(), start(plan));
            }
        }
        former.values().forEach(old -> cancel(old.job));
    }

    /** Starts a new worker in place of each that hangs. One that was only slow still finishes its round. */
    void replaceLostJobs() {
        lost.removeIf(job -> job.ended().isDone());
        byRole.replaceAll((role, old) -> {
            if (!old.job.seemsLost() || lost.size() >= MAX_LOST_ROUNDS) {
                return old;
            }
            lost.add(old.job);
            cancel(old.job);
            return start(old.plan);
        });
    }

    /** Whether a worker that the table's rows wait for is stuck. The cache and the counts are not worth a change of pools. */
    boolean isStuck() {
        return declined
                || jobs().anyMatch(
                                job -> job.kind() != JobKind.RENDER && job.kind() != JobKind.INSPECT && job.isStuck());
    }

    PoolReport.Entry report() {
        List<SourceHealth> sources = jobs().flatMap(job ->
                        job.worker() instanceof Inspector inspector ? inspector.findings().stream() : Stream.empty())
                .toList();
        Stream<String> offer = isStuck() ? Stream.of(OFFER) : Stream.empty();
        Stream<String> reasons = declined
                ? Stream.of("No worker runs, since the pool's heap is too small for so many lanes. Raise its -Xmx")
                : jobs().flatMap(job -> job.problem().stream());
        List<String> problems = Stream.concat(offer, reasons)
                .limit(PoolReport.MAX_PROBLEMS)
                .map(PoolReport::printable)
                .toList();
        List<Concern> concerns = jobs().flatMap(job -> job.concerns().stream())
                .sorted(Comparator.comparing(Concern::status))
                .limit(PoolReport.MAX_PROBLEMS)
                .toList();
        return new PoolReport.Entry(context.table(), sources, problems, concerns);
    }

    /** Gives the table up. The result completes once the rounds that are under way have ended. */
    CompletableFuture<Void> stop() {
        run(schemaId, List.of());
        CompletableFuture<Void> closed = cancelledJobsEnded.thenRunAsync(context.stores()::close);
        return claim == null ? closed : CompletableFuture.allOf(claim.release(), closed);
    }

    private Started start(JobPlan plan) {
        Job job = new Job(plan.role(), plan.kind(), context, plan.create());
        scheduler.add(job);
        return new Started(plan, job);
    }

    private void cancel(Job job) {
        scheduler.cancel(job);
        cancelledJobsEnded = CompletableFuture.allOf(cancelledJobsEnded, job.ended());
    }

    private Stream<Job> jobs() {
        return byRole.values().stream().map(Started::job);
    }
}
