package io.fedcat.stores;

import java.lang.ref.Cleaner;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One client for each server and settings, which all the stores of a process share. So threads and sockets go by servers, and not by
 * tables. A client is closed when its last {@link Lease} has ended. It is safe for any number of threads.
 */
public final class SharedClients<C> {
    private static final Cleaner CLEANER = Cleaner.create();

    private final Consumer<C> close;
    private final Executor later;
    private final Map<Object, Shared> byKey = new HashMap<>();

    public SharedClients(Consumer<C> close) {
        this(close, CompletableFuture.delayedExecutor(1, TimeUnit.HOURS));
    }

    /** @param later ends a lease that was dropped, once the streams that came from its store can be taken to have ended */
    SharedClients(Consumer<C> close, Executor later) {
        this.close = close;
        this.later = later;
    }

    /** One store's use of a client. A store that has long been unused is dropped without being closed, and its lease then ends by itself. */
    public static final class Lease<C> implements AutoCloseable {
        private final C client;
        private final Runnable end;

        private Lease(C client, Runnable end) {
            this.client = client;
            this.end = end;
        }

        public C client() {
            return client;
        }

        /** Doing it again does no harm. */
        @Override
        public void close() {
            end.run();
        }
    }

    private final class Shared {
        int users;
        private @Nullable C client;

        /** Making one may take long, and must not hold up the users of others. */
        synchronized C client(Supplier<C> make) {
            if (client == null) {
                client = make.get();
            }
            return client;
        }

        synchronized void close() {
            if (client != null) {
                close.accept(client);
            }
        }
    }

    /** @param key an immutable value with all that the client depends on, credentials included */
    public Lease<C> lease(Object key, Supplier<C> make) {
        Shared shared;
        synchronized (this) {
            shared = byKey.computeIfAbsent(key, absent -> new Shared());
            shared.users++;
        }
        AtomicBoolean ended = new AtomicBoolean();
        Runnable end = () -> {
            if (ended.compareAndSet(false, true) && wasLastUser(key, shared)) {
                shared.close();
            }
        };
        try {
            Lease<C> lease = new Lease<>(shared.client(make), end);
            CLEANER.register(lease, () -> {
                if (!ended.get()) {
                    later.execute(end);
                }
            });
            return lease;
        } catch (RuntimeException | Error e) {
            end.run();
            throw e;
        }
    }

    private synchronized boolean wasLastUser(Object key, Shared shared) {
        return --shared.users == 0 && byKey.remove(key, shared);
    }
}
