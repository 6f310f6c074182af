package io.fedcat.local.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.ServerSocket;
import java.time.temporal.ValueRange;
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

    @Test
    void portsThatOutgoingConnectionsTakeAreTheLastResort() {
        try (Port above = Port.reserveOutside(ValueRange.of(1024, 62_000));
                Port any = Port.reserveOutside(ValueRange.of(1024, 65_535))) {
            assertThat(above.number()).isGreaterThan(62_000).isNotEqualTo(any.number());
        }
    }
}
