package io.fedcat.client;

import io.fedcat.client.transport.Caller;
import io.fedcat.client.transport.Dialler;
import io.fedcat.client.transport.Loop;
import io.fedcat.client.transport.NodeSelector;
import io.fedcat.client.transport.OwnCatalog;
import io.fedcat.client.transport.TrafficCounters;
import io.vertx.core.ThreadingModel;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.internal.VertxInternal;
import io.vertx.core.net.OpenSSLEngineOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Event loops that any number of clients can run on. Clients that share them share no connection and no state. */
public final class ClientThreads implements AutoCloseable {
    private final VertxInternal vertx;
    private final HttpClientAgent http;
    private final TrafficCounters traffic = new TrafficCounters();
    private final Map<Loop, FedcatClient> openClients = new HashMap<>();
    private boolean closed;
    private @Nullable HttpClientAgent https;

    public ClientThreads(int eventLoops) {
        vertx = (VertxInternal) Vertx.vertx(new VertxOptions()
                .setEventLoopPoolSize(eventLoops)
                .setPreferNativeTransport(true)
                .setUseDaemonThread(true)
                // A frozen process is an everyday event here, not a sign of a blocked loop.
                .setMaxEventLoopExecuteTime(TimeUnit.HOURS.toNanos(1))
                .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
        http = vertx.createHttpClient(httpOptions());
    }

    /** A new client on the next event loop in turn. Closing it leaves these threads running. */
    public FedcatClient connect(ClientOptions options) {
        return options.isInProcess() ? FedcatClient.inProcess(options) : connect(options, () -> {});
    }

    FedcatClient connect(ClientOptions options, Runnable onClose) {
        Credentials credentials = options.credentials();
        Dialler dialler = new Dialler(
                http,
                this::https,
                credentials.credential(),
                credentials.authority(),
                traffic,
                new OwnCatalog(options.nodes()));
        Loop loop = new Loop(vertx.createContext(ThreadingModel.EVENT_LOOP));
        Caller caller = new Caller(
                loop,
                dialler.catalog(),
                new NodeSelector(loop, dialler, options.nodes(), options.discover(), options.zone()),
                options.timeout());
        FedcatClient client = new FedcatClient(loop, caller, options, () -> {
            forget(loop);
            onClose.run();
        });
        if (!remember(loop, client)) {
            client.close();
        }
        return client;
    }

    /** What all the clients on these threads have sent so far, and how often they were told {@code overloaded}. */
    public TrafficCounters.Totals traffic() {
        return traffic.totals();
    }

    /** Closes the clients first. Stopped threads run no timers, so the calls under way would never end. */
    @Override
    public void close() {
        takeOpenClients().forEach(FedcatClient::close);
        vertx.close();
    }

    private synchronized boolean remember(Loop loop, FedcatClient client) {
        if (!closed) {
            openClients.put(loop, client);
        }
        return !closed;
    }

    private synchronized void forget(Loop loop) {
        openClients.remove(loop);
    }

    private synchronized List<FedcatClient> takeOpenClients() {
        closed = true;
        List<FedcatClient> open = List.copyOf(openClients.values());
        openClients.clear();
        return open;
    }

    private synchronized HttpClientAgent https() {
        if (https == null) {
            HttpClientOptions options = httpOptions();
            https = vertx.createHttpClient(
                    OpenSSLEngineOptions.isAvailable()
                            ? options.setSslEngineOptions(new OpenSSLEngineOptions())
                            : options);
        }
        return https;
    }

    private static HttpClientOptions httpOptions() {
        return new HttpClientOptions().setConnectTimeout(2000).setTcpNoDelay(true);
    }
}
