package io.fedcat.stores.kafka;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.TextFormat;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.fedcat.model.codec.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.apache.avro.Schema;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** A registry whose subject {@code events-value} has each schema under its id as a version. */
final class StandInRegistry implements AutoCloseable {
    record Answer(int status, Object body) {}

    static final Answer UNKNOWN = new Answer(404, Map.of("error_code", 40403));

    /** By path and query. */
    final Map<String, Answer> answers = new ConcurrentHashMap<>();

    /** If it gives an answer, that is sent instead. */
    volatile Function<HttpExchange, @Nullable Answer> meddling = request -> null;

    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private int ids;

    StandInRegistry() throws IOException {
        server.createContext("/", request -> {
            try (request) {
                Answer answer = Objects.requireNonNullElse(
                        meddling.apply(request),
                        answers.getOrDefault(request.getRequestURI().toString(), UNKNOWN));
                byte[] body = Json.write(answer.body());
                request.getResponseHeaders().add("Connection", "close");
                request.sendResponseHeaders(answer.status(), body.length);
                request.getResponseBody().write(body);
            }
        });
        server.start();
    }

    int add(Schema schema) {
        return add(Map.of("schema", schema.toString()));
    }

    /** A file of proto3, as its descriptor's text. */
    int add(String messages) throws IOException {
        byte[] file = TextFormat.parse("syntax: 'proto3' " + messages, FileDescriptorProto.class)
                .toByteArray();
        return add(
                Map.of("schemaType", "PROTOBUF", "schema", Base64.getEncoder().encodeToString(file)));
    }

    int add(Map<String, ?> reply) {
        ids++;
        for (String path :
                List.of("/schemas/ids/%s?subject=events-value", "/subjects/events-value/versions/%s?deleted=true")) {
            answers.put(path.formatted(ids), new Answer(200, reply));
            answers.put(path.formatted(ids) + "&format=serialized", new Answer(200, reply));
        }
        return ids;
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    WriterSchemas schemas(String... settings) {
        Map<String, String> all = new HashMap<>(Map.of("schema.registry.url", url()));
        for (int i = 0; i < settings.length; i += 2) {
            all.put(settings[i], settings[i + 1]);
        }
        return TestSchemas.of(all);
    }

    static ConsumerRecord<byte[], byte[]> record(int id, byte[] body) {
        return AvroRecordsTest.at(
                0,
                0,
                ByteBuffer.allocate(5 + body.length)
                        .put((byte) 0)
                        .putInt(id)
                        .put(body)
                        .array());
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
