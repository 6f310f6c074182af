package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.TextFormat;
import com.sun.net.httpserver.HttpServer;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.stores.KafkaBroker;
import io.fedcat.model.codec.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs docs/topics.md and docs/lake.md in a shell. One server stands in for the schema registry and the owner's catalog. */
@Tag(LocalCluster.REAL_NODES)
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SourceGuidesLongIT extends OnOneNode {
    private static final String PARCEL = """
            name: "parcel.proto" syntax: "proto3"
            message_type {
              name: "Parcel"
              nested_type {
                name: "Item"
                field {name: "sku" number: 1 type: TYPE_STRING}
                field {name: "count" number: 2 type: TYPE_INT32}
              }
              field {name: "id" number: 1 type: TYPE_INT64}
              field {name: "items" number: 2 label: LABEL_REPEATED type: TYPE_MESSAGE type_name: ".Parcel.Item"}
            }""";

    /** Each names the first message of schema 1. The last is cut short. */
    private static final List<String> RECORDS =
            List.of("000000000100080112060a0241311001", "000000000100080212060a0242321001", "000000000100080312060a");

    private final HttpServer standIn;

    SourceGuidesLongIT() throws IOException {
        standIn = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        standIn.start();
    }

    @AfterEach
    void stopStandIn() {
        standIn.stop(0);
    }

    @Test
    void aProtobufTopicWithABadRecord() throws Exception {
        byte[] schema = TextFormat.parse(PARCEL, FileDescriptorProto.class).toByteArray();
        serve(
                "/schemas/ids/1",
                Map.of("schemaType", "PROTOBUF", "schema", Base64.getEncoder().encodeToString(schema)));
        try (KafkaBroker kafka = new KafkaBroker(dir.resolve("kafka"))) {
            kafka.start();
            kafka.createTopic("parcels", 1, Map.of("retention.ms", "604800000"));
            try (Producer<byte[], byte[]> producer = new KafkaProducer<>(
                    Map.of("bootstrap.servers", kafka.address()),
                    new ByteArraySerializer(),
                    new ByteArraySerializer())) {
                for (String record : RECORDS) {
                    producer.send(new ProducerRecord<>("parcels", HexFormat.of().parseHex(record)))
                            .get();
                }
            }
            Guide guide = guide("topics.md");
            // The catalog is the test's, and one round of a publisher stands for the workers.
            String script = String.join("", guide.blocks("sh"))
                    .replace("broker:9092", kafka.address())
                    .replace("http://registry:8081", standInUrl())
                    .replaceFirst("fedcat up .*", "")
                    .replace("fedcat sql", "fedcat publisher shop.parcels --once\nfedcat sql");

            assertThat(guide.run(script + "fedcat sql --csv 'SELECT id, items[1].sku FROM shop.parcels ORDER BY id'"))
                    .containsSubsequence(
                            guide.blocks("text").stream().map(String::strip).toList())
                    .contains("1,A1\n2,B2\n3,C3\n");
        }
    }

    @Test
    void aTableOfARestCatalog() throws IOException, SQLException {
        serve("/v1/config", Map.of());
        serve(
                "/v1/namespaces/old/tables/calls",
                Map.of("metadata-location", IcebergTables.partitionedByPort(dir.resolve("lake"))));
        Guide guide = guide("lake.md");

        assertThat(guide.run(String.join("", guide.blocks("sh")))).containsSubsequence(guide.blocks("text"));
    }

    private Guide guide(String page) throws IOException {
        Path home = Files.createDirectory(dir.resolve(page));
        String path = home.resolve("bin") + ":" + System.getenv("PATH");
        Guide guide =
                new Guide(page, home, Map.of("FEDCAT_URL", cluster.catalogUrl(), "PATH", path, "LAKE", standInUrl()));
        guide.installCommand();
        return guide;
    }

    private String standInUrl() {
        return "http://localhost:" + standIn.getAddress().getPort();
    }

    private void serve(String path, Map<String, String> reply) {
        byte[] body = Json.write(reply);
        standIn.createContext(path, exchange -> {
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
    }
}
