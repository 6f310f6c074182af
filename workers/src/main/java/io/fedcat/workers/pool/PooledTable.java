package io.fedcat.workers.pool;

import io.fedcat.client.HeldClaim;
import io.fedcat.model.report.Clock;
import io.fedcat.model.report.Concern;
import io.fedcat.model.report.PoolReport;
import io.fedcat.model.report.SourceHealth;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.LogWatch;
import io.fedcat.workers.Sleep;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.inspect.Inspector;
import io.fedcat.workers.publish.Joining;
import io.fedcat.workers.publish.Publisher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that a pool runs for one table, and what wakes those that sleep. While all do, it has no worker, thread or request of its own.
 * Only the pool's thread uses it, but for what the scheduler and the logs' watches call.
 */
final class PooledTable implements Job.Owner {
    /** The problem by which a pool tells the others that they should try to run a table. It is short and comes first, since nodes cut long reports. */
    static final String OFFER = "Another pool may take this table";

    /** Each keeps a thread, perhaps for ever. */
    private static final int MAX_LOST_ROUNDS = 4;

    /** A publisher that has just started has not seen yet how heavy its log is. */
    private static final Duration SHARED_FOR_AT_LEAST = Duration.ofSeconds(10);

    /** Long enough for a few reports, of which a node may miss one. */
    private static final Duration AT_REST_AFTER = Duration.ofSeconds(7);

    private record Started(JobPlan plan, Job job) {}

    private final long id;
    private final WorkerContext context;
    private final Scheduler scheduler;
    private final Attention attention;
    private volatile List<Started> started = List.of();
    private volatile @Nullable String site;
    private volatile long stirredAtNanos = System.nanoTime() - AT_REST_AFTER.toNanos();
    private volatile boolean logChanged;
    private volatile boolean outOfReach;
    private volatile boolean stopped;
    private List<WatchedLog> logs = List.of();
    private List<SourceHealth> findings = List.of();
    private CompletableFuture<Void> cancelledJobsEnded = CompletableFuture.completedFuture(null);
    private List<Job> lost = List.of();
    private @Nullable HeldClaim claim;
    private List<Concern> offer = List.of();
    private boolean shared;
    private long heldAtNanos;
    private long schemaId = -1;
    private long changedAt;
    private boolean declined;

    PooledTable(long id, WorkerContext context, Scheduler scheduler, Attention attention) {
        this.id = id;
        this.context = context;
        this.scheduler = scheduler;
        this.attention = attention;
    }

    long id() {
        return id;
    }

    TableName name() {
        return context.table();
    }

    /**
     * Makes the table this pool's own. The catalog has ended any earlier claim.
     *
     * @param byFirstLane whether the claim leaves the other lanes as seats for publishers
     */
    void hold(HeldClaim newClaim, boolean byFirstLane) {
        disown();
        claim = newClaim;
        shared = byFirstLane;
        heldAtNanos = System.nanoTime();
    }

