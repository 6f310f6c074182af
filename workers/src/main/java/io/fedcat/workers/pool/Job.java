package io.fedcat.workers.pool;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.Concern;
import io.fedcat.workers.Sleep;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Event;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.turn.UnknownOutcomeException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One worker in a pool, with what went wrong in its last round. Only one thread at a time runs its rounds. */
final class Job {
    private static final Duration FIRST_RETRY = Duration.ofMillis(500);
    private static final Duration LAST_RETRY = Duration.ofSeconds(5);

    /** Longer than a claim's usual lifetime, for which a worker may rightly wait. */
    private static final Duration HUNG_AFTER = Duration.ofSeconds(15);

    /** Long enough for a store to restart, which no other pool could help with. */
    private static final Duration STUCK_AFTER = Duration.ofSeconds(20);

    /** Longer than the stores' clients wait, so that a round which will end with a reason gets to give it. */
    private static final Duration LOST_AFTER = Duration.ofSeconds(90);

    /** In which queue a job's next round waits, and for how long at least. */
    record Next(JobKind kind, Duration pause, @Nullable Sleep sleep) {}

    /** A sleep that has begun. */
    record Nap(Sleep sleep, long sinceNanos) {}

    /** The table that a job works for. The scheduler calls it under its lock, so it must not block. */
    interface Owner {
        Owner NONE = new Owner() {};

        /** The servers that its rounds wait for, or null if its stores are all local. */
        default @Nullable String site() {
            return null;
        }

        default boolean isOutOfReach() {
            return false;
        }

        /** One of its rounds has begun or ended. */
        default void stir() {}

        default void fellAsleep(Sleep sleep) {}
    }

    private final String role;
    private final JobKind kind;
    private final WorkerContext context;
    private final Function<WorkerContext, Worker> create;
    private final Owner owner;
    private final CompletableFuture<Void> ended = new CompletableFuture<>();

    private Duration retryAfter = FIRST_RETRY;
    private @Nullable RuntimeException failure;
    private volatile @Nullable Worker worker;
    private volatile @Nullable Nap nap;
    private volatile @Nullable String problem;
    private volatile List<Concern> concerns = List.of();
    private volatile @Nullable Long failingSinceNanos;
    private volatile boolean hasRun;
    private volatile boolean inRound;
    private volatile Duration blockedFor = Duration.ZERO;
    private volatile long computedNanos;

    /** @param role what the worker does, for people */
    Job(String role, JobKind kind, WorkerContext context, Function<WorkerContext, Worker> create) {
        this(role, kind, context, create, Owner.NONE);
    }

    Job(String role, JobKind kind, WorkerContext context, Function<WorkerContext, Worker> create, Owner owner) {
        this.role = role;
        this.kind = kind;
        this.context = context;
        this.create = create;
        this.owner = owner;
    }

    JobKind kind() {
        return kind;
    }

    Owner owner() {
        return owner;
    }

    /** Null before the first round, and during a long sleep. */
    @Nullable
    Worker worker() {
        return worker;
    }

    /** Null unless it sleeps, and nothing has woken it yet. */
    @Nullable
    Nap nap() {
        return nap;
    }

    void setNap(@Nullable Nap newNap) {
        nap = newNap;
    }

    /** Completes once the job has been closed. */
    CompletableFuture<Void> ended() {
        return ended;
    }

    Next round() {
        long began = System.nanoTime();
        inRound = true;
        failure = null;
        Next next = null;
        boolean more = false;
        try {
            Worker own = worker;
            if (own == null) {
                own = create.apply(observed());
                worker = own;
            }
            more = own.round();
            next = more
                    ? new Next(kind, Duration.ZERO, null)
                    : failure == null ? new Next(kind, own.pause(), own.sleep().orElse(null)) : null;
        } catch (RuntimeException e) {
            observed().reportFailure(e);
        } catch (Error e) {
            // Such as a library that only this table's store needs, and that is missing.
            observed().reportFailure(new IllegalStateException(e));
        }
        Optional<Worker> made = Optional.ofNullable(worker);
        problem = failure != null
                ? describe(failure)
                : made.flatMap(Worker::obstacle).orElse(null);
        concerns = made.map(Worker::concerns).orElse(concerns);
        failingSinceNanos = failure == null || more || isCatalogDown(failure)
                ? null
                : Objects.requireNonNullElse(failingSinceNanos, began);
        hasRun = hasRun || !more;
        owner.stir();
        inRound = false;
        if (next != null) {
            retryAfter = FIRST_RETRY;
            return next;
        }
        next = new Next(isCatalogDown(failure) ? kind : JobKind.RETRY, retryAfter, null);
        retryAfter = Collections.min(List.of(retryAfter.multipliedBy(2), LAST_RETRY));
        return next;
    }

    /** The next round makes another. */
    void closeWorker() {
        Worker closing = worker;
        worker = null;
        try {
            if (closing != null) {
                closing.close();
            }
        } catch (RuntimeException e) {
            context.reportFailure(e);
        }
    }

    void close() {
        try {
            closeWorker();
        } finally {
            ended.complete(null);
        }
    }

    /** The processor time of all its rounds. */
    long computedNanos() {
        return computedNanos;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the scheduler writes it, under its lock.
    void charge(long nanos) {
        computedNanos += nanos;
    }

    /** Notes for how long the present round has used next to no processor time, and had no answer from a store. */
    void blockedFor(Duration time) {
        blockedFor = time;
    }

    /** Whether its rounds have failed or waited for some time, so that another process might do better. */
    boolean isStuck() {
        Long since = failingSinceNanos;
        return blockedFor.compareTo(STUCK_AFTER) > 0
                || (since != null && System.nanoTime() - since > STUCK_AFTER.toNanos());
    }

    boolean isInRound() {
        return inRound;
    }

    /** Whether a round has ended that left nothing to do at once. */
    boolean hasRun() {
        return hasRun;
    }

    /** Whether its round has waited so long that it may never end. */
    boolean seemsLost() {
        return blockedFor.compareTo(LOST_AFTER) > 0;
    }

    /** Why the worker cannot do its work, if it cannot. */
    Optional<String> problem() {
        Duration blocked = blockedFor;
        String last = problem;
        if (last == null && blocked.compareTo(HUNG_AFTER) > 0) {
            return Optional.of("The " + role + " has waited " + blocked.toSeconds() + " s for a store or a claim");
        }
        return Optional.ofNullable(last).map(text -> "The " + role + ": " + text);
    }

    List<Concern> concerns() {
        return concerns;
    }

    private WorkerContext observed() {
        return context.withListener(context.listener().andThen(this::observe));
    }

    private void observe(Event event) {
        if (event.step() == Step.FAILED) {
            failure = event.cause();
        }
    }

    private static String describe(RuntimeException failure) {
        return failure instanceof StoreException || failure instanceof CatalogException
                ? String.valueOf(failure.getMessage())
                : failure.toString();
    }

    /** All tables fail together then, and all should resume together. */
    private static boolean isCatalogDown(@Nullable RuntimeException failure) {
        return failure instanceof UnknownOutcomeException
                || (failure instanceof CatalogException e
                        && (e.code() == ErrorCode.UNAVAILABLE || e.code() == ErrorCode.OVERLOADED));
    }
}
