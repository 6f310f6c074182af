package io.fedcat.client;

import io.fedcat.model.Headers;
import io.fedcat.model.table.CatalogTag;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.PemTrustOptions;
import java.net.URI;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Asks a node that need not be of this cluster which catalog it runs. It shows no credential. */
final class TagProbe {
    private static final int PATIENCE_MS = 5000;

    private TagProbe() {}

    /** A node tells its tag only to those who know its id. So this is empty unless that node has the id of the given tag. */
    static Optional<CatalogTag> at(URI node, CatalogTag own, @Nullable Path authority) {
        Vertx vertx = Vertx.vertx(new VertxOptions()
                .setEventLoopPoolSize(1)
                .setUseDaemonThread(true)
                .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
        try {
            HttpClientOptions options = new HttpClientOptions().setConnectTimeout(PATIENCE_MS);
            if (authority != null) {
                options.setTrustOptions(new PemTrustOptions().addCertPath(authority.toString()));
            }
            HttpClientAgent http = vertx.createHttpClient(options);
            return http.request(new RequestOptions()
                            .setAbsoluteURI(node.resolve("/healthz").toString())
                            .putHeader(Headers.CATALOG, own.toString()))
                    .compose(HttpClientRequest::send)
                    .timeout(PATIENCE_MS, TimeUnit.MILLISECONDS)
                    .map(reply -> Optional.ofNullable(reply.getHeader(Headers.CATALOG))
                            .map(CatalogTag::parse))
                    .otherwise(Optional.<CatalogTag>empty())
                    .eventually(http::close)
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
        } finally {
            vertx.close();
        }
    }
}
