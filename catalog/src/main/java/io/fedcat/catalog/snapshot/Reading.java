package io.fedcat.catalog.snapshot;

import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Like a {@link Task}, but it reads a stream, and keeps that stream's failure for whoever asks for the result. */
public final class Reading<T> implements Runnable {
    public interface Work<T> {
        T read() throws IOException;
    }

    private final Work<T> work;
    private @Nullable T result;
    private @Nullable IOException failure;

    public Reading(Work<T> work) {
        this.work = work;
    }

    @Override
    public void run() {
        try {
            result = work.read();
        } catch (IOException e) {
            failure = e;
        }
    }

    public T result() throws IOException {
        if (failure != null) {
            throw failure;
        }
        return Objects.requireNonNull(result);
    }
}
