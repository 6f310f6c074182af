package io.fedcat.workers.pool;

import io.fedcat.stores.StoreAnswers;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Runs the rounds of thousands of jobs on a few threads. Each {@link JobKind} has a queue, which starts its jobs in the order
 * in which they fell due.
 *
 * <p>A call to a store cannot be interrupted safely, and may hang for ever. So a round that has used next to no processor time
 * for a moment keeps its thread but gives up its slot. Slots thus bound the rounds that compute, and with them the memory,
 * while a store that hangs costs only idle threads.
 *
 * <p>A table's data can also make a round compute for ever. So a queue pays only for the first seconds of a round, after which
 * that round is <em>overlong</em>, and it opens one spare slot while overlong rounds hold all the others. They keep their slots,
 * since a large fold or hand-off is overlong too, and its memory must still be bounded. So a further slot opens only once every
 * round that holds one is overlong and a minute old, and while half of the heap is free.
 */
final class Scheduler implements AutoCloseable {
    private static final long TICK_MS = 10;
    private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A round counts as blocked while it computes for less than this part of the time. */
    private static final double BLOCKED_BELOW = 0.02;

    /** A queue may save up its share for this long. That lets a few tables use whole cores for short rounds. */
    private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** While a mover has waited this long for a slot, upkeep gets only a quarter of its share. It never stops altogether. */
    private static final long MOVERS_BEHIND_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The processor time after which a round is overlong, and so the most that one round costs its queue. */
    private static final Duration OVERLONG_AFTER = Duration.ofSeconds(5);

    /** A round is old after this many times {@link #OVERLONG_AFTER} on the clock. */
    private static final int OLD_AFTER_TIMES = 12;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private record Waiting(Job job, long dueNanos) {}

    /** A round under way. */
    private static final class Round {
        final Job job;
        final long threadId = Thread.currentThread().getId();
        final StoreAnswers answers = StoreAnswers.ofThisThread();
        long answered = answers.count();
        final long begunAtNanos = System.nanoTime();
        long sampledAtNanos = begunAtNanos;
        long busyAtNanos = sampledAtNanos;
        long cpuNanos = THREADS.getCurrentThreadCpuTime();
        long computedNanos;
        boolean blocked;

        Round(Job job) {
            this.job = job;
        }
    }

    private final class JobQueue {
        final int slots;
        final double cores;
        final boolean upkeep;
        final Queue<Waiting> waiting = new PriorityQueue<>((a, b) -> Long.signum(a.dueNanos - b.dueNanos));
        final Set<Round> running = new HashSet<>();
        int slotsTaken;
        double creditNanos;

        JobQueue(JobKind kind, int allCores) {
            this.slots = kind.slots(allCores);
            this.cores = kind.cores(allCores);
            this.upkeep = kind.isUpkeep();
        }

        void startDue() {
            long now = System.nanoTime();
            while (hasFreeSlot() && creditNanos > 0 && !waiting.isEmpty() && waiting.peek().dueNanos - now <= 0) {
                Job job = waiting.remove().job;
                slotsTaken++;
                threads.execute(() -> run(this, job));
            }
        }

        boolean hasFreeSlot() {
            return slotsTaken < slots
                    || (slotsTaken == slots
                            ? slotsOfOverlongRounds(0) == slots
                            : slotsOfOverlongRounds(OLD_AFTER_TIMES * overlongNanos) == slotsTaken
                                    && isHalfOfTheHeapFree());
        }

        long slotsOfOverlongRounds(long leastAgeNanos) {
            long now = System.nanoTime();
            return running.stream()
                    .filter(round -> !round.blocked && round.computedNanos >= overlongNanos)
                    .filter(round -> now - round.begunAtNanos >= leastAgeNanos)
                    .count();
        }

        /** Returns a round's processor time since the last sample, and charges the queue for it until the round is overlong. */
        long charge(Round round) {
            long used = Math.max(0, THREADS.getThreadCpuTime(round.threadId) - round.cpuNanos);
            round.cpuNanos += used;
            creditNanos -= (double) Math.min(used, Math.max(0, overlongNanos - round.computedNanos));
            round.computedNanos += used;
            return used;
        }

