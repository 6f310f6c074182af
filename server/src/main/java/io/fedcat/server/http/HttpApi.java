package io.fedcat.server.http;

import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.server.security.Security;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import java.io.IOException;
import java.util.concurrent.CompletionException;

/** Starts the event loops that serve HTTP. */
public final class HttpApi {
    private HttpApi() {}

    public static void start(NodeConfig config, Services services) throws IOException {
        int loops = config.eventLoops() > 0
                ? config.eventLoops()
                : Math.min(8, Runtime.getRuntime().availableProcessors());
        Vertx vertx = Vertx.vertx(new VertxOptions()
                .setEventLoopPoolSize(loops)
                .setWorkerPoolSize(Math.max(2, loops / 2))
                .setPreferNativeTransport(true)
                .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
        Security security = Security.of(config);
        Metrics metrics = new Metrics(services, security);
        try {
            vertx.deployVerticle(
                            () -> new ApiLoop(config, security, services, metrics),
                            new DeploymentOptions().setInstances(loops))
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
        } catch (CompletionException e) {
            throw new IOException(
                    "Cannot listen for clients at " + config.bindAddress() + ":"
                            + config.member().httpPort() + ": " + e.getMessage(),
                    e);
        }
    }
}
