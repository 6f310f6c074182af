package io.fedcat.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HandshakeWindowTest {
    private static final long MS = 1_000_000;

    private final HandshakeWindow window = new HandshakeWindow(2, 0);

    @Test
    void aCrowdThatComesAfterAPauseIsLetIn() {
        assertThat(window.admits(3, 5000 * MS, 5000 * MS)).isTrue();
        assertThat(window.admits(1500, 20 * MS, 5020 * MS)).isTrue();
    }

    @Test
    void itClosesToOneForEachLoopWhileNewcomersWaitLongAndThenOpensAgain() {
        long nowMs = 0;
        for (; nowMs < 2000; nowMs += 10) {
            assertThat(window.admits(100, 300 * MS, nowMs * MS)).isFalse();
        }
        assertThat(window.admits(1, 0, nowMs * MS)).isTrue();
        assertThat(window.admits(2, 0, nowMs * MS)).isFalse();

        assertThat(window.admits(7, 0, (nowMs + 2000) * MS)).isTrue();
        assertThat(window.admits(2000, 0, (nowMs + 10_000) * MS)).isTrue();
    }
}
