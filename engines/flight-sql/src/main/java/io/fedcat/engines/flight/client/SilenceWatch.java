package io.fedcat.engines.flight.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.arrow.flight.CallStatus;

/**
 * Ends a wait for a server that has stopped answering. It probes with calls, since servers and proxies close a connection that sends
 * gRPC's own pings this often.
 */
final class SilenceWatch {
    private static final Duration PROBE_EVERY = Duration.ofSeconds(5);

    /** A stopping server takes no calls during its grace, so these must take longer. They are counted, since the client may be paused too. */
    private static final int UNANSWERED_PROBES = 6;

    private static final Executor LATER =
            CompletableFuture.delayedExecutor(PROBE_EVERY.toMillis(), MILLISECONDS, Endpoint.PROBES);

    private final Endpoint server;
    private final Runnable cancel;
    private volatile boolean over;
    private volatile boolean gaveUp;
    private int unanswered;

    private SilenceWatch(Endpoint server, Runnable cancel) {
        this.server = server;
        this.cancel = cancel;
    }

    /** @param cancel makes {@code wait} fail */
    static <T> T await(Endpoint server, Supplier<T> wait, Runnable cancel) {
        SilenceWatch watch = new SilenceWatch(server, cancel);
        LATER.execute(watch::probe);
        try {
            return wait.get();
        } catch (RuntimeException e) {
            throw watch.gaveUp
                    ? CallStatus.UNAVAILABLE
                            .withDescription("it has been silent for %d s"
                                    .formatted(PROBE_EVERY.toSeconds() * UNANSWERED_PROBES))
                            .toRuntimeException()
                    : e;
        } finally {
            watch.over = true;
        }
    }

    private void probe() {
        if (!over && !gaveUp) {
            LATER.execute(this::probe);
            note(server.isSilentFor(PROBE_EVERY));
        }
    }

    private synchronized void note(boolean silent) {
        unanswered = silent ? unanswered + 1 : 0;
        if (unanswered == UNANSWERED_PROBES && !over) {
            gaveUp = true;
            cancel.run();
        }
    }
}
