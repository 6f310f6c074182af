package io.fedcat.client;

import io.fedcat.client.transport.Transport;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets only so many calls be under way, and starts the others as those end, the oldest request first. So a request that is tried
 * again keeps its place. A call whose time runs out needs no room, since it ends as it starts. Any thread may use it.
 */
final class InFlightLimiter {
    private record Waiting(long bornMs, long arrival, long startedAtNanos, CompletableFuture<Void> turn) {}

    private static final Comparator<Waiting> OLDEST_FIRST =
            Comparator.comparingLong(Waiting::bornMs).thenComparingLong(Waiting::arrival);
    private static final Comparator<Waiting> LEAST_TIME_FIRST =
            Comparator.comparingLong(Waiting::startedAtNanos).thenComparingLong(Waiting::arrival);

    private final Transport timeouts;
    private final NavigableSet<Waiting> byAge = new TreeSet<>(OLDEST_FIRST);
    private final NavigableSet<Waiting> byTimeLeft = new TreeSet<>(LEAST_TIME_FIRST);
    private long arrivals;
    private int free;
    private boolean starting;

    /** The starts of the calls at whose timeouts it will look again. */
    private final NavigableSet<Long> alarms = new TreeSet<>();

    InFlightLimiter(int size, Transport timeouts) {
        this.free = size;
        this.timeouts = timeouts;
    }

    /**
     * @param bornMs when the request's id was made
     * @param startedAtNanos when its timeout began
     */
    <T> CompletableFuture<T> admit(long bornMs, long startedAtNanos, Supplier<CompletableFuture<T>> call) {
        CompletableFuture<Void> turn = new CompletableFuture<>();
        CompletableFuture<T> result = turn.thenCompose(unused -> call.get()).whenComplete((unused, failure) -> ended());
        synchronized (this) {
            Waiting waiting = new Waiting(bornMs, arrivals++, startedAtNanos, turn);
            byAge.add(waiting);
            byTimeLeft.add(waiting);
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
        Long alarm = newAlarm();
        if (alarm != null) {
            timeouts.onceOutOfTime(alarm, () -> ring(alarm));
        }
    }

    private synchronized @Nullable Waiting next() {
        boolean overdue = !byTimeLeft.isEmpty() && !timeouts.hasTimeLeft(byTimeLeft.first().startedAtNanos);
        starting = overdue || (free > 0 && !byAge.isEmpty());
        if (!starting) {
            return null;
        }
        free--;
        Waiting next = overdue ? byTimeLeft.first() : byAge.first();
        byAge.remove(next);
        byTimeLeft.remove(next);
        return next;
    }

    /** None if nothing waits, or an earlier alarm is set. */
    private synchronized @Nullable Long newAlarm() {
        if (byTimeLeft.isEmpty() || alarms.floor(byTimeLeft.first().startedAtNanos) != null) {
            return null;
        }
        alarms.add(byTimeLeft.first().startedAtNanos);
        return alarms.first();
    }

    private void ring(long alarm) {
        synchronized (this) {
            alarms.remove(alarm);
        }
        startWhatFits();
    }
}
