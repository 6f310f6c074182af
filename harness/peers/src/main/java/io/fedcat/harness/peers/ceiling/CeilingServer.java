package io.fedcat.harness.peers.ceiling;

import io.fedcat.harness.peers.keyed.Loop;
import io.fedcat.harness.peers.keyed.Value;
import io.fedcat.local.net.Port;
import io.fedcat.model.Headers;
import io.fedcat.model.codec.CutPart;
import io.fedcat.model.codec.TableDelta;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.VerticleBase;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A node of the ceiling: {@code PORT URLS}. Its HTTP is set up as fedcat's is. */
public final class CeilingServer extends VerticleBase {
    static final String PUSH_PATH = "/tables/";

    private static final String CUT_PATH = "/v1/cut?";
    private static final String TABLE_PARAMETER = "table=";
    private static final CharSequence BINARY = HttpHeaders.createOptimized(CutPart.MEDIA_TYPE);
    private static final CharSequence NO_STORE = HttpHeaders.createOptimized("no-store");

    private final int port;
    private final String urls;
    private final Map<String, Buffers> tables;

    private CeilingServer(int port, String urls, Map<String, Buffers> tables) {
        this.port = port;
        this.urls = urls;
        this.tables = tables;
    }

    public static void main(String[] arguments) {
        int loops = Math.min(8, Runtime.getRuntime().availableProcessors());
        Map<String, Buffers> tables = new ConcurrentHashMap<>();
        Loop.threads(loops)
                .deployVerticle(
                        () -> new CeilingServer(Integer.parseInt(arguments[0]), arguments[1], tables),
                        new DeploymentOptions().setInstances(loops))
                .await();
    }

    @Override
    public Future<?> start() {
        return vertx.createHttpServer(new HttpServerOptions()
                        .setMaxInitialLineLength(64 << 10)
                        .setAcceptBacklog(16_384)
                        .setHttp2ClearTextEnabled(false))
                .connectionHandler(connection -> connection.exceptionHandler(unused -> {}))
                .requestHandler(this::handle)
                .listen(port, Port.HOST);
    }

    private void handle(HttpServerRequest request) {
        String uri = request.uri();
        if (request.headers().contains(Headers.NODES)) {
            request.response().putHeader(Headers.NODES, urls);
        }
        if (uri.startsWith(CUT_PATH)) {
            Buffer cut = cutOf(uri, CUT_PATH.length());
            if (cut == null) {
                // The node was restarted, and has not been sent the table again yet.
                request.response().setStatusCode(503).end();
            } else {
                request.response()
                        .putHeader(HttpHeaders.CONTENT_TYPE, BINARY)
                        .putHeader(HttpHeaders.CACHE_CONTROL, NO_STORE)
                        .end(cut);
            }
        } else if (uri.startsWith(PUSH_PATH)) {
            request.body().onSuccess(value -> {
                store(uri.substring(PUSH_PATH.length()), value.getBytes());
                request.response().end();
            });
        } else {
            request.response().end();
        }
    }

    /** The reply to the parameters from {@code from} on, each of the form {@code table=NAME@HELD}. */
    private @Nullable Buffer cutOf(String uri, int from) {
        int at = uri.indexOf('@', from);
        int next = uri.indexOf('&', at);
        Buffers table = tables.get(uri.substring(from + TABLE_PARAMETER.length(), at));
        Buffer first = table == null
                ? null
                : table.forHolderOf(Long.parseLong(uri, at + 1, next < 0 ? uri.length() : next, 10));
        if (first == null || next < 0) {
            return first;
        }
        Buffer rest = cutOf(uri, next + 1);
        return rest == null
                ? null
                : first.copy().appendBuffer(rest, Buffers.HEAD.length, rest.length() - Buffers.HEAD.length);
    }

    private void store(String name, byte[] value) {
        tables.compute(name, (unused, before) -> {
            Table held = before == null ? TableDelta.blank(TableName.parse(name)) : before.table();
            Table table = Value.decode(value, held);
            return table.changedAt() > held.changedAt() ? new Buffers(table, before) : before;
        });
    }
}
