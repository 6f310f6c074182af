package io.fedcat.data.error;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A registry does not know a record's schema, but one of its servers may be about to learn of it. Within a minute that is settled. Until then it is the cause of a misfit that must not be set aside. */
public final class SchemaAwaitedException extends StoreException {
    private static final Duration PAUSE = Duration.ofSeconds(1);

    private final Duration waited;

    public SchemaAwaitedException(String message, Duration waited) {
        super(message);
        this.waited = waited;
    }

    /** Since this process first met the schema's name. */
    public Duration waited() {
        return waited;
    }

    /** Repeats work for as long as it fails for this reason. It is for a command that has no later round. */
    public static <T> T outwait(Supplier<T> work) {
        while (true) {
            try {
                return work.get();
            } catch (StoreException e) {
                if (!isBehind(e) || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
                LockSupport.parkNanos(PAUSE.toNanos());
            }
        }
    }

    public static boolean isBehind(@Nullable Throwable failure) {
        return failure != null && (failure instanceof SchemaAwaitedException || isBehind(failure.getCause()));
    }
}
