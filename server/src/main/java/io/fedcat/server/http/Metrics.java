package io.fedcat.server.http;

import static java.util.Objects.requireNonNull;

import io.fedcat.catalog.Catalog;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.report.Clock;
import io.fedcat.model.report.PinList;
import io.fedcat.model.request.RequestKind;
import io.fedcat.server.runtime.Usage;
import io.fedcat.server.security.Security;
import io.fedcat.server.state.ReplicatedCatalog;
import io.fedcat.server.storage.DiskHealth;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What {@code /metrics} reports. The gauges show this node's own state, which no majority has confirmed. */
final class Metrics {
    static final String MEDIA_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private static final Map<Integer, String> OUTCOMES = Map.of(200, "saved", 409, "refused", 410, "unknown");

    private static final Duration[] WAIT_BUCKETS = LongStream.of(2, 5, 10, 25, 50, 100, 250, 500, 1000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final Counter cuts = counter("fedcat.cuts", "Cuts served");
    private final Counter cutBytes = counter("fedcat.sent.bytes", "Bytes sent", "to", "readers");
    private final Counter callsTurnedAway = counter("fedcat.turned.away", "Refused for want of room", "what", "calls");
    private final Timer requestWaits = Timer.builder("fedcat.request.wait")
            .description("From taking a request to knowing its outcome")
            .serviceLevelObjectives(WAIT_BUCKETS)
            .register(registry);
    private final Map<RequestKind, Map<Integer, Counter>> requests = new EnumMap<>(RequestKind.class);
    private final ReplicatedCatalog machine;
    private final LagGauges lags;
    private final HealthGauges health;

    Metrics(Services services, @Nullable Security security, ConnectionLimiter connectionLimiter) {
        machine = services.machine();
        lags = new LagGauges(services.watch().lags(), registry);
        health = new HealthGauges(services.watch().health(), registry);
        ofTheCatalog();
        gauge(
                "fedcat.backups.failing",
                "1 while this voter cannot write to its backup_dir",
                () -> services.backupsFail().getAsBoolean() ? 1 : 0);
        ofReplication(services);
        ofTheProcess(services.usage());
        services.node().diskHealth().ifPresent(this::ofTheDisk);
        total("fedcat.turned.away", "Refused for want of room", connectionLimiter::turnedAway, "what", "connections");
        gauge(
                "fedcat.certificate.left.seconds",
                "Until this node's certificate expires",
                () -> security == null
                        ? Double.NaN
                        : Duration.between(
                                        Instant.now(), security.material().get().expiry())
                                .toSeconds());
        for (RequestKind kind : RequestKind.values()) {
            String label = kind.name().toLowerCase(Locale.ROOT);
            Map<Integer, Counter> byStatus = new HashMap<>();
            OUTCOMES.forEach((status, outcome) -> byStatus.put(
                    status,
                    counter("fedcat.requests", "Requests that this node took", "kind", label, "outcome", outcome)));
            requests.put(kind, byStatus);
        }
    }

    void cutServed(int bytes) {
        cuts.increment();
        cutBytes.increment(bytes);
    }

    void callTurnedAway() {
        callsTurnedAway.increment();
    }

    void decided(RequestKind kind, int httpStatus, long takenAtNanos) {
        requireNonNull(requireNonNull(requests.get(kind)).get(httpStatus)).increment();
        requestWaits.record(System.nanoTime() - takenAtNanos, TimeUnit.NANOSECONDS);
    }

    String scrape() {
        lags.update(clock().clockMs());
        health.update();
        return registry.scrape();
    }

    private void ofTheCatalog() {
        gauge("fedcat.version", "The newest version applied", () -> clock().version());
        gauge(
                "fedcat.clock.seconds",
                "The catalog clock, which stands still without a majority",
                () -> clock().clockMs() / 1000.0);
        gauge("fedcat.horizon", "The oldest version that may be pinned", () -> clock().horizon());
        gauge(
                "fedcat.format.level",
                "The catalog's format level",
                () -> clock().level().number());
        gauge("fedcat.format.level.supported", "The newest that this node supports", FormatLevel.NEWEST::number);
        gauge(
                "fedcat.collection.paused",
                "1 while collectors wait for a backup",
                ofVoter(catalog -> catalog.isCollectionPaused() ? 1 : 0));
        gauge(
                "fedcat.backup.version",
                "The version of the backup for which collectors wait, or -1",
                ofVoter(catalog -> catalog.backups().version()));
        gauge("fedcat.tables", "Tables", ofVoter(Catalog::tableCount));
        gauge("fedcat.claims", "Live claims", ofVoter(Catalog::claimCount));
        gauge(
                "fedcat.pins",
                "Live named pins",
                ofVoter(catalog -> catalog.pins().pins().size()));
        gauge(
                "fedcat.pins.holding.horizon",
                "Named pins that keep the horizon from moving",
                ofVoter(Metrics::pinsHoldingTheHorizon));
    }

    /** A figure of the whole catalog. A read replica does not know it, and reports that it is not a number. */
    private Supplier<Number> ofVoter(ToDoubleFunction<Catalog> figure) {
        return () -> machine.view() instanceof Catalog whole ? figure.applyAsDouble(whole) : Double.NaN;
    }

    private void ofReplication(Services services) {
        gauge("fedcat.applied.index", "The last log entry applied", machine::appliedIndex);
        gauge("fedcat.term", "The Raft term", () -> services.node().status().term());
        gauge(
                "fedcat.voters",
                "The voters that this node knows of",
                () -> services.nodeDirectory().voters().size());
        gauge("fedcat.leading", "1 while this node leads", () -> machine.leadership() == null ? 0 : 1);
        gauge("fedcat.leader.known", "1 while it knows of a leader", () -> machine.leader() == null ? 0 : 1);
        gauge(
                "fedcat.cleared",
                "1 once it has caught up after a start",
                () -> services.node().isCleared() ? 1 : 0);
        total("fedcat.barrier.rounds", "Majority rounds that reads have passed", services.barrier()::passed);
        gauge("fedcat.crowded", "1 while it has so many reads that it gathers them", () -> services.barrier().isCrowded() ? 1 : 0);
    }

    private void ofTheProcess(Usage usage) {
        gauge("fedcat.process.resident.bytes", "Resident memory", Usage::residentBytes);
        gauge("fedcat.heap.used.bytes", "Heap in use, garbage included", Usage::heapBytes);
        gauge("fedcat.heap.limit.bytes", "The largest that the heap may be", Runtime.getRuntime()::maxMemory);
        gauge("fedcat.disk.bytes", "The size of the data directory", usage::diskBytes);
        gauge("fedcat.disk.free.bytes", "Room left on the data directory's file system", usage::freeDiskBytes);
        total("fedcat.process.cpu.seconds", "Processor time", Usage::cpuSeconds);
        total("fedcat.gc.seconds", "Time spent collecting garbage", Usage::collectionSeconds);
        total("fedcat.sent.bytes", "Bytes sent", usage::bytesSentToPeers, "to", "peers");
    }

    private void ofTheDisk(DiskHealth disk) {
        gauge(
                "fedcat.disk.sync.seconds",
                "What the last synced write took, or what an unfinished one has taken so far",
                () -> disk.latencyMs() / 1000.0);
        gauge(
                "fedcat.disk.stalled",
                "1 while this voter has withdrawn because of its disk",
                () -> disk.isStalled() ? 1 : 0);
    }

    private static long pinsHoldingTheHorizon(Catalog catalog) {
        PinList list = catalog.pins();
        return list.pins().stream()
                .filter(pin -> pin.version() == list.horizon() && pin.version() < catalog.version())
                .count();
    }

    private Clock clock() {
        return machine.view().clock();
    }

    private Counter counter(String name, String description, String... tags) {
        return Counter.builder(name).description(description).tags(tags).register(registry);
    }

    /** A count that is kept elsewhere. */
    private void total(String name, String description, DoubleSupplier value, String... tags) {
        FunctionCounter.builder(name, this, unused -> value.getAsDouble())
                .description(description)
                .tags(tags)
                .register(registry);
    }

    private void gauge(String name, String description, Supplier<Number> value) {
        Gauge.builder(name, value).description(description).register(registry);
    }
}
