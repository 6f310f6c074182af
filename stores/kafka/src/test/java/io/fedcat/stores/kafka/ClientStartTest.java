package io.fedcat.stores.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientStartTest {
    /** A slow machine can only hide a connection that comes too early. */
    private static final int PREPARATION_MS = 1500;

    @ParameterizedTest
    @ValueSource(strings = {"admin", "producer"})
    void aClientConnectsOnlyOnceItHasBeenPrepared(String kind) throws IOException {
        try (ServerSocket host = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            Map<String, Object> config = Map.of("bootstrap.servers", "127.0.0.1:" + host.getLocalPort());
            host.setSoTimeout(PREPARATION_MS);
            Consumer<Object> slowly =
                    client -> assertThatThrownBy(host::accept).isInstanceOf(SocketTimeoutException.class);

            Consumer<Duration> close = kind.equals("admin")
                    ? ClientStart.admin(config, slowly)::close
                    : ClientStart.producer(config, slowly)::close;

            host.setSoTimeout((int) Duration.ofMinutes(1).toMillis());
            try (Socket first = host.accept()) {
                assertThat(first.isConnected()).isTrue();
            } finally {
                close.accept(Duration.ZERO);
            }
        }
    }
}
