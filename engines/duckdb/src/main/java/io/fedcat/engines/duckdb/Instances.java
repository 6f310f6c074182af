package io.fedcat.engines.duckdb;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/**
 * The DuckDBs that no query is using. Starting one and shutting it down take longer than a selective query, so they are used again,
 * and otherwise that is done on a background thread.
 */
final class Instances {
    /** If more than this many tasks wait, callers do their own. */
    private static final int MAX_WAITING = 4;

    private static final int MAX_IDLE = 32;

    /** Each takes some megabytes, so more than these stay only while a burst lasts. */
    private static final int USUAL_IDLE = 8;

    private static final Duration BURST = Duration.ofSeconds(20);

    /** Of all idle ones together. Beyond that, one that is given back gives its threads up. */
    private static final int MAX_IDLE_THREADS =
            Math.max(32, 3 * Runtime.getRuntime().availableProcessors());

    private static final ThreadPoolExecutor BACKGROUND = background();
    private static final AtomicBoolean HAS_USED_ONE_UP = new AtomicBoolean();

    /** The most recently used comes first. Guarded by its own lock. */
    private static final Deque<Instance> IDLE = new ArrayDeque<>();

    private Instances() {}

    /** For short work that opens no file. Waking further threads would double its time. */
    static Instance any(SqlOptions options) {
        SqlOptions noFiles = new SqlOptions(1, options.memoryMib(), 0);
        return takeIdle(noFiles, any -> any.threads() == 1).orElseGet(() -> new Instance(noFiles));
    }

    static Instance unconfined(SqlOptions options) {
        return takeIdle(options, idle -> idle.reach() == null).orElseGet(() -> new Instance(options));
    }

    /** One that is confined to these tables already, or else one that is not confined yet. */
    static Instance forTables(SqlOptions options, Sandbox sandbox, Set<Long> tables) {
        return takeIdle(options, idle -> {
                    Reach reach = idle.reach();
                    return reach != null && reach.isFor(sandbox, tables);
                })
                .orElseGet(() -> unconfined(options));
    }

    static void giveBack(Instance instance) {
        if (instance.threads() > 1 && idleThreads() + instance.threads() > MAX_IDLE_THREADS) {
            instance.useThreads(1);
        }
        List<Instance> surplus = new ArrayList<>();
        synchronized (IDLE) {
            instance.noteUsed();
            IDLE.addFirst(instance);
            // Those that only a burst needed would keep the footers of all their tables' files.
            while (IDLE.size() > MAX_IDLE
                    || (IDLE.size() > 1 && IDLE.getLast().isOld())
                    || (IDLE.size() > USUAL_IDLE && IDLE.getLast().isUnusedFor(BURST))) {
                surplus.add(IDLE.removeLast());
            }
        }
        surplus.forEach(Instances::shutDown);
    }

    static void shutDown(Instance instance) {
        if (!tryInBackground(instance::close)) {
            instance.close();
        }
    }

    /** Call it after a query that has confined or spoilt its DuckDB. A process that runs only one query gets no spare. */
    static void keepASpare(SqlOptions options) {
        if (HAS_USED_ONE_UP.getAndSet(true)) {
            tryInBackground(() -> giveBack(unconfined(options)));
        }
    }

    private static Optional<Instance> takeIdle(SqlOptions options, Predicate<Instance> suits) {
        synchronized (IDLE) {
            Optional<Instance> found = IDLE.stream()
                    .filter(idle -> hasRoomOf(idle.options(), options) && suits.test(idle) && idle.canSpill())
                    .findFirst();
            found.ifPresent(IDLE::remove);
            return found;
        }
    }

    private static int idleThreads() {
        synchronized (IDLE) {
            return IDLE.stream().mapToInt(idle -> idle.threads() - 1).sum();
        }
    }

    /** Each query sets its own threads. */
    private static boolean hasRoomOf(SqlOptions some, SqlOptions wanted) {
        return some.memoryMib() == wanted.memoryMib() && some.mostListedFiles() == wanted.mostListedFiles();
    }

    private static boolean tryInBackground(Runnable task) {
        try {
            BACKGROUND.execute(task);
            return true;
        } catch (RejectedExecutionException busyOrExiting) {
            return false;
        }
    }

    private static ThreadPoolExecutor background() {
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                1, 1, 0, TimeUnit.SECONDS, new ArrayBlockingQueue<>(MAX_WAITING), Threads.named("duckdb-instances"));
        // A database removes its temporary directory as it shuts down, and must not be starting while its library is
        // unloaded.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            executor.shutdown();
            try {
                executor.awaitTermination(10, TimeUnit.SECONDS);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
            SpillDirectory.delete();
        }));
        return executor;
    }
}
