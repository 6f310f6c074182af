package io.fedcat.harness.engines.differential;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Plays a schema registry, and the REST catalog of the attached tables' owners. */
final class StandIns implements AutoCloseable {
    private static final JsonMapper JSON = new JsonMapper();

    private final Map<String, Map<String, ?>> replies = new ConcurrentHashMap<>();
    private final Map<String, Integer> schemaIds = new ConcurrentHashMap<>();
    private final AtomicInteger lastId = new AtomicInteger();
    private final HttpServer server;

    StandIns() throws IOException {
        replies.put("/v1/config", Map.of("defaults", Map.of(), "overrides", Map.of()));
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                Map<String, ?> reply = replies.get(exchange.getRequestURI().getPath());
                exchange.sendResponseHeaders(reply == null ? 404 : 200, 0);
                exchange.getResponseBody()
                        .write(JSON.writeValueAsBytes(
                                reply == null
                                                && exchange.getRequestURI()
                                                        .getPath()
                                                        .startsWith("/subjects/")
                                        ? Map.of("error_code", 40401)
                                        : reply));
            }
        });
        server.start();
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    /** Returns the schema's id. */
    int register(String type, String schema) {
        return schemaIds.computeIfAbsent(schema, unknown -> {
            int id = lastId.incrementAndGet();
            replies.put("/schemas/ids/" + id, Map.of("schemaType", type, "schema", schema));
            return id;
        });
    }

    void setCurrentMetadata(String table, String location) {
        replies.put("/v1/namespaces/" + table.replace(".", "/tables/"), Map.of("metadata-location", location));
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
