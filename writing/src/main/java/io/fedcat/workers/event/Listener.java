package io.fedcat.workers.event;

/**
 * Hears a worker's steps, on the worker's own thread. The worker goes no further until it returns, so a listener that
 * blocks holds the worker at that step. Its claims are still renewed.
 */
@FunctionalInterface
public interface Listener {
    void on(Event event);

    static Listener logging() {
        return new LoggingListener();
    }

    default Listener andThen(Listener next) {
        return event -> {
            on(event);
            next.on(event);
        };
    }
}
