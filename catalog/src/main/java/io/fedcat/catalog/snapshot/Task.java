package io.fedcat.catalog.snapshot;

import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A piece of a load, which the node may run beside others. Its runner makes the result visible to whoever waited for it. */
public final class Task<T> implements Runnable {
    private final Supplier<T> work;
    private @Nullable T result;

    public Task(Supplier<T> work) {
        this.work = work;
    }

    @Override
    public void run() {
        result = work.get();
    }

    public T result() {
        return Objects.requireNonNull(result);
    }
}
