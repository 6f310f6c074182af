package io.fedcat.client;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets only so many calls be under way, and starts the others in order as those end. Any thread may use it. */
final class InFlightLimiter {
    private final Queue<Runnable> waiting = new ArrayDeque<>(2);
    private int free;
    private boolean starting;

    InFlightLimiter(int size) {
        this.free = size;
    }

    <T> CompletableFuture<T> admit(Supplier<CompletableFuture<T>> call) {
        CompletableFuture<Void> turn = new CompletableFuture<>();
        CompletableFuture<T> result = turn.thenCompose(unused -> call.get()).whenComplete((unused, failure) -> ended());
        synchronized (this) {
            waiting.add(() -> turn.complete(null));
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
        for (Runnable start = next(); start != null; start = next()) {
            start.run();
        }
    }

    private synchronized @Nullable Runnable next() {
        starting = free > 0 && !waiting.isEmpty();
        if (!starting) {
            return null;
        }
        free--;
        return waiting.remove();
    }
}