        void sample(Round round, long now) {
            boolean blocked = (double) charge(round) < BLOCKED_BELOW * (double) (now - round.sampledAtNanos);
            if (blocked != round.blocked) {
                slotsTaken += blocked ? -1 : 1;
            }
            round.blocked = blocked;
            round.sampledAtNanos = now;
            long answered = round.answers.count();
            round.busyAtNanos = blocked && answered == round.answered ? round.busyAtNanos : now;
            round.answered = answered;
            round.job.blockedFor(Duration.ofNanos(now - round.busyAtNanos));
        }
    }

    private final Map<JobKind, JobQueue> queues = new EnumMap<>(JobKind.class);
    private final Set<Job> live = new HashSet<>();
    private final ExecutorService threads = Executors.newCachedThreadPool(task -> daemon(task, "fedcat-worker"));
    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(task -> daemon(task, "fedcat-scheduler"));
    private final long overlongNanos;
    private long tickedAtNanos = System.nanoTime();

    Scheduler(int cores) {
        this(cores, OVERLONG_AFTER);
    }

    Scheduler(int cores, Duration overlongAfter) {
        this.overlongNanos = overlongAfter.toNanos();
        for (JobKind kind : JobKind.values()) {
            queues.put(kind, new JobQueue(kind, cores));
        }
        timer.scheduleWithFixedDelay(this::tick, 0, TICK_MS, TimeUnit.MILLISECONDS);
    }

    synchronized void add(Job job) {
        live.add(job);
        enqueue(job, new Job.Next(job.kind(), Duration.ZERO));
    }

    /** Closes a job's worker, once any round that is under way has ended. */
    synchronized void cancel(Job job) {
        if (live.remove(job)
                && queues.values().stream().anyMatch(queue -> queue.waiting.removeIf(each -> each.job == job))) {
            threads.execute(job::close);
        }
    }

    /** Starts no more rounds. Those that are under way go on, and their threads end by themselves. */
    @Override
    public synchronized void close() {
        List.copyOf(live).forEach(this::cancel);
        timer.shutdown();
    }

    private synchronized void tick() {
        long now = System.nanoTime();
        Waiting nextMover = queue(JobKind.MOVE).waiting.peek();
        boolean moversBehind = nextMover != null && now - nextMover.dueNanos > MOVERS_BEHIND_NANOS;
        for (JobQueue queue : queues.values()) {
            double cores = moversBehind && queue.upkeep ? queue.cores / 4 : queue.cores;
            queue.creditNanos =
                    Math.min(queue.creditNanos + cores * (double) (now - tickedAtNanos), queue.cores * BURST_NANOS);
            queue.running.stream()
                    .filter(round -> now - round.sampledAtNanos >= SAMPLE_NANOS)
                    .forEach(round -> queue.sample(round, now));
            queue.startDue();
        }
        tickedAtNanos = now;
    }

    private void run(JobQueue queue, Job job) {
        Round round = new Round(job);
        synchronized (this) {
            queue.running.add(round);
        }
        Job.Next next = job.round();
        synchronized (this) {
            queue.running.remove(round);
            queue.charge(round);
            queue.slotsTaken -= round.blocked ? 0 : 1;
            job.blockedFor(Duration.ZERO);
            if (live.contains(job)) {
                enqueue(job, next);
            } else {
                threads.execute(job::close);
            }
            queue.startDue();
        }
    }

    private void enqueue(Job job, Job.Next next) {
        queue(next.kind())
                .waiting
                .add(new Waiting(job, System.nanoTime() + next.pause().toNanos()));
    }

    private JobQueue queue(JobKind kind) {
        return Objects.requireNonNull(queues.get(kind));
    }

    private static boolean isHalfOfTheHeapFree() {
        Runtime heap = Runtime.getRuntime();
        return heap.totalMemory() - heap.freeMemory() < heap.maxMemory() / 2;
    }

    static Thread daemon(Runnable task, String name) {
        Thread thread = new Thread(task, name);
        thread.setDaemon(true);
        return thread;
    }
}
