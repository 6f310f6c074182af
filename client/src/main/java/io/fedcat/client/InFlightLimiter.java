package io.fedcat.client;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets only so many calls be under way, and starts the others as those end, the oldest request first. So a request that is tried
 * again keeps its place. Any thread may use it.
 */
final class InFlightLimiter {
    private record Waiting(long bornMs, long arrival, BooleanSupplier hasTimeLeft, CompletableFuture<Void> turn) {}

    private static final Comparator<Waiting> OLDEST_FIRST =
            Comparator.comparingLong(Waiting::bornMs).thenComparingLong(Waiting::arrival);

    private final NavigableSet<Waiting> byAge = new TreeSet<>(OLDEST_FIRST);
    private final Map<Long, Waiting> byArrival = new LinkedHashMap<>(2);
    private long arrivals;
    private int free;
    private boolean starting;

    InFlightLimiter(int size) {
        this.free = size;
    }

    /**
     * @param bornMs when the request's id was made
     * @param hasTimeLeft a call that has none must end as it starts. It goes first, so that older ones cannot keep its caller waiting
     */
    <T> CompletableFuture<T> admit(long bornMs, BooleanSupplier hasTimeLeft, Supplier<CompletableFuture<T>> call) {
        CompletableFuture<Void> turn = new CompletableFuture<>();
        CompletableFuture<T> result = turn.thenCompose(unused -> call.get()).whenComplete((unused, failure) -> ended());
        synchronized (this) {
            Waiting waiting = new Waiting(bornMs, arrivals++, hasTimeLeft, turn);
            byAge.add(waiting);
            byArrival.put(waiting.arrival, waiting);
        }
        startWhatFits();
        return result;
    }

    private void ended() {
        synchronized (this) {
            free++;
        }
        startWhatFits();
    }

    /** One caller at a time does it for all. Calls that end as they start would otherwise overflow the stack. */
    private void startWhatFits() {
        synchronized (this) {
            if (starting) {
                return;
            }
            starting = true;
        }
        for (Waiting call = next(); call != null; call = next()) {
            call.turn.complete(null);
        }
    }

    private synchronized @Nullable Waiting next() {
        starting = free > 0 && !byAge.isEmpty();
        if (!starting) {
            return null;
        }
        free--;
        Waiting first = byArrival.values().iterator().next();
        Waiting next = first.hasTimeLeft.getAsBoolean() ? byAge.first() : first;
        byAge.remove(next);
        byArrival.remove(next.arrival);
        return next;
    }
}
