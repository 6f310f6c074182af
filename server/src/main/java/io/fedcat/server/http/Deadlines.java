package io.fedcat.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.model.error.ErrorCode;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.util.ArrayDeque;
import java.util.Queue;

/** Fails the answers that take too long. All get the same time, so one timer serves them. Only its loop may call it. */
final class Deadlines {
    private record Awaited(Promise<?> answer, long dueNanos) {}

    private final Vertx vertx;
    private final long timeoutMs;
    private final Queue<Awaited> oldestFirst = new ArrayDeque<>();
    private boolean watching;

    Deadlines(Vertx vertx, long timeoutMs) {
        this.vertx = vertx;
        this.timeoutMs = timeoutMs;
    }

    void add(Promise<?> answer) {
        dropAnswered();
        oldestFirst.add(new Awaited(answer, System.nanoTime() + MILLISECONDS.toNanos(timeoutMs)));
        if (!watching) {
            watching = true;
            vertx.setTimer(timeoutMs, unused -> failOverdue());
        }
    }

    private void failOverdue() {
        for (dropAnswered(); !oldestFirst.isEmpty(); dropAnswered()) {
            long leftNanos = oldestFirst.element().dueNanos - System.nanoTime();
            if (leftNanos > 0) {
                vertx.setTimer(NANOSECONDS.toMillis(leftNanos) + 1, unused -> failOverdue());
                return;
            }
            oldestFirst
                    .remove()
                    .answer
                    .tryFail(ErrorCode.UNAVAILABLE.exception("no majority answered within %d ms", timeoutMs));
        }
        watching = false;
    }

    private void dropAnswered() {
        while (!oldestFirst.isEmpty() && oldestFirst.element().answer.future().isComplete()) {
            oldestFirst.remove();
        }
    }
}
