package io.fedcat.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.Headers;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.report.Clock;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.CatalogTag;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Makes a JVM's first calls. They load so many classes that, on a crowded machine, they would use up a test's short timeout. */
final class WarmClient implements BeforeAllCallback {
    private static final TableName TABLE = TableName.parse("any.table");

    @Override
    public void beforeAll(ExtensionContext context) throws IOException {
        byte[] clock = Json.write(new Clock(1, 1, 1, 1, FormatLevel.NEWEST));
        byte[] refusal = Json.write(new Problem(ErrorCode.FORBIDDEN, "warm"));
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", exchange -> {
            boolean asksTheTime = exchange.getRequestURI().getPath().equals("/v1/clock");
            byte[] body = asksTheTime ? clock : refusal;
            exchange.getResponseHeaders().add("content-type", "application/json");
            exchange.getResponseHeaders().add(Headers.CATALOG, new CatalogTag(new CatalogId(1), 0).toString());
            exchange.sendResponseHeaders(asksTheTime ? 200 : ErrorCode.FORBIDDEN.httpStatus(), body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        node.start();
        ClientOptions options =
                ClientOptions.parse("http://127.0.0.1:" + node.getAddress().getPort());
        try (FedcatClient client = FedcatClient.connect(options.withTimeout(Duration.ofMinutes(5)))) {
            client.clock().join();
            assertThatThrownBy(client.cut(TABLE)::join).hasMessageContaining("warm");
            assertThatThrownBy(client.retention(TABLE)::join).hasMessageContaining("warm");
        } finally {
            node.stop(0);
        }
    }
}
