package io.fedcat.local.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class PortTest {
    @Test
    void aReservedPortIsOursToListenOnAndNobodyElsesToReserve() {
        try (Port port = Port.reserveAny()) {
            assertThat(Port.isFree(port.number())).isTrue();
            assertThat(Port.reserve(port.number())).isEmpty();
        }
    }

    @Test
    void aPortThatAStrangerListensOnCannotBeReserved() throws IOException {
        try (ServerSocket stranger = new ServerSocket()) {
            stranger.bind(Port.loopback(0));
            assertThat(Port.reserve(stranger.getLocalPort())).isEmpty();
        }
    }
}
