package io.fedcat.stores.kafka;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.apache.kafka.common.KafkaFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks what many threads want to know in one request. An admin client has one request in flight to each broker, so threads that asked alone would
 * queue. A request is sent only after all its questions were put, so no answer is older than its question, and each key has its own answer or failure.
 */
final class Gathered<K, V> {
    /** Until a request has any answer it may still be queued, and more behind it would only make each wait longer. */
    private static final Duration FOR_A_FIRST_ANSWER = Duration.ofMillis(250);

    /** Answers that take longer after that may be of a broker that is down, which must not hold up the next request. */
    private static final Duration PATIENCE = Duration.ofMillis(20);

    private static final int MOST_KEYS = 2000;

    private final class Request {
        final Set<K> keys = new HashSet<>();
        final CompletableFuture<Map<K, KafkaFuture<V>>> sent = new CompletableFuture<>();
    }

    private record Sent(long atNanos, Future<?> anyAnswer, Future<?> allAnswers) {}

    private final Function<Set<K>, Map<K, KafkaFuture<V>>> send;
    private @Nullable Request open;
    private volatile @Nullable Sent last;

    /** @param send must not block */
    Gathered(Function<Set<K>, Map<K, KafkaFuture<V>>> send) {
        this.send = send;
    }

    /** The answers in the order of the keys. It fails if one of them does. */
    CompletableFuture<List<V>> ask(List<K> keys) {
        Request request;
        boolean isFirst;
        synchronized (this) {
            isFirst = open == null || open.keys.size() >= MOST_KEYS;
            request = isFirst ? new Request() : requireNonNull(open);
            request.keys.addAll(keys);
            open = request;
        }
        if (isFirst) {
            awaitLast();
            send(request);
        }
        return request.sent.thenCompose(answers ->
                allOf(keys.stream().map(key -> requireNonNull(answers.get(key))).toList()));
    }

    private void awaitLast() {
        Sent sent = last;
        try {
            if (sent != null) {
                long leftNanos = sent.atNanos + FOR_A_FIRST_ANSWER.toNanos() - System.nanoTime();
                sent.anyAnswer.get(leftNanos, TimeUnit.NANOSECONDS);
                sent.allAnswers.get(PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
            }
        } catch (ExecutionException | TimeoutException ofOtherQuestions) {
            // These go all the same.
        } catch (InterruptedException e) {
            // Other threads wait for this one to send.
            Thread.currentThread().interrupt();
        }
    }

    @SuppressWarnings("ReferenceEquality") // A request is equal only to itself.
    private void send(Request request) {
        synchronized (this) {
            open = open == request ? null : open;
        }
        try {
            Map<K, KafkaFuture<V>> answers = send.apply(request.keys);
            CompletableFuture<Boolean> anyAnswer = new CompletableFuture<>();
            for (KafkaFuture<V> answer : answers.values()) {
                var unused = answer.whenComplete((value, failure) -> anyAnswer.complete(true));
            }
            last = new Sent(
                    System.nanoTime(),
                    anyAnswer,
                    KafkaFuture.allOf(answers.values().toArray(KafkaFuture<?>[]::new)));
            request.sent.complete(answers);
        } catch (RuntimeException | Error e) {
            request.sent.completeExceptionally(e);
        }
    }

    private static <V> CompletableFuture<List<V>> allOf(Collection<KafkaFuture<V>> answers) {
        CompletableFuture<List<V>> all = CompletableFuture.completedFuture(new ArrayList<>());
        for (KafkaFuture<V> answer : answers) {
            all = all.thenCombine(answer.toCompletionStage(), (found, one) -> {
                found.add(one);
                return found;
            });
        }
        return all;
    }
}
