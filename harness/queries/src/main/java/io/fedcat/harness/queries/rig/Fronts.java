package io.fedcat.harness.queries.rig;

import io.fedcat.local.net.Port;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Stands in for a load balancer. The fronts take turns. A request that one fails, or leaves open for a second, goes to the next too,
 * and that front gets no more until it has answered a health check.
 */
public final class Fronts {
    private static final int MAX_CONNECTIONS = 2000;
    private static final long PATIENCE_MS = 1000;

    private final Vertx vertx;
    private final HttpClient http;
    private final List<Integer> ports;
    private final Set<Integer> down = ConcurrentHashMap.newKeySet();
    private final AtomicInteger turn = new AtomicInteger();

    public Fronts(Vertx vertx, List<Integer> ports) {
        this.vertx = vertx;
        this.http = vertx.createHttpClient(new PoolOptions().setHttp1MaxSize(MAX_CONNECTIONS));
        this.ports = ports;
    }

    /** The body of a reply with the status 200. */
    public Future<Buffer> get(String path) {
        return get(path, Map.of());
    }

    public Future<Buffer> get(String path, Map<String, String> headers) {
        int port = next();
        Future<Buffer> first = get(port, path, headers);
        if (ports.size() == 1) {
            return first;
        }
        Promise<Buffer> reply = Promise.promise();
        first.onSuccess(reply::tryComplete);
        first.timeout(PATIENCE_MS, TimeUnit.MILLISECONDS).onFailure(silent -> {
            if (down.add(port)) {
                checkLater(port);
            }
            get(next(), path, headers).onComplete(reply::tryComplete, failure -> first.onFailure(reply::tryFail));
        });
        return reply.future();
    }

    private int next() {
        List<Integer> up = ports.stream().filter(port -> !down.contains(port)).toList();
        List<Integer> choice = up.isEmpty() ? ports : up;
        return choice.get(Math.floorMod(turn.getAndIncrement(), choice.size()));
    }

    private void checkLater(int port) {
        vertx.timer(PATIENCE_MS)
                .compose(due -> get(port, "/v1/config", Map.of()))
                .onComplete(healthy -> down.remove(port), failure -> checkLater(port));
    }

    private Future<Buffer> get(int port, String path, Map<String, String> headers) {
        return http.request(HttpMethod.GET, port, Port.HOST, path)
                .onSuccess(sent -> sent.headers().addAll(headers))
                .compose(sent -> sent.send()
                        .compose(response -> response.body().map(body -> {
                            if (response.statusCode() != 200) {
                                throw new IllegalStateException(body.toString());
                            }
                            return body;
                        })));
    }
}
