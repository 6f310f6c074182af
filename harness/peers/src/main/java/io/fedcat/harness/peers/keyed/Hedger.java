package io.fedcat.harness.peers.keyed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.harness.bench.subject.Session;
import io.fedcat.model.error.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives one client of another system the failover of fedcat's client. The client has several routes to the cluster, one of
 * which is its home. When a route fails or stays silent, the next is asked as well, and the first answer wins. The client
 * stays with the route that answered, and later tries its home again.
 */
public final class Hedger {
    /** These three are the figures of fedcat's client for cuts. */
    private static final long QUICK_READ_MS = 20;

    private static final int TIMES_USUAL = 6;
    private static final long MAX_ADAPTED_MS = 1500;

    /** One election timeout, since a write that was passed to a dead leader has to be sent again. */
    private static final long QUICK_WRITE_MS = 50;

    /** Further copies come ever later, up to this interval, so that a cluster without a quorum is not flooded. */
    private static final long MAX_QUICK_INTERVAL_MS = 100;

    /** Without faults, a second copy would only add to the load of a busy store. */
    private static final long STEADY_MS = 300;

    private static final long RETRY_PAUSE_MS = 10;
    private static final long AWAY_NANOS = Duration.ofSeconds(5).toNanos();

    /** What to do about a route that still owes an answer when its turn comes again. */
    public enum SilentRoute {
        /** The store may have dropped the request without saying so. */
        ASK_AGAIN,
        /** The route answers or fails its requests in order, so a copy could not overtake the first. */
        SKIP
    }

    private final Loop loop;
    private final int routes;
    private final boolean quick;
    private final SilentRoute silentRoute;
    private final int home;
    private final Delay reads = new Delay(QUICK_READ_MS);
    private final Delay writes = new Delay(QUICK_WRITE_MS);
    private int current;
    private long leftHomeAt;

    /** @param quick whether to hedge as early as fedcat's client does */
    public Hedger(Loop loop, int routes, boolean quick, SilentRoute silentRoute) {
        this.loop = loop;
        this.routes = routes;
        this.quick = quick;
        this.silentRoute = silentRoute;
        this.home = ThreadLocalRandom.current().nextInt(routes);
        this.current = home;
    }

    /** The route that is asked when the home is silent. fedcat's client keeps a connection open to such a node. */
    public int standby() {
        return (home + 1) % routes;
    }

    /** Asks until a route answers. It fails only once the cut has failed by the benchmark's own rule. */
    public <T> CompletableFuture<T> read(IntFunction<CompletableFuture<T>> ask) {
        return call(ask, reads, Session.PATIENCE.toNanos());
    }

    /** Asks until a route answers, however long that takes. The write must be idempotent. */
    public <T> CompletableFuture<T> write(IntFunction<CompletableFuture<T>> ask) {
        return call(ask, writes, Long.MAX_VALUE);
    }

    private <T> CompletableFuture<T> call(IntFunction<CompletableFuture<T>> ask, Delay delay, long timeoutNanos) {
        if (current != home && System.nanoTime() - leftHomeAt > AWAY_NANOS) {
            current = home;
        }
        Call<T> call = new Call<>(ask, delay, timeoutNanos);
        call.askNext();
        return call.result;
    }

    /** How long to wait before hedging. It grows with how long calls have been taking, as in fedcat's client. */
    private final class Delay {
        private final long minMs;
        private long usualNanos;

        Delay(long minMs) {
            this.minMs = minMs;
        }

        /** @param copies how many were sent before the one that is now waited for */
        long afterCopies(int copies) {
            long backedOff = Math.min(MAX_QUICK_INTERVAL_MS, minMs << Math.min(copies, 3));
            long adapted = Math.min(MAX_ADAPTED_MS, NANOSECONDS.toMillis(TIMES_USUAL * usualNanos));
            return Math.max(quick ? backedOff : STEADY_MS, adapted);
        }

        /** The sample is capped, so that the wait for a lost node does not delay the next hedge by much. */
        void observe(long nanos) {
            usualNanos += (Math.min(nanos, MILLISECONDS.toNanos(2 * afterCopies(0))) - usualNanos) / 4;
        }
    }

    private final class Call<T> {
        private final CompletableFuture<T> result = new CompletableFuture<>();
        private final IntFunction<CompletableFuture<T>> ask;
        private final Delay delay;
        private final long timeoutNanos;
        private final long startedAt = System.nanoTime();
        private final int first = current;
        private final int[] unanswered = new int[routes];
        private @Nullable ScheduledFuture<?> timer;
        private int turns;
        private boolean anyFailed;

        Call(IntFunction<CompletableFuture<T>> ask, Delay delay, long timeoutNanos) {
            this.ask = ask;
            this.delay = delay;
            this.timeoutNanos = timeoutNanos;
        }

        void askNext() {
            if (System.nanoTime() - startedAt > timeoutNanos) {
                result.completeExceptionally(ErrorCode.UNAVAILABLE.exception("no node answered"));
            }
            if (result.isDone()) {
                return;
            }
            int route = (first + turns) % routes;
            askNextAfter(delay.afterCopies(turns++));
            if (unanswered[route] == 0 || silentRoute == SilentRoute.ASK_AGAIN) {
                unanswered[route]++;
                ask.apply(route).whenComplete((answer, failure) -> answered(route, answer, failure));
            }
        }

        private void answered(int route, T answer, @Nullable Throwable failure) {
            unanswered[route]--;
            if (result.isDone()) {
                return;
            }
            if (failure != null) {
                anyFailed = true;
                askNextAfter(turns < routes ? 0 : RETRY_PAUSE_MS);
                return;
            }
            cancelTimer();
            if (!anyFailed) {
                delay.observe(System.nanoTime() - startedAt);
            }
            leftHomeAt = current == home ? System.nanoTime() : leftHomeAt;
            current = route;
            result.complete(answer);
        }

        private void askNextAfter(long delayMs) {
            cancelTimer();
            timer = loop.after(delayMs, this::askNext);
        }

        private void cancelTimer() {
            if (timer != null) {
                timer.cancel(false);
            }
        }
    }
}
