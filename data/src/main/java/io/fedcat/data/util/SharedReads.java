package io.fedcat.data.util;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Lets the threads that want one value from a store share a read. It holds no lock meanwhile, and keeps no value. A read may hang for good,
 * as on a connection that is lost without a reset, so one that takes too long is begun again, and whichever ends first serves those who wait.
 */
public final class SharedReads<K, V> {
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** @param result empty if the read failed */
    private record Read<V>(CompletableFuture<Optional<V>> result, long beganNanos, Duration patience) {
        Read(Duration patience) {
            this(new CompletableFuture<>(), System.nanoTime(), patience);
        }

        Optional<V> await() {
            long leftNanos = patience.toNanos() - (System.nanoTime() - beganNanos);
            return result.copy()
                    .completeOnTimeout(Optional.empty(), leftNanos, TimeUnit.NANOSECONDS)
                    .join();
        }
    }

    private final Map<K, Read<V>> underWay = new ConcurrentHashMap<>();

    public V get(K key, Supplier<V> reading) {
        Duration patience = PATIENCE;
        while (true) {
            Read<V> own = new Read<>(patience);
            Read<V> other = underWay.putIfAbsent(key, own);
            if (other == null) {
                try {
                    return read(key, reading);
                } finally {
                    underWay.remove(key, own);
                    own.result.complete(Optional.empty());
                }
            }
            Optional<V> shared = other.await();
            if (other.result.isDone()) {
                // Its thread may have failed for a reason of its own, such as a cancelled query.
                return shared.orElseGet(() -> read(key, reading));
            }
            underWay.remove(key, other);
            patience = other.patience.multipliedBy(2);
        }
    }

    public boolean isUnderWay(K key) {
        return underWay.containsKey(key);
    }

    private V read(K key, Supplier<V> reading) {
        V value = reading.get();
        Read<V> awaited = underWay.remove(key);
        if (awaited != null) {
            awaited.result.complete(Optional.of(value));
        }
        return value;
    }
}
