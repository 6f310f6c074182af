package io.fedcat.harness.queries.rig;

import io.fedcat.local.net.Port;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.PoolOptions;
import io.vertx.httpproxy.HttpProxy;
import io.vertx.httpproxy.ProxyContext;
import io.vertx.httpproxy.ProxyInterceptor;
import io.vertx.httpproxy.ProxyRequest;
import io.vertx.httpproxy.ProxyResponse;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** A proxy that gives a local S3 server the delays of a real one, and counts the requests. */
public final class SlowS3 implements ProxyInterceptor {
    private static final long READ_MS = 30;
    private static final long WRITE_MS = 70;

    /** It makes a lognormal delay's p99 five times its median. */
    private static final double SIGMA = Math.log(5) / 2.326;

    private static final int MAX_CONNECTIONS = 1000;

    /** S3 closes idle connections too. Thousands of clients would otherwise take all of this process's descriptors. */
    private static final int IDLE_SECONDS = 20;

    public enum Delays {
        NONE,
        FIXED,
        /** Their medians are the fixed ones. */
        LOGNORMAL;

        public static Delays of(boolean delays, boolean tail) {
            return !delays ? NONE : tail ? LOGNORMAL : FIXED;
        }

        /** For the end of a sentence about S3. */
        public String describe() {
            return switch (this) {
                case NONE -> "";
                case FIXED -> ", with delays";
                case LOGNORMAL -> ", with delays that have a tail";
            };
        }

        long drawMs(long medianMs, RandomGenerator random) {
            return this == LOGNORMAL
                    ? Math.max(1, Math.round(medianMs * Math.exp(SIGMA * random.nextGaussian())))
                    : medianMs;
        }
    }

    /** Of the bodies of replies and of requests. */
    public record Bytes(long read, long written) {}

    private final AtomicLong bytesRead = new AtomicLong();
    private final AtomicLong bytesWritten = new AtomicLong();

    /** By the first part of their keys. */
    private final Map<String, S3Requests> counts = new ConcurrentHashMap<>();

    private final Vertx vertx;
    private final HttpProxy proxy;
    private final int port;
    private volatile Delays delays = Delays.NONE;
    private volatile Predicate<HttpServerRequest> standIn = request -> false;

    /** It has no delays until it is given some, so that a run's data is quickly made. */
    public SlowS3(Vertx vertx, URI server) {
        this.vertx = vertx;
        this.proxy = HttpProxy.reverseProxy(vertx.createHttpClient(new PoolOptions().setHttp1MaxSize(MAX_CONNECTIONS)))
                .origin(server.getPort(), server.getHost())
                .addInterceptor(this);
        this.port = vertx.createHttpServer(new HttpServerOptions()
                        .setHandle100ContinueAutomatically(true)
                        .setIdleTimeout(IDLE_SECONDS))
                .requestHandler(this::receive)
                .listen(0, Port.HOST)
                .await()
                .actualPort();
    }

    public void delay(Delays chosen) {
        delays = chosen;
    }

    /** @param answers is offered each request after its delay, and says whether it answers that in the server's place */
    public void standIn(Predicate<HttpServerRequest> answers) {
        standIn = answers;
    }

    /** A server's settings, but for the way to it. */
    public Map<String, String> inFrontOf(Map<String, String> settings) {
        Map<String, String> through = new HashMap<>(settings);
        through.put("s3.endpoint", "http://" + Port.HOST + ":" + port);
        return through;
    }

    public S3Requests requests() {
        return counts.values().stream().reduce(S3Requests.NONE, S3Requests::plus);
    }

    public Bytes bytes() {
        return new Bytes(bytesRead.get(), bytesWritten.get());
    }

    /** By the top folder of the bucket. */
    public Map<String, S3Requests> requestsByFolder() {
        return Map.copyOf(counts);
    }

    @Override
    public Future<ProxyResponse> handleProxyRequest(ProxyContext context) {
        ProxyRequest request = context.request();
        // The signature covers the host.
        request.setAuthority(request.proxiedRequest().authority());
        request.headers().remove("Expect");
        return context.sendRequest();
    }

    private void receive(HttpServerRequest request) {
        S3Requests one = S3Requests.of(request);
        counts.merge(folderOf(request), one, S3Requests::plus);
        request.response().endHandler(ended -> {
            bytesRead.addAndGet(request.response().bytesWritten());
            bytesWritten.addAndGet(request.bytesRead());
        });
        Delays now = delays;
        if (now == Delays.NONE) {
            answer(request);
            return;
        }
        request.pause();
        long medianMs = one.gets() + one.listings() > 0 ? READ_MS : WRITE_MS;
        vertx.setTimer(now.drawMs(medianMs, ThreadLocalRandom.current()), due -> answer(request));
    }

    private void answer(HttpServerRequest request) {
        if (!standIn.test(request)) {
            proxy.handle(request);
        }
    }

    private static String folderOf(HttpServerRequest request) {
        String key = request.getParam("prefix", request.path().replaceFirst("^/[^/]*/?", ""));
        return key.substring(0, Math.max(0, key.indexOf('/')));
    }
}