    boolean isHeldBy(HeldClaim some) {
        return some.equals(claim);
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

    /** Of the last cut that it has seen. */
    long changedAt() {
        return changedAt;
    }

    /** Says that the table has no workers because it is too wide. The pool holds it only to report that. */
    void setDeclined(boolean isDeclined) {
        declined = isDeclined;
        if (declined) {
            stir();
        }
    }

    /** Asks other pools to take it although nothing fails, or ends that if there is no reason. */
    void offer(List<Concern> reasons) {
        offer = reasons;
        stir();
    }

    boolean isOffered() {
        return !offer.isEmpty() || isStuck();
    }

    /**
     * Starts and stops jobs so that exactly these run. A job whose settings are unchanged goes on undisturbed, but a new definition ends
     * its sleep.
     */
    void run(Table table, List<JobPlan> plans) {
        boolean redefined = table.schema().id() != schemaId;
        schemaId = table.schema().id();
        changedAt = table.changedAt();
        site = Sites.of(table);
        Map<String, Started> former = new HashMap<>();
        started.forEach(old -> former.put(old.plan.role(), old));
        List<Started> now = new ArrayList<>();
        for (JobPlan plan : plans) {
            Started old = former.get(plan.role());
            if (old != null && old.plan.settings().equals(plan.settings())) {
                now.add(former.remove(plan.role()));
                wakeIf(redefined, old.job);
            } else {
                // The worker that it replaces may have left work that no cut shows.
                now.add(start(plan, old == null ? firstSleep(plan, table) : Optional.empty()));
            }
        }
        started = List.copyOf(now);
        former.values().forEach(old -> cancel(old.job));
        watch(table, plans.isEmpty() ? List.of() : table.sources());
        if (findings.isEmpty() || plans.isEmpty()) {
            boolean isInspectedLater = jobs().anyMatch(job -> job.kind() == JobKind.INSPECT && job.nap() != null);
            findings = isInspectedLater ? Inspector.findingsOf(table) : List.of();
        }
    }

    /** Sees that its logs are joined although their publishers sleep. Call it after {@link #run}. */
    void join(Table table, Clock clock) {
        for (WatchedLog log : logs) {
            Joining.keepJoined(
                    context.stores(),
                    clock,
                    table,
                    table.source(log.name()),
                    () -> started.forEach(each -> wakeIf(each.job.kind() == JobKind.PUBLISH, each.job)));
        }
    }

    /** Wakes the jobs that waited for this. The cut must be of the definition that they were planned for. */
    void see(Table table, long askedAtNanos) {
        changedAt = table.changedAt();
        for (WatchedLog log : logs) {
            log.see(table.source(log.name()), table.changedAt());
        }
        for (Started each : started) {
            Job.Nap nap = each.job.nap();
            // A later sleep has asked for a later cut.
            if (nap != null && nap.sinceNanos() - askedAtNanos <= 0 && isEndedBy(nap.sleep(), table)) {
                scheduler.wake(each.job, nap, false);
            }
        }
        if (logChanged) {
            lookAtLogs();
        }
    }

    /** For a table that is not {@linkplain #isAtRest at rest}, every second or so. */
    void tend() {
        replaceLostJobs();
        lookAtLogs();
        if (logs.stream().anyMatch(WatchedLog::isBehind)) {
            attention.outdate(this);
        }
    }

    /** Whether nothing that {@link #tend} does or {@link #report} says can change, until it is stirred again. */
    boolean isAtRest() {
        return stopped
                || (System.nanoTime() - stirredAtNanos >= AT_REST_AFTER.toNanos()
                        && !shared
                        && !outOfReach
                        && jobs().noneMatch(Job::isInRound));
    }

    boolean isStopped() {
        return stopped;
    }

    /** The processor time of its present jobs. */
    long computedNanos() {
        return jobs().mapToLong(Job::computedNanos).sum();
    }

    /** Whether a worker that the table's rows wait for is stuck. The cache and the counts are not worth a change of pools. */
    boolean isStuck() {
        return declined
                || jobs().anyMatch(
                                job -> job.kind() != JobKind.RENDER && job.kind() != JobKind.INSPECT && job.isStuck());
    }

    PoolReport.Entry report() {
        for (Started each : started) {
            if (each.job.worker() instanceof Inspector inspector
                    && !inspector.findings().isEmpty()) {
                findings = inspector.findings();
            }
        }
        List<SourceHealth> sources = new ArrayList<>(findings);
        logs.forEach(log -> sources.replaceAll(log::correct));
        List<String> problems = Stream.concat(isStuck() ? Stream.of(OFFER) : Stream.empty(), reasons().stream())
                .limit(PoolReport.MAX_PROBLEMS)
                .map(PoolReport::printable)
                .toList();
        List<Concern> concerns = Stream.concat(offer.stream(), jobs().flatMap(job -> job.concerns().stream()))
                .sorted(Comparator.comparing(Concern::status))
                .limit(PoolReport.MAX_PROBLEMS)
                .toList();
        return new PoolReport.Entry(context.table(), sources, problems, concerns);
    }

    /** Gives the table up. The result completes once the rounds that are under way have ended. */
    CompletableFuture<Void> stop() {
        stopped = true;
        started.forEach(old -> cancel(old.job));
        started = List.of();
        logs.forEach(WatchedLog::close);
        logs = List.of();
        return claim == null ? cancelledJobsEnded : CompletableFuture.allOf(claim.release(), cancelledJobsEnded);
    }

    @Override
    public @Nullable String site() {
        return site;
    }

    @Override
    public boolean isOutOfReach() {
        return outOfReach;
    }

    @Override
    public void stir() {
        stirredAtNanos = System.nanoTime();
        attention.stir(this);
    }

    @Override
    public void fellAsleep(Sleep sleep) {
        if (sleep.when() != null) {
            attention.outdate(this);
        }
    }

    private List<String> reasons() {
        if (declined) {
            return List.of("No worker runs, since the pool's heap is too small for so many lanes. Raise its -Xmx");
        }
        List<String> ofJobs = jobs().flatMap(job -> job.problem().stream()).toList();
        return !ofJobs.isEmpty()
                ? ofJobs
                : logs.stream()
                        .filter(WatchedLog::isOutOfReach)
                        .map(log -> "The log '" + log.name() + "' is out of reach")
                        .toList();
    }

    private void watch(Table table, List<Source> sources) {
        List<WatchedLog> former = new ArrayList<>(logs);
        List<WatchedLog> now = new ArrayList<>();
        for (Source source : sources) {
            if (source.kind() == SourceKind.LOG) {
                String name = source.name();
                WatchedLog log = former.stream()
                        .filter(old -> old.isOf(source))
                        .findAny()
                        .orElseGet(() -> new WatchedLog(context.stores(), table, source, news -> hear(name, news)));
                former.remove(log);
                log.see(source, table.changedAt());
                now.add(log);
            }
        }
        former.forEach(WatchedLog::close);
        logs = List.copyOf(now);
    }

    /** On the watch's thread, so that a publish waits for nothing else. */
    private void hear(String log, LogWatch.News news) {
        stir();
        if (news == LogWatch.News.CHANGED) {
            logChanged = true;
            attention.outdate(this);
            return;
        }
        for (Started each : started) {
            Job.Nap nap = each.job.nap();
            if (nap != null && log.equals(nap.sleep().log())) {
                scheduler.wake(each.job, nap, true);
            }
        }
    }

    private void lookAtLogs() {
        boolean troubled = logChanged;
        if (troubled) {
            logChanged = false;
        }
        logs.forEach(log -> log.look(troubled));
        if (outOfReach != logs.stream().anyMatch(WatchedLog::isOutOfReach)) {
            outOfReach = !outOfReach;
            stir();
            jobs().forEach(scheduler::requeue);
        }
        boolean isBehind = logs.stream().anyMatch(WatchedLog::isBehind);
        // The publisher says why a log is out of reach. Others would only wait for it too.
        jobs().forEach(job -> wakeIf(
                switch (job.kind()) {
                    case PUBLISH -> troubled;
                    case MOVE -> troubled && !outOfReach;
                    case INSPECT -> (troubled || isBehind) && !outOfReach;
                    default -> false;
                },
                job));
    }

    /** A condition that fails must not end the pool, so its worker gets to show what is wrong. */
    private static boolean isEndedBy(Sleep sleep, Table table) {
        try {
            return sleep.isEndedBy(table);
        } catch (RuntimeException e) {
            return true;
        }
    }

    private static Optional<Sleep> firstSleep(JobPlan plan, Table table) {
        try {
            return plan.firstSleep().apply(table);
        } catch (RuntimeException e) {
            return Optional.empty();
        }
    }

    private void wakeIf(boolean wanted, Job job) {
        if (wanted) {
            scheduler.askForRound(job);
        }
    }

    /** Starts a new worker in place of each that hangs. One that was only slow still finishes its round. */
    private void replaceLostJobs() {
        if (jobs().noneMatch(Job::seemsLost)) {
            return;
        }
        List<Job> hanging = new ArrayList<>(lost);
        hanging.removeIf(job -> job.ended().isDone());
        List<Started> now = new ArrayList<>(started);
        now.replaceAll(old -> {
            if (!old.job.seemsLost() || hanging.size() >= MAX_LOST_ROUNDS) {
                return old;
            }
            hanging.add(old.job);
            cancel(old.job);
            return start(old.plan, Optional.empty());
        });
        lost = hanging;
        started = List.copyOf(now);
    }

    private Started start(JobPlan plan, Optional<Sleep> sleep) {
        Job job = new Job(plan.role(), plan.kind(), context, plan.create(), this);
        scheduler.add(job, sleep.orElse(null));
        return new Started(plan, job);
    }

    private void cancel(Job job) {
        scheduler.cancel(job);
        cancelledJobsEnded = CompletableFuture.allOf(cancelledJobsEnded, job.ended());
    }

    private Stream<Job> jobs() {
        return started.stream().map(Started::job);
    }
}
