package io.fedcat.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.model.error.ErrorCode;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;

/** Fails the answers that take too long. All get the same time, so one timer serves them. Only its loop may call it. */
final class Deadlines {
    private record Awaited(Promise<?> answer, long dueNanos) {}

    private static final long LOOK_AGAIN_MS = 50;

    private final Vertx vertx;
    private final long timeoutMs;
    private final LongSupplier extraMs;
    private final Queue<Awaited> oldestFirst = new ArrayDeque<>();
    private boolean watching;

    /** @param extraMs how much longer an overdue answer may take. It may shrink while the answer is awaited */
    Deadlines(Vertx vertx, long timeoutMs, LongSupplier extraMs) {
        this.extraMs = extraMs;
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
            long graceMs = extraMs.getAsLong();
            if (NANOSECONDS.toMillis(-leftNanos) < graceMs) {
                vertx.setTimer(LOOK_AGAIN_MS, unused -> failOverdue());
                return;
            }
            oldestFirst
                    .remove()
                    .answer
                    .tryFail(ErrorCode.UNAVAILABLE.exception("no majority answered within %d ms", timeoutMs + graceMs));
        }
        watching = false;
    }

    private void dropAnswered() {
        while (!oldestFirst.isEmpty() && oldestFirst.element().answer.future().isComplete()) {
            oldestFirst.remove();
        }
    }
}
