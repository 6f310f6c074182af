package io.fedcat.stores.kafka;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Clients that one thread at a time may use, while none does. Those that a burst has left over are closed some seconds later. It is safe for any thread. */
final class Spares<T> {
    private static final Executor SOON = CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS);
    private static final int KEPT = 2;

    private final int most;
    private final Consumer<T> close;
    private final Deque<T> newestFirst = new ArrayDeque<>();

    /** How many have not been needed since the trim was planned, or -1 if none is planned. */
    private int unneeded = -1;

    private boolean closed;

    Spares(int most, Consumer<T> close) {
        this.most = most;
        this.close = close;
    }

    synchronized @Nullable T take() {
        T spare = newestFirst.poll();
        unneeded = Math.min(unneeded, newestFirst.size());
        return spare;
    }

    void giveBack(T spare) {
        synchronized (this) {
            if (!closed && newestFirst.size() < most) {
                newestFirst.push(spare);
                planTrim();
                return;
            }
        }
        close.accept(spare);
    }

    /** Closes those that it has. */
    void clear() {
        closeAllBut(0);
    }

    /** Also closes those that are given back later. */
    void close() {
        synchronized (this) {
            closed = true;
        }
        clear();
    }

    private synchronized void planTrim() {
        if (unneeded < 0 && newestFirst.size() > KEPT) {
            unneeded = newestFirst.size();
            SOON.execute(this::trim);
        }
    }

    private void trim() {
        int needed;
        synchronized (this) {
            needed = newestFirst.size() - unneeded;
            unneeded = -1;
        }
        closeAllBut(Math.max(KEPT, needed));
        planTrim();
    }

    private void closeAllBut(int kept) {
        List<T> closing = new ArrayList<>();
        synchronized (this) {
            while (newestFirst.size() > kept) {
                closing.add(newestFirst.removeLast());
            }
            unneeded = Math.min(unneeded, newestFirst.size());
        }
        closing.forEach(close);
    }
}
