package io.fedcat.workers.pool;

import io.fedcat.stores.StoreAnswers;
import io.fedcat.workers.Sleep;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs the rounds of thousands of jobs on a few threads. Each {@link JobKind} has a queue, which starts its jobs in the order
 * in which they fell due.
 *
 * <p>A call to a store cannot be interrupted safely, and may hang for ever. So a round that has used next to no processor time
 * for a moment keeps its thread but gives up its slot. Slots thus bound the rounds that compute, and with them the memory,
 * while a store that hangs costs only idle threads.
 *
 * <p>Tables share their connections to a server. So only so many rounds of a queue may use one {@link Site}, and the others wait
 * without a thread.
 *
 * <p>A job that {@linkplain Sleep sleeps} waits in its queue for the end of that, unless it is {@linkplain #wake woken}.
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

    /** A pool that stops may have thousands of workers to close, each of which waits for the catalog to release its claim. */
    private static final int CLOSERS = 32;

    private static final Duration LONGEST_SLEEP = Duration.ofDays(30);

    /** A round that has had no answer for this long may be waiting for the one server of its site that is down. */
    private static final long SILENT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long PROMPT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final Comparator<Place> BY_DUE = (a, b) ->
            a.dueNanos == b.dueNanos ? Long.compare(a.number, b.number) : Long.signum(a.dueNanos - b.dueNanos);

    /** Where a job waits, and until when. */
    private static final class Place {
        final Job job;
        final long number;

        /** Null while a thread has the job. */
        @Nullable
        JobQueue queue;

        /** Not null while it is due, and waits for its site. */
        @Nullable
        Site heldAt;

        /** When it needs a thread: for its round, or earlier to close its worker. */
        long dueNanos;

        long roundAtNanos;
        long notBeforeNanos;
        long horizon = Long.MAX_VALUE;
        boolean isAskedFor;

        Place(Job job, long number) {
            this.job = job;
            this.number = number;
        }
    }

    private record SiteKey(String servers, boolean isLate) {}

    /** The rounds of one queue that use the same servers. Silent ones make room for others, up to as many again. */
    private static final class Site {
        final Set<Place> held = new LinkedHashSet<>();
        int rounds;
        int silent;

        int room(int most) {
            return most + Math.min(silent, most) - rounds;
        }
    }

    /** A round under way. */
    private static final class Round {
        final Job job;
        final @Nullable Site site;
        final long threadId = Thread.currentThread().getId();
        final StoreAnswers answers = StoreAnswers.ofThisThread();
        long answered = answers.count();
        final long begunAtNanos = System.nanoTime();
        long sampledAtNanos = begunAtNanos;
        long busyAtNanos = sampledAtNanos;
        long cpuNanos = THREADS.getCurrentThreadCpuTime();
        long computedNanos;
        boolean blocked;
        boolean silent;

        Round(Job job, @Nullable Site site) {
            this.job = job;
            this.site = site;
        }
    }

    private final class JobQueue {
        final JobKind kind;
        final int slots;
        final double cores;
        final NavigableSet<Place> waiting = new TreeSet<>(BY_DUE);
        final Set<Round> running = new HashSet<>();
        final Map<SiteKey, Site> sites = new HashMap<>();
        int slotsTaken;
        double creditNanos;
        double roundsLeft = 1;

        JobQueue(JobKind kind, int allCores) {
            this.kind = kind;
            this.slots = kind.slots(allCores);
            this.cores = kind.cores(allCores);
        }

        void startDue() {
            long now = System.nanoTime();
            while (overdueNanos(now) >= 0 && creditNanos > 0 && roundsLeft >= 1 && hasFreeSlot()) {
                Place place = Objects.requireNonNull(waiting.pollFirst());
                Site site = siteOf(place, now);
                if (site != null && site.room(kind.mostAtOneSite()) <= 0) {
                    place.heldAt = site;
                    site.held.add(place);
                } else {
                    start(place, site, now);
                }
            }
        }

        /**
         * A publisher that is new or has waited long must ask its log for itself, which takes a hundred times as long as publishing what
         * the watch has just found. If those kept the prompt ones waiting too, a backlog would never end.
         */
        @Nullable
        Site siteOf(Place place, long now) {
            String servers = place.job.owner().site();
            boolean isLate =
                    kind == JobKind.PUBLISH && (place.job.worker() == null || now - place.dueNanos > PROMPT_NANOS);
            return servers == null ? null : sites.computeIfAbsent(new SiteKey(servers, isLate), unused -> new Site());
        }

        void start(Place place, @Nullable Site site, long now) {
            boolean onlyCloses = place.job.nap() != null && now - place.roundAtNanos < 0;
            if (!onlyCloses) {
                endSleep(place);
                place.isAskedFor = false;
                place.job.owner().stir();
            }
            place.queue = null;
            slotsTaken++;
            roundsLeft--;
            if (site != null) {
                site.rounds++;
            }
            threads.execute(() -> run(this, place, site, onlyCloses));
        }

        /** Lets as many of a site's jobs try again as it has room for. They are the longest overdue. */
        void admit(Site site) {
            Iterator<Place> held = site.held.iterator();
            for (int room = site.room(kind.mostAtOneSite()); room > 0 && held.hasNext(); room--) {
                Place place = held.next();
                held.remove();
                place.heldAt = null;
                waiting.add(place);
            }
        }

        /** Negative if no job is due. */
        long overdueNanos(long now) {
            return waiting.isEmpty() ? -1 : now - waiting.first().dueNanos;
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
            round.job.charge(used);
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
            boolean silent = now - round.busyAtNanos > SILENT_NANOS;
            if (round.site != null && silent != round.silent) {
                round.site.silent += silent ? 1 : -1;
                round.silent = silent;
            }
        }
    }

    private final Map<JobKind, JobQueue> queues = new EnumMap<>(JobKind.class);
    private final Map<Job, Place> places = new HashMap<>();
    private final NavigableSet<Place> byHorizon = new TreeSet<>(
            Comparator.<Place>comparingLong(place -> place.horizon).thenComparingLong(place -> place.number));
    private final ExecutorService threads = Executors.newCachedThreadPool(task -> daemon(task, "fedcat-worker"));
    private final ThreadPoolExecutor closers = new ThreadPoolExecutor(
            CLOSERS, CLOSERS, 10, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), task -> daemon(task, "fedcat-closer"));
    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(task -> daemon(task, "fedcat-scheduler"));
    private final long overlongNanos;
    private long added;
    private long tickedAtNanos = System.nanoTime();

    Scheduler(int cores) {
        this(cores, OVERLONG_AFTER);
    }

    Scheduler(int cores, Duration overlongAfter) {
        this.overlongNanos = overlongAfter.toNanos();
        for (JobKind kind : JobKind.values()) {
            queues.put(kind, new JobQueue(kind, cores));
        }
        closers.allowCoreThreadTimeOut(true);
        timer.scheduleWithFixedDelay(this::tick, 0, TICK_MS, TimeUnit.MILLISECONDS);
    }

    void add(Job job) {
        add(job, null);
    }

    /** @param sleep null to begin with a round */
    synchronized void add(Job job, @Nullable Sleep sleep) {
        Place place = new Place(job, added++);
        places.put(job, place);
        schedule(place, new Job.Next(job.kind(), Duration.ZERO, sleep));
    }

    /**
     * Ends this sleep of a job, unless it has ended.
     *
     * @param atOnce whether not even to wait for the end of the worker's pause
     */
    @SuppressWarnings("ReferenceEquality") // A later sleep may be equal.
    synchronized void wake(Job job, Job.Nap nap, boolean atOnce) {
        Place place = places.get(job);
        if (place != null && job.nap() == nap) {
            wake(place, atOnce);
        }
    }

    /** Makes sure that a round of a job begins after this call, even if the one that is under way ends with a sleep. */
    synchronized void askForRound(Job job) {
        Place place = places.get(job);
        if (place != null) {
            place.isAskedFor = true;
            if (job.nap() != null) {
                wake(place, false);
            }
        }
    }

    /** Ends the sleeps that wait for the horizon to get this far. */
    synchronized void wakeUpTo(long horizon) {
        while (!byHorizon.isEmpty() && byHorizon.first().horizon <= horizon) {
            wake(byHorizon.first(), false);
        }
    }

    /** Moves a job that waits to the queue that fits it now, after its table has come into reach or gone out of it. */
    synchronized void requeue(Job job) {
        Place place = places.get(job);
        if (place != null && leaveQueue(place)) {
            enqueue(place, job.kind());
        }
    }

    /** For how long the first job of a queue has been waiting for the processors. */
    synchronized Duration overdue(JobKind kind) {
        return Duration.ofNanos(Math.max(0, queue(kind).overdueNanos(System.nanoTime())));
    }

    /** Closes a job's worker, once any round that is under way has ended. */
    synchronized void cancel(Job job) {
        Place place = places.remove(job);
        if (place != null) {
            endSleep(place);
            if (leaveQueue(place)) {
                close(job);
            }
        }
    }

    /** Starts no more rounds. Those that are under way go on, and their threads end by themselves. */
    @Override
    public synchronized void close() {
        List.copyOf(places.keySet()).forEach(this::cancel);
        timer.shutdown();
    }

    private void close(Job job) {
        if (job.worker() == null) {
            job.close();
        } else {
            closers.execute(job::close);
        }
    }

    private synchronized void tick() {
        long now = System.nanoTime();
        boolean moversBehind = queue(JobKind.MOVE).overdueNanos(now) > MOVERS_BEHIND_NANOS;
        double passedNanos = (double) (now - tickedAtNanos);
        for (JobQueue queue : queues.values()) {
            double cores = moversBehind && queue.kind.isUpkeep() ? queue.cores / 4 : queue.cores;
            queue.creditNanos = Math.min(queue.creditNanos + cores * passedNanos, queue.cores * BURST_NANOS);
            double rate = queue.kind.mostRoundsPerSecond();
            queue.roundsLeft = Math.min(rate, queue.roundsLeft + rate * (passedNanos + 1) / 1e9);
            for (Round round : queue.running) {
                if (now - round.sampledAtNanos >= SAMPLE_NANOS) {
                    queue.sample(round, now);
                }
            }
            queue.sites.values().removeIf(site -> site.rounds == 0 && site.held.isEmpty());
            queue.sites.values().forEach(queue::admit);
            queue.startDue();
        }
        tickedAtNanos = now;
    }

    private void run(JobQueue queue, Place place, @Nullable Site site, boolean onlyCloses) {
        Job job = place.job;
        Round round = new Round(job, site);
        synchronized (this) {
            queue.running.add(round);
        }
        Job.Next next = null;
        if (onlyCloses) {
            job.closeWorker();
        } else {
            next = job.round();
        }
        synchronized (this) {
            queue.running.remove(round);
            queue.charge(round);
            queue.slotsTaken -= round.blocked ? 0 : 1;
            if (site != null) {
                site.rounds--;
                site.silent -= round.silent ? 1 : 0;
                queue.admit(site);
            }
            job.blockedFor(Duration.ZERO);
            if (!places.containsKey(job)) {
                close(job);
            } else if (next == null) {
                enqueue(place, job.kind());
            } else {
                schedule(place, next);
                Optional.ofNullable(next.sleep()).ifPresent(job.owner()::fellAsleep);
            }
            queue.startDue();
        }
    }

    private void schedule(Place place, Job.Next next) {
        long now = System.nanoTime();
        place.notBeforeNanos = now + next.pause().toNanos();
        place.roundAtNanos = place.notBeforeNanos;
        Sleep sleep = next.sleep();
        if (sleep != null && !place.isAskedFor) {
            Duration atMost = sleep.atMost().compareTo(LONGEST_SLEEP) < 0 ? sleep.atMost() : LONGEST_SLEEP;
            place.roundAtNanos = now + Math.max(next.pause().toNanos(), atMost.toNanos());
            place.horizon = sleep.horizon();
            if (place.horizon != Long.MAX_VALUE) {
                byHorizon.add(place);
            }
            place.job.setNap(new Job.Nap(sleep, now));
        }
        enqueue(place, next.kind());
    }

    private void wake(Place place, boolean atOnce) {
        endSleep(place);
        long now = System.nanoTime();
        long soonest = atOnce || place.notBeforeNanos - now < 0 ? now : place.notBeforeNanos;
        place.roundAtNanos = soonest - place.roundAtNanos < 0 ? soonest : place.roundAtNanos;
        if (leaveQueue(place)) {
            enqueue(place, place.job.kind()).startDue();
        }
    }

    private void endSleep(Place place) {
        place.job.setNap(null);
        if (place.horizon != Long.MAX_VALUE) {
            byHorizon.remove(place);
            place.horizon = Long.MAX_VALUE;
        }
    }

    private JobQueue enqueue(Place place, JobKind kind) {
        Job job = place.job;
        Job.Nap nap = job.nap();
        place.dueNanos = place.roundAtNanos;
        if (nap != null && job.worker() != null) {
            long closeAtNanos = nap.sinceNanos() + job.kind().keptAsleepFor().toNanos();
            place.dueNanos = closeAtNanos - place.roundAtNanos < 0 ? closeAtNanos : place.roundAtNanos;
        }
        JobQueue queue = queue(job.owner().isOutOfReach() ? JobKind.OUT_OF_REACH : kind);
        place.queue = queue;
        queue.waiting.add(place);
        return queue;
    }

    /** Returns false if a thread has the job. */
    private static boolean leaveQueue(Place place) {
        JobQueue queue = place.queue;
        if (place.heldAt != null) {
            place.heldAt.held.remove(place);
        } else if (queue != null) {
            queue.waiting.remove(place);
        }
        place.heldAt = null;
        place.queue = null;
        return queue != null;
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
