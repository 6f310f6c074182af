package io.fedcat.stores.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.sun.net.httpserver.HttpServer;
import io.fedcat.model.codec.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** What a serializer of Confluent's Python client sent, and a registry that has what it registered. */
final class RecordedProducer implements AutoCloseable {
    static final String UNKNOWN_SCHEMA = "{\"error_code\": 40403, \"message\": \"Schema not found\"}";

    private final HttpServer registry;
    private final JsonNode sent;

    RecordedProducer(String resource) throws IOException {
        sent = new JsonMapper().readTree(RecordedProducer.class.getResourceAsStream("/" + resource));
        registry = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        for (JsonNode subject : sent.get("subjects")) {
            List.of(
                            "/schemas/ids/" + subject.get("id"),
                            "/schemas/guids/" + subject.get("guid").asText(),
                            "/subjects/" + subject.get("subject").asText() + "/versions/1")
                    .forEach(path -> serve(path, subject));
        }
        answer(registry, "/subjects/", 404, "{\"error_code\": 40401}");
        registry.start();
    }

    static void answer(HttpServer registry, String path, int status, String body) {
        registry.createContext(path, exchange -> {
            byte[] reply = body.getBytes(UTF_8);
            exchange.sendResponseHeaders(status, reply.length == 0 ? -1 : reply.length);
            exchange.getResponseBody().write(reply);
            exchange.close();
        });
    }

    WriterSchemas schemas() {
        return TestSchemas.of(Map.of(
                "schema.registry.renamed.fields",
                "none",
                "schema.registry.url",
                "http://localhost:" + registry.getAddress().getPort()));
    }

    /** The same record twice: with its schema named before the value, and in a header. */
    List<ConsumerRecord<byte[], byte[]>> records() {
        ConsumerRecord<byte[], byte[]> namedInHeader = AvroRecordsTest.at(0, 0, bytes("bare"));
        namedInHeader.headers().add(RecordDecoder.SCHEMA_HEADER, bytes("header"));
        return List.of(AvroRecordsTest.at(0, 0, bytes("value")), namedInHeader);
    }

    byte[] bytes(String name) {
        return HexFormat.of().parseHex(sent.get(name).asText());
    }

    @Override
    public void close() {
        registry.stop(0);
    }

    /** A registry gives a Protobuf schema's source unless it is asked for the descriptor. */
    private void serve(String path, JsonNode subject) {
        registry.createContext(path, exchange -> {
            byte[] reply = !subject.path("schemaType").asText().equals("PROTOBUF")
                            || String.valueOf(exchange.getRequestURI().getQuery())
                                    .contains("format=serialized")
                    ? subject.toString().getBytes(UTF_8)
                    : Json.write(Map.of("schemaType", "PROTOBUF", "schema", "syntax = \"proto3\";"));
            exchange.sendResponseHeaders(200, reply.length);
            exchange.getResponseBody().write(reply);
            exchange.close();
        });
    }
}
