package io.fedcat.server.http;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;

/** The connections that were let in, and that no event loop has got to yet. Only the listener's thread may use it. */
final class Newcomers {
    private final AtomicInteger count = new AtomicInteger();

    /** In the order of their arrival, from the first that still waits. */
    private final Queue<Newcomer> line = new ArrayDeque<>();

    private final class Newcomer implements Runnable {
        private final long sinceNanos;
        private volatile boolean reached;

        Newcomer(long sinceNanos) {
            this.sinceNanos = sinceNanos;
        }

        @Override
        public void run() {
            reached = true;
            count.decrementAndGet();
        }
    }

    /** @return what its event loop must run when it gets to it */
    Runnable add(long nowNanos) {
        forgetReached();
        Newcomer newcomer = new Newcomer(nowNanos);
        count.incrementAndGet();
        line.add(newcomer);
        return newcomer;
    }

    int count() {
        return count.get();
    }

    long longestWaitNanos(long nowNanos) {
        forgetReached();
        return line.isEmpty() ? 0 : nowNanos - line.element().sinceNanos;
    }

    private void forgetReached() {
        while (!line.isEmpty() && line.element().reached) {
            line.remove();
        }
    }
}
