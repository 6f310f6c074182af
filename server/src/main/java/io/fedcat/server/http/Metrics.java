package io.fedcat.server.http;

import static java.util.Objects.requireNonNull;

import io.fedcat.model.request.RequestKind;
import io.fedcat.server.Usage;
import io.fedcat.server.barrier.Barrier;
import io.fedcat.server.state.Machine;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;

/** What {@code /metrics} reports. The gauges show this node's own state, which no majority has confirmed. */
final class Metrics {
    static final String MEDIA_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private static final Map<Integer, String> OUTCOMES = Map.of(200, "saved", 409, "refused", 410, "unknown");

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final Counter cuts = registry.counter("fedcat.cuts");
    private final Counter cutBytes = registry.counter("fedcat.sent.bytes", "to", "readers");
    private final Map<RequestKind, Map<Integer, Counter>> requests = new EnumMap<>(RequestKind.class);

    Metrics(Services services) {
        Machine machine = services.machine();
        gauge("fedcat.version", () -> machine.catalog().version());
        gauge("fedcat.horizon", () -> machine.catalog().clock().horizon());
        gauge("fedcat.tables", () -> machine.catalog().tableCount());
        gauge("fedcat.claims", () -> machine.catalog().claimCount());
        gauge("fedcat.applied.index", machine::appliedIndex);
        gauge("fedcat.leading", () -> machine.leadership() == null ? 0 : 1);
        gauge("fedcat.leader.known", () -> machine.leader() == null ? 0 : 1);
        gauge("fedcat.cleared", () -> services.gate().isCleared() ? 1 : 0);
        Usage usage = services.usage();
        gauge("fedcat.process.resident.bytes", Usage::residentBytes);
        gauge("fedcat.disk.bytes", usage::diskBytes);
        FunctionCounter.builder("fedcat.process.cpu.seconds", usage, unused -> Usage.cpuSeconds())
                .register(registry);
        FunctionCounter.builder("fedcat.sent.bytes", usage, Usage::bytesSentToPeers)
                .tag("to", "peers")
                .register(registry);
        FunctionCounter.builder("fedcat.barrier.rounds", services.barrier(), Barrier::passed)
                .register(registry);
        for (RequestKind kind : RequestKind.values()) {
            Map<Integer, Counter> byStatus = new HashMap<>();
            OUTCOMES.forEach((status, outcome) -> byStatus.put(
                    status,
                    registry.counter(
                            "fedcat.requests", "kind", kind.name().toLowerCase(Locale.ROOT), "outcome", outcome)));
            requests.put(kind, byStatus);
        }
    }

    void cutServed(int bytes) {
        cuts.increment();
        cutBytes.increment(bytes);
    }

    void decided(RequestKind kind, int httpStatus) {
        requireNonNull(requireNonNull(requests.get(kind)).get(httpStatus)).increment();
    }

    String scrape() {
        return registry.scrape();
    }

    private void gauge(String name, Supplier<Number> value) {
        Gauge.builder(name, value).register(registry);
    }
}
