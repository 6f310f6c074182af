package io.fedcat.stores.core.cache;

import io.fedcat.data.util.Futures;
import io.fedcat.stores.cached.CacheDirectory;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** Fetches heads before their turn to be read, so that those of several sources and cuts cost one round trip together. It is safe for any thread. */
final class HeadRequests {
    /** Short beside the time for which {@link HeadCollector} allows readers to remember a head. */
    private static final Duration USABLE_FOR = Duration.ofSeconds(1);

    private record Name(CacheDirectory directory, String head) {}

    private record Request(CompletableFuture<byte[]> content, long atNanos) {
        boolean isStale() {
            return System.nanoTime() - atNanos > USABLE_FOR.toNanos();
        }
    }

    private final Executor threads;
    private final Map<Name, Request> begun = new ConcurrentHashMap<>();

    HeadRequests(Executor threads) {
        this.threads = threads;
    }

    /** @param name follows from a cut, so the head has been written if it ever will be */
    void begin(CacheDirectory directory, String name) {
        begun.values().removeIf(request -> request.isStale() && request.content.isDone());
        // A silent store must not gather threads.
        if (begun.values().stream().noneMatch(Request::isStale)) {
            begun.computeIfAbsent(
                    new Name(directory, name),
                    absent -> new Request(
                            CompletableFuture.supplyAsync(() -> directory.readHead(name), threads), System.nanoTime()));
        }
    }

    /** As {@link CacheDirectory#readHead}. */
    byte[] take(CacheDirectory directory, String name) {
        Request request = begun.remove(new Name(directory, name));
        return request == null || request.isStale() ? directory.readHead(name) : Futures.await(request.content);
    }
}
