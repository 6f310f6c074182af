package io.fedcat.server.http;

import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.server.query.QueryPool;
import io.fedcat.server.security.Security;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import java.io.IOException;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** The event loops that serve HTTP. */
public final class HttpApi {
    private final Vertx vertx;
    private final Drain drain;

    private HttpApi(Vertx vertx, Drain drain) {
        this.vertx = vertx;
        this.drain = drain;
    }

    public static HttpApi start(NodeConfig config, @Nullable Security security, Services services) throws IOException {
        int loops = config.eventLoops() > 0
                ? config.eventLoops()
                : Math.min(8, Runtime.getRuntime().availableProcessors());
        Vertx vertx = Vertx.vertx(new VertxOptions()
                .setEventLoopPoolSize(loops)
                .setWorkerPoolSize(Math.max(2, loops / 2))
                .setPreferNativeTransport(true)
                .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
        ConnectionMemory connectionMemory =
                new ConnectionMemory(Runtime.getRuntime().maxMemory(), security != null);
        ConnectionLimiter connectionLimiter = new ConnectionLimiter(loops, config.security(), connectionMemory);
        Metrics metrics = new Metrics(services, security, connectionLimiter);
        Drain drain = new Drain();
        ApiLoop.Shared shared = new ApiLoop.Shared(
                config,
                security,
                services,
                metrics,
                drain,
                new BackupEndpoint(services.queries()),
                new RequestMemoryLimiter(),
                connectionLimiter,
                connectionMemory,
                ReplyMemory.forThisProcess(),
                new QueryPool(Math.max(1, loops / 2)),
                security == null
                        ? new WriteParser(new QueryPool(Math.max(2, loops / 2)), null)
                        : new WriteParser(
                                new QueryPool(Math.max(1, loops / 4)),
                                security.quotas().parsing()),
                new EncodedTables.Shared(),
                loops);
        try {
            vertx.deployVerticle(() -> new ApiLoop(shared), new DeploymentOptions().setInstances(loops))
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
        } catch (CompletionException e) {
            throw new IOException(
                    "Cannot listen for clients at " + config.bindAddress() + ":"
                            + config.member().httpPort() + ": " + e.getMessage(),
                    e);
        }
        return new HttpApi(vertx, drain);
    }

    /** Sends the clients elsewhere, stops listening, and returns once the requests under way have been answered. */
    public void drain() {
        drain.begin();
        vertx.timer(Drain.LENGTH.toMillis()).await();
        vertx.deploymentIDs().forEach(loops -> vertx.undeploy(loops).await());
    }
}
