package io.fedcat.engines.rest;

import io.fedcat.client.ClientOptions;
import io.fedcat.model.Limits;
import io.fedcat.stores.Stores;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.PemKeyCertOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/**
 * The Iceberg REST front: a read-only Iceberg catalog whose {@code loadTable} returns a fresh cut as an ordinary snapshot. It keeps
 * nothing that must survive it, so any number of fronts may serve one catalog, and any of them may be killed.
 */
public final class IcebergRestServer implements AutoCloseable {
    private static final int IDLE_TIMEOUT_SECONDS = 300;

    private final Vertx vertx;
    private final Callers callers;
    private final Snapshots snapshots;
    private final String url;

    /** @throws IOException if it cannot listen, or would be open to the network without security */
    public IcebergRestServer(ClientOptions catalog, Stores stores, Listener listener) throws IOException {
        boolean catalogIsSecured = catalog.nodes().stream().allMatch(node -> "https".equals(node.getScheme()));
        requireNotExposed(listener, catalogIsSecured);
        vertx = Vertx.vertx(new VertxOptions()
                .setEventLoopPoolSize(1)
                .setUseDaemonThread(true)
                // A frozen process is an everyday event here, not a sign of a blocked loop.
                .setMaxEventLoopExecuteTime(TimeUnit.HOURS.toNanos(1))
                .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
        callers = new Callers(catalog, catalogIsSecured);
        long heapBytes = Runtime.getRuntime().maxMemory();
        snapshots = new Snapshots(stores, heapBytes);
        Routes routes = new Routes(
                callers, snapshots, new RequestMemory(heapBytes), !catalogIsSecured && !listener.unsecured());
        try {
            HttpServer server = vertx.createHttpServer(httpOptions(listener))
                    .requestHandler(routes)
                    .listen(listener.port(), listener.host())
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
            String host = listener.host().contains(":") ? "[" + listener.host() + "]" : listener.host();
            url = (listener.tls() == null ? "http://" : "https://") + host + ":" + server.actualPort();
        } catch (CompletionException e) {
            close();
            throw new IOException(
                    "could not listen at %s:%s: %s".formatted(listener.host(), listener.port(), e.getCause()),
                    e.getCause());
        }
    }

    /** What an engine takes as its catalog's {@code uri}. */
    public String url() {
        return url;
    }

    /** Completes once any table has been busy. */
    public CompletableFuture<Void> firstBusy() {
        return snapshots.firstBusy();
    }

    @Override
    public void close() {
        vertx.close();
        snapshots.close();
        callers.close();
    }

    private static void requireNotExposed(Listener listener, boolean catalogIsSecured) throws IOException {
        if (listener.unsecured()
                || (catalogIsSecured && listener.tls() != null)
                || InetAddress.getByName(listener.host()).isLoopbackAddress()) {
            return;
        }
        throw new IOException("refusing to listen at %s, %s. On a network that you trust, give --unsecured"
                .formatted(
                        listener.host(),
                        catalogIsSecured
                                ? "where credentials would cross the network in the clear. Give --certificate and --private-key"
                                : "since the catalog has no security, and anyone could load every table"));
    }

    private static HttpServerOptions httpOptions(Listener listener) {
        HttpServerOptions options = new HttpServerOptions()
                .setHttp2ClearTextEnabled(false)
                .setIdleTimeout(IDLE_TIMEOUT_SECONDS)
                // A JWT with many groups is longer than the default allows.
                .setMaxHeaderSize(Limits.HEADER_BYTES);
        Listener.Tls tls = listener.tls();
        return tls == null
                ? options
                : options.setSsl(true)
                        .setKeyCertOptions(new PemKeyCertOptions()
                                .setCertPath(tls.certificate().toString())
                                .setKeyPath(tls.privateKey().toString()));
    }
}
