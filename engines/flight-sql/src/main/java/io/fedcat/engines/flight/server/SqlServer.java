package io.fedcat.engines.flight.server;

import io.fedcat.client.ClientOptions;
import io.fedcat.engines.duckdb.CopySharing;
import io.fedcat.engines.flight.link.Request;
import io.fedcat.engines.flight.link.Setup;
import io.fedcat.engines.flight.walls.Walls;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.location.AllowedLocations;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Serves SQL over Arrow Flight SQL. It keeps nothing between calls, so any number of servers may serve one catalog behind a load
 * balancer, and killing one fails only the queries that it is running.
 *
 * <p>This process is only a {@link Gateway}. SQL, Arrow's messages and the stores are all handled by {@link Runners}, which can be
 * limited and killed.
 */
public final class SqlServer implements AutoCloseable {
    /** A JWT with many groups is longer than the default allows. */
    private static final int MAX_HEADER_BYTES = 48 * 1024;

    private static final int MAX_CALLS_PER_CONNECTION = 128;
    private static final Duration GRACE = Duration.ofSeconds(20);

    private final StrangerLimiter strangers;
    private final CopiesDirectory copies;
    private final RecordedClasses classes;
    private final Runners runners;
    private final Callers callers;
    private final Metrics metrics;
    private final Gateway gateway;
    private final Server grpc;
    private final String url;

    /** @throws IOException if it cannot listen or start a runner, or would be open to the network without security */
    public SqlServer(
            ClientOptions catalog,
            AllowedLocations locations,
            Listener listener,
            QueryLimits limits,
            Confinement confinement)
            throws IOException, InterruptedException {
        boolean catalogIsSecured = catalog.nodes().stream().allMatch(node -> "https".equals(node.getScheme()));
        requireNotExposed(listener, catalogIsSecured);
        StoreSettings settings = StoreSettings.ofThisProcess().confinedTo(locations);
        Optional<Walls> walls = confinement.walls(catalog, locations, listener);
        copies = new CopiesDirectory(limits.maxQueries());
        classes = new RecordedClasses();
        callers = new Callers(catalog, catalogIsSecured);
        runners = new Runners(
                new RunnerCommand(
                        room -> setupOf(catalog, locations, limits, room),
                        copies,
                        classes,
                        limits,
                        new StoreSecrets(settings, callers),
                        callers,
                        locations,
                        walls),
                catalogIsSecured ? StartLimit.forPrincipals(limits.maxQueries()) : StartLimit.none());
        strangers = new StrangerLimiter();
        metrics = new Metrics(runners, limits);
        gateway = new Gateway(
                callers, strangers, new Admission(limits, catalogIsSecured), runners, metrics, limits.timeout());
        try {
            // An open port means a ready server.
            runners.awaitSpare();
            grpc = listen(listener);
        } catch (IOException e) {
            closeParts();
            throw e;
        }
        String host = listener.host().contains(":") ? "[" + listener.host() + "]" : listener.host();
        url = (listener.tls() == null ? "grpc://" : "grpc+tls://") + host + ":" + grpc.getPort();
    }

    /** What {@code fedcat sql} and ADBC take as the server's address. */
    public String url() {
        return url;
    }

    /** Answers {@code GET /metrics} there, in plain HTTP. They hold only counts, and no name. */
    public void serveMetrics(InetSocketAddress address) throws IOException {
        metrics.serve(address);
    }

    /** Takes no more calls, and gives the queries that are running some time to end. */
    @Override
    public void close() {
        grpc.shutdown();
        try {
            grpc.awaitTermination(GRACE.toSeconds(), TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        closeParts();
    }

    private void closeParts() {
        metrics.close();
        gateway.close();
        runners.close();
        copies.close();
        classes.close();
        callers.close();
        strangers.close();
    }

    private static Setup setupOf(
            ClientOptions catalog, AllowedLocations locations, QueryLimits limits, CopySharing.Room copies) {
        Path authority = catalog.credentials().authority();
        return new Setup(
                catalog.nodes(),
                catalog.timeout().toMillis(),
                authority == null ? null : authority.toString(),
                locations.lines(),
                limits.perQuery(),
                limits.threadShare().options(),
                limits.callsOfARunner(),
                limits.maxSpillMib(),
                copies);
    }

    private Server listen(Listener listener) throws IOException {
        try {
            NettyServerBuilder builder = NettyServerBuilder.forAddress(
                            new InetSocketAddress(listener.host(), listener.port()))
                    .addService(gateway.service())
                    .addTransportFilter(Passes.FOR_EACH_CONNECTION)
                    .addStreamTracerFactory(Reply.RESETTABLE)
                    .maxInboundMessageSize(Request.MAX_BYTES)
                    .maxInboundMetadataSize(MAX_HEADER_BYTES)
                    .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
                    // A client whose machine has died would otherwise keep its query's slot until the time limit.
                    .keepAliveTime(30, TimeUnit.SECONDS);
            strangers.addTo(builder);
            Listener.Tls tls = listener.tls();
            if (tls != null) {
                builder.useTransportSecurity(
                        tls.certificate().toFile(), tls.privateKey().toFile());
            }
            return builder.build().start();
        } catch (IOException | RuntimeException e) {
            throw new IOException(
                    "could not listen at %s:%s: %s"
                            .formatted(listener.host(), listener.port(), e.getCause() == null ? e : e.getCause()),
                    e);
        }
    }

    private static void requireNotExposed(Listener listener, boolean catalogIsSecured) throws IOException {
        if (listener.unsecured() || InetAddress.getByName(listener.host()).isLoopbackAddress()) {
            return;
        }
        String reason;
        if (!catalogIsSecured) {
            reason = "since the catalog has no security, and anyone could read every table";
        } else if (listener.tls() == null) {
            reason = "where credentials would cross the network in the clear. Give --certificate and --private-key";
        } else {
            return;
        }
        throw new IOException("refusing to listen at %s, %s. On a network that you trust, give --unsecured"
                .formatted(listener.host(), reason));
    }
}
