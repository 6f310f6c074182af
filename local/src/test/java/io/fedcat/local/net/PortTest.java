package io.fedcat.local.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.ServerSocket;
import java.time.Instant;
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
        try (Port above = Port.reserveOutside(ValueRange.of(1024, 62_000), Instant.now());
                Port any = Port.reserveOutside(ValueRange.of(1024, 65_535), Instant.now())) {
            assertThat(above.number()).isGreaterThan(62_000).isNotEqualTo(any.number());
        }
    }

    @Test
    void aPortThatNobodyHoldsAnyMoreIsLeftAloneForMinutes() {
        ValueRange avoided = ValueRange.of(32_768, 65_535);
        // Well ahead of the ports that others take now.
        Instant then = Instant.now().plusSeconds(100);
        int left;
        try (Port port = Port.reserveOutside(avoided, then)) {
            left = port.number();
        }
        for (int seconds = 20; seconds <= 120; seconds += 20) {
            try (Port later = Port.reserveOutside(avoided, then.plusSeconds(seconds))) {
                assertThat(Math.floorMod(later.number() - left, 32_768 - 12_000))
                        .isBetween(50 * seconds - 500, 50 * seconds + 500);
            }
        }
    }
}
