package io.fedcat.harness.queries.live;

import java.time.Duration;
import java.util.Collection;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;

/**
 * Offers requests at a fixed rate, whether or not earlier ones have been answered. Each is timed from when it was due.
 *
 * @param request is given the request's number, and must not block
 * @param failures receives the exception of each request that fails
 */
record OpenLoop(LongFunction<CompletableFuture<?>> request, Queue<Object> failures) {
    /** Returns the time of each request, whether it succeeded or failed. */
    Collection<Duration> run(int rate, int seconds) throws InterruptedException {
        Queue<Duration> times = new ConcurrentLinkedQueue<>();
        Semaphore ended = new Semaphore(0);
        int count = rate * seconds;
        long start = System.nanoTime();
        for (long number = 0; number < count; number++) {
            long due = start + number * TimeUnit.SECONDS.toNanos(1) / rate;
            while (System.nanoTime() - due < 0) {
                LockSupport.parkNanos(due - System.nanoTime());
            }
            var unused = request.apply(number).orTimeout(5, TimeUnit.MINUTES).whenComplete((answer, failure) -> {
                times.add(Duration.ofNanos(System.nanoTime() - due));
                if (failure != null) {
                    failures.add(failure);
                }
                ended.release();
            });
        }
        ended.acquire(count);
        return times;
    }
}
