package io.fedcat.engines.flight.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.flight.FlightStatusCode;
import org.apache.arrow.flight.FlightStream;

/**
 * Keeps to one of several servers, whose copies of files are then warm, until that is unreachable or silent. A query that has had no
 * answer yet then goes to the next.
 */
final class Failover {
    private static final Duration PROBE_EVERY = Duration.ofMillis(250);
    private static final Duration SILENCE = Duration.ofMillis(750);

    /** A first call also loads classes and shakes hands. */
    private static final Duration FIRST_SILENCE = Duration.ofSeconds(2);

    private final Executor later =
            CompletableFuture.delayedExecutor(PROBE_EVERY.toMillis(), MILLISECONDS, Endpoint.PROBES);

    private final List<Endpoint> servers;
    private final AtomicInteger preferred = new AtomicInteger();
    private volatile Duration silence = FIRST_SILENCE;

    Failover(List<Endpoint> servers) {
        this.servers = List.copyOf(servers);
    }

    /** A statement is sent only once, so it goes to the first server that answers a probe. */
    Endpoint forAStatement() {
        int place = preferred.get();
        for (int untried = servers.size() - 1; untried > 0 && servers.get(place).isSilentFor(silence); untried--) {
            place = (place + 1) % servers.size();
            preferred.set(place);
        }
        return servers.get(place);
    }

    /** One query. One thread may read it, and any other may cancel it. */
    final class Query {
        private final Function<Endpoint, FlightStream> send;
        private int place = preferred.get();
        private int untried = servers.size() - 1;
        private volatile FlightStream stream;
        private volatile boolean cancelled;

        Query(Function<Endpoint, FlightStream> send) {
            this.send = send;
            this.stream = send.apply(servers.get(place));
        }

        Endpoint server() {
            return servers.get(place);
        }

        /** The stream of the first server that answers. The last that it tries is waited for, like an only one. */
        FlightStream answer() {
            for (; untried > 0 && !isAnswered() && !cancelled; untried--) {
                close();
                int next = (place + 1) % servers.size();
                preferred.compareAndSet(place, next);
                place = next;
                stream = send.apply(server());
                if (cancelled) {
                    cancel();
                }
            }
            untried = 0;
            return stream;
        }

        void cancel() {
            cancelled = true;
            stream.cancel("the query was cancelled", null);
        }

        void close() {
            try {
                stream.close();
            } catch (Exception alreadyReported) {
                // Closing repeats the error that reading threw, or reports that unread rows were cancelled.
            }
        }

        private boolean isAnswered() {
            AtomicBoolean decided = new AtomicBoolean();
            watch(server(), stream, decided);
            try {
                stream.getSchema();
                silence = SILENCE;
                return !decided.getAndSet(true);
            } catch (FlightRuntimeException e) {
                return !decided.getAndSet(true) && e.status().code() != FlightStatusCode.UNAVAILABLE;
            }
        }
    }

    private void watch(Endpoint server, FlightStream stream, AtomicBoolean decided) {
        later.execute(() -> {
            if (decided.get()) {
                return;
            }
            if (!server.isSilentFor(silence)) {
                silence = SILENCE;
                watch(server, stream, decided);
            } else if (!decided.getAndSet(true)) {
                stream.cancel("the server is silent", null);
            }
        });
    }

    void close() {
        servers.forEach(Endpoint::close);
    }
}
