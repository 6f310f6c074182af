package io.fedcat.stores.kafka;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.error.StoreException;
import io.fedcat.stores.location.Address;
import io.fedcat.stores.location.Location;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class BrokerProbeTest {
    @ParameterizedTest
    @ValueSource(strings = {"PLAINTEXT", "SASL_PLAINTEXT"})
    void noClientOfKafkasIsMadeForAWebServer(String protocol) throws IOException {
        Map<String, String> settings = Map.of(
                "security.protocol",
                protocol,
                "default.api.timeout.ms",
                "300",
                "request.timeout.ms",
                "300",
                "sasl.mechanism",
                "PLAIN",
                "sasl.jaas.config",
                "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"ana\" password=\"secret\";");
        try (ServerSocket web = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                Clients clients = new Clients(
                        Address.of(new Location("kafka://127.0.0.1:" + web.getLocalPort() + "/t"), TopicOptions.NAMES),
                        settings)) {
            new Thread(() -> answerUntilClosed(web)).start();

            for (Consumer<Clients> use : List.<Consumer<Clients>>of(
                    Clients::admin,
                    Clients::borrow,
                    all -> all.newProducer(Map.of()),
                    all -> all.withConnections(connections -> "made"))) {
                assertThatThrownBy(() -> use.accept(clients))
                        .isInstanceOf(StoreException.class)
                        .hasMessageContaining("no host answered as a broker");
            }
        }
    }

    private static void answerUntilClosed(ServerSocket web) {
        while (!web.isClosed()) {
            try (Socket client = web.accept()) {
                client.getOutputStream().write("HTTP/1.1 400 Bad Request\r\n\r\n".getBytes(US_ASCII));
                client.getInputStream().readAllBytes();
            } catch (IOException hungUp) {
                // The next client gets the same.
            }
        }
    }
}
