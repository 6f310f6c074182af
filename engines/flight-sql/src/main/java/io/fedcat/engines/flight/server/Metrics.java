package io.fedcat.engines.flight.server;

import io.grpc.Status;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.http.HttpServerOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The server's counts, in Prometheus's text. */
final class Metrics implements AutoCloseable {
    private static final double[] BUCKET_SECONDS = {
        0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10, 60, Double.POSITIVE_INFINITY
    };
    private static final int IDLE_SECONDS = 60;

    private final Runners runners;
    private final QueryLimits limits;
    private final Map<String, Long> calls = new TreeMap<>();
    private final Map<String, Long> repeats = new TreeMap<>();
    private final long[] upToBucket = new long[BUCKET_SECONDS.length];
    private double seconds;
    private long refusals;
    private volatile @Nullable Vertx vertx;

    Metrics(Runners runners, QueryLimits limits) {
        this.runners = runners;
        this.limits = limits;
    }

    synchronized void noteCall(Status.Code status, long nanos) {
        calls.merge("{status=\"" + status + "\"}", 1L, Long::sum);
        seconds += nanos / 1e9;
        Arrays.setAll(upToBucket, bucket -> upToBucket[bucket] + (nanos / 1e9 <= BUCKET_SECONDS[bucket] ? 1 : 0));
    }

    synchronized void noteRefusal() {
        refusals++;
    }

    synchronized void noteRepeat(Attempt.Again how) {
        repeats.merge("{how=\"" + how.name().toLowerCase(Locale.ROOT) + "\"}", 1L, Long::sum);
    }

    void serve(InetSocketAddress address) throws IOException {
        Vertx own = Vertx.vertx(new VertxOptions().setEventLoopPoolSize(1).setUseDaemonThread(true));
        vertx = own;
        try {
            own.createHttpServer(new HttpServerOptions().setIdleTimeout(IDLE_SECONDS))
                    .requestHandler(request -> {
                        boolean found = request.path().equals("/metrics");
                        request.response()
                                .setStatusCode(found ? 200 : 404)
                                .putHeader("Content-Type", "text/plain; version=0.0.4")
                                .end(found ? text(runners.census()) : "expected /metrics\n");
                    })
                    .listen(address.getPort(), address.getHostString())
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
        } catch (CompletionException e) {
            throw new IOException("could not serve the metrics at %s: %s".formatted(address, e.getCause()), e);
        }
    }

    @Override
    public void close() {
        Optional.ofNullable(vertx).ifPresent(Vertx::close);
    }

    private synchronized String text(Runners.Census now) {
        Map<String, Number> times = new LinkedHashMap<>();
        for (int bucket = 0; bucket < upToBucket.length; bucket++) {
            String limit = Double.toString(BUCKET_SECONDS[bucket]).replace("Infinity", "+Inf");
            times.put("_bucket{le=\"" + limit + "\"}", upToBucket[bucket]);
        }
        times.put("_sum", seconds);
        times.put("_count", upToBucket[upToBucket.length - 1]);
        return family("calls_total", "counter", "Calls that have ended, by gRPC's status.", calls)
                + family("call_seconds", "histogram", "From a call's authentication to its end.", times)
                + single(
                        "calls_turned_away_total",
                        "Calls without an accepted credential, or beyond their principal's.",
                        refusals)
                + family("repeats_total", "counter", "Calls that started over.", repeats)
                + single("calls_running", "Calls that are in a runner.", now.calls())
                + single("calls_waiting", "Calls that wait for a runner or for the quick lane.", now.waiting())
                + single("runners", "Runners that have a label.", now.runners())
                + single("runner_starts_total", "Runners that were given a label.", now.started())
                + single("runner_evictions_total", "Runners that were ended for lack of memory.", now.evicted())
                + single("runner_memory_bytes", "What all runners count for.", now.usedMib() << 20)
                + single("runner_memory_limit_bytes", "The server's --memory.", limits.memoryMib() << 20);
    }

    private static String single(String name, String help, long value) {
        return family(name, name.endsWith("_total") ? "counter" : "gauge", help, Map.of("", value));
    }

    /** @param values by what follows the name */
    private static String family(String name, String type, String help, Map<String, ? extends Number> values) {
        return values.entrySet().stream()
                .map(value -> "fedcat_sql_" + name + value.getKey() + " " + value.getValue() + "\n")
                .collect(Collectors.joining(
                        "", "# HELP fedcat_sql_%s %s\n# TYPE fedcat_sql_%1$s %3$s\n".formatted(name, help, type), ""));
    }
}
