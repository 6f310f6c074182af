package io.fedcat.harness.queries.tidewater;

import io.fedcat.local.net.Port;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.PoolOptions;
import io.vertx.httpproxy.HttpProxy;
import io.vertx.httpproxy.ProxyContext;
import io.vertx.httpproxy.ProxyInterceptor;
import io.vertx.httpproxy.ProxyRequest;
import io.vertx.httpproxy.ProxyResponse;
import java.net.URI;
import java.util.concurrent.atomic.LongAdder;

/** A proxy that gives a local S3 server the delays of a real one, and counts the requests. */
final class SlowS3 implements ProxyInterceptor {
    private static final long READ_MS = 30;
    private static final long WRITE_MS = 70;

    final LongAdder reads = new LongAdder();
    final LongAdder writes = new LongAdder();

    private final Vertx vertx;
    private final int port;

    SlowS3(Vertx vertx, URI server) {
        this.vertx = vertx;
        HttpProxy proxy = HttpProxy.reverseProxy(vertx.createHttpClient(new PoolOptions().setHttp1MaxSize(1000)))
                .origin(server.getPort(), server.getHost())
                .addInterceptor(this);
        this.port = vertx.createHttpServer(new HttpServerOptions().setHandle100ContinueAutomatically(true))
                .requestHandler(proxy)
                .listen(0, Port.HOST)
                .await()
                .actualPort();
    }

    String endpoint() {
        return "http://" + Port.HOST + ":" + port;
    }

    @Override
    public Future<ProxyResponse> handleProxyRequest(ProxyContext context) {
        ProxyRequest request = context.request();
        // The signature covers the host.
        request.setAuthority(request.proxiedRequest().authority());
        request.headers().remove("Expect");
        boolean isRead = request.getMethod().equals(HttpMethod.GET)
                || request.getMethod().equals(HttpMethod.HEAD);
        (isRead ? reads : writes).increment();
        return vertx.timer(isRead ? READ_MS : WRITE_MS).compose(due -> context.sendRequest());
    }
}
