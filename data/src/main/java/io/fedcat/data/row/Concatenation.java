package io.fedcat.data.row;

import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads each part in turn. Only one is open at a time. */
final class Concatenation<P, T> implements Reader<T> {
    private final Iterator<P> rest;
    private final Function<P, ? extends Reader<T>> open;
    private @Nullable Reader<T> current;

    /** Kept until it has been opened, so that one that cannot be is not skipped by asking again. */
    private @Nullable P waiting;

    Concatenation(List<P> parts, Function<P, ? extends Reader<T>> open) {
        this.rest = parts.iterator();
        this.open = open;
    }

    @Override
    public @Nullable T next() {
        T next = current == null ? null : current.next();
        while (next == null && (waiting != null || rest.hasNext())) {
            close();
            waiting = waiting == null ? rest.next() : waiting;
            current = open.apply(waiting);
            waiting = null;
            next = current.next();
        }
        return next;
    }

    @Override
    public void close() {
        try (Reader<T> finished = current) {
            current = null;
        }
    }
}
