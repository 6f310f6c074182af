package io.fedcat.stores.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.fedcat.stores.location.Address;
import io.fedcat.stores.location.Location;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The host tells its versions as a broker does, and answers any other request with 300 MiB of garbage. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReplyLimitTest {
    private static final int GARBAGE_MEBIBYTES = 300;
    private static final Map<String, String> SASL = Map.of(
            "security.protocol", "SASL_PLAINTEXT",
            "sasl.mechanism", "PLAIN",
            "sasl.jaas.config",
                    "org.apache.kafka.common.security.plain.PlainLoginModule required username=a password=b;");

    /** The garbage waits for it, since a client's thread starts a moment before its limit is set. */
    private final CompletableFuture<Boolean> clientIsMade = new CompletableFuture<>();

    private final CompletableFuture<Boolean> hungUp = new CompletableFuture<>();
    private final AtomicBoolean hadAConnection = new AtomicBoolean();

    @ParameterizedTest
    @CsvSource({
        "admin,false", "producer,false", "consumer,false", "connections,false",
        "admin,true", "producer,true", "consumer,true", "connections,true"
    })
    void aClientHangsUpOnAReplyThatIsTooLarge(String kind, boolean duringALogin) throws IOException {
        assertHangsUp(kind, duringALogin, client -> answer(client, duringALogin));
    }

    /** A client that takes the reply goes on to its next request instead. */
    @ParameterizedTest
    @CsvSource({"admin,false", "producer,false", "consumer,false", "connections,false", "consumer,true"})
    void aClientHangsUpOnAShortReplyOfVeryManyObjects(String kind, boolean duringALogin) throws IOException {
        assertHangsUp(kind, duringALogin, this::answerWithUnknownFields);

        assertThat(hungUp).isCompletedWithValue(true);
    }

    private interface Host {
        void serve(Socket client);
    }

    private void assertHangsUp(String kind, boolean duringALogin, Host broker) throws IOException {
        try (ServerSocket host = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                Clients clients = new Clients(
                        Address.of(new Location("kafka://127.0.0.1:" + host.getLocalPort() + "/t"), TopicOptions.NAMES),
                        duringALogin ? SASL : Map.of())) {
            new Thread(() -> accept(host, broker)).start();
            TopicPartition partition = new TopicPartition("t", 0);

            switch (kind) {
                case "admin" -> {
                    clients.admin();
                    assertHangsUp(() -> {});
                }
                case "producer" -> {
                    Producer<byte[], byte[]> producer = clients.newProducer(Map.of());
                    try {
                        assertHangsUp(() -> {});
                    } finally {
                        producer.close(Duration.ZERO);
                    }
                }
                case "consumer" -> {
                    Consumer<byte[], byte[]> consumer = clients.borrow();
                    consumer.assign(List.of(partition));
                    consumer.seek(partition, 0);
                    assertHangsUp(() -> consumer.poll(Duration.ofMillis(50)));
                    clients.discard(consumer);
                }
                default -> {
                    BrokerConnections.Leader leader = new BrokerConnections.Leader(
                            new Node(0, "127.0.0.1", host.getLocalPort()),
                            Uuid.randomUuid(),
                            partition,
                            Optional.empty());
                    assertHangsUp(() -> assertThat(
                                    catchThrowable(() -> clients.withConnections(brokers -> brokers.endOf(leader, 0))))
                            .isNotNull());
                }
            }
        }
    }

    private void assertHangsUp(Runnable use) {
        clientIsMade.complete(true);
        await().pollInSameThread().atMost(Duration.ofMinutes(1)).until(() -> {
            use.run();
            return hungUp.isDone();
        });
    }

    private void accept(ServerSocket host, Host broker) {
        try {
            while (true) {
                Socket client = host.accept();
                new Thread(() -> broker.serve(client)).start();
            }
        } catch (IOException closed) {
            // The test is over.
        }
    }

    private void answer(Socket client, boolean logsIn) {
        try (client) {
            DataInputStream in = new DataInputStream(client.getInputStream());
            DataOutputStream out = new DataOutputStream(client.getOutputStream());
            RequestHeader request = RequestHeader.parse(ByteBuffer.wrap(in.readNBytes(in.readInt())));
            tellVersions(request, out, 0);
            in.readInt();
            clientIsMade.join();
            // A client's thread may have been in the middle of making its first connection when the limit was set.
            if (!logsIn || hadAConnection.getAndSet(true)) {
                sendGarbage(out);
            }
        } catch (IOException gone) {
            // The probe asks for nothing but the versions.
        }
    }

    private void answerWithUnknownFields(Socket client) {
        try (client) {
            DataInputStream in = new DataInputStream(client.getInputStream());
            RequestHeader request = RequestHeader.parse(ByteBuffer.wrap(in.readNBytes(in.readInt())));
            boolean isProbe = !hadAConnection.getAndSet(true);
            tellVersions(request, new DataOutputStream(client.getOutputStream()), isProbe ? 0 : 200);
            boolean hasEnded = in.read() < 0;
            if (!isProbe) {
                hungUp.complete(hasEnded);
            }
        } catch (IOException gone) {
            // The client connects again.
        }
    }

    private static void tellVersions(RequestHeader request, DataOutputStream out, int paddedEntries)
            throws IOException {
        ApiVersionsResponseData versions = new ApiVersionsResponseData();
        ApiKeys.clientApis().stream()
                .filter(ApiKeys::hasValidVersion)
                .forEach(key -> versions.apiKeys().add(ApiVersionsResponse.toApiVersion(key)));
        // A login asks in the first version, which has no room for unknown fields.
        boolean hasFields = request.apiVersion() >= 3;
        List<RawTaggedField> fields = IntStream.range(0, hasFields ? 10_000 : 0)
                .mapToObj(tag -> new RawTaggedField(tag, new byte[0]))
                .toList();
        for (int i = 0; i < paddedEntries * (hasFields ? 1 : 150); i++) {
            ApiVersionsResponseData.ApiVersion entry =
                    new ApiVersionsResponseData.ApiVersion().setApiKey((short) (1000 + i));
            entry.unknownTaggedFields().addAll(fields);
            versions.apiKeys().add(entry);
        }
        ResponseHeader header = request.toResponseHeader();
        ByteBuffer reply =
                RequestUtils.serialize(header.data(), header.headerVersion(), versions, request.apiVersion());
        byte[] bytes = new byte[reply.remaining()];
        reply.get(bytes);
        out.writeInt(bytes.length);
        out.write(bytes);
    }

    private void sendGarbage(DataOutputStream out) {
        try {
            out.writeInt(GARBAGE_MEBIBYTES << 20);
            byte[] mebibyte = new byte[1 << 20];
            for (int i = 0; i < GARBAGE_MEBIBYTES; i++) {
                out.write(mebibyte);
            }
        } catch (IOException e) {
            hungUp.complete(true);
        }
    }
}
