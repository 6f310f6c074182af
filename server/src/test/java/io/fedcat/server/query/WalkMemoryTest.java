package io.fedcat.server.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class WalkMemoryTest {
    private final WalkMemory memory = new WalkMemory(10 << 20);

    @Test
    void aWalkThatGathersTooMuchIsEndedAndHoldsNothingAfterwards() {
        assertThatThrownBy(() -> walk(11 << 20)).hasMessageContaining("retained versions");
        assertThat(walk(9 << 20)).isPositive();
    }

    @Test
    void longWalksShareTheRoomAndShortOnesPassBesideThem() {
        long unused = memory.during(gathered -> {
            gathered.accept(10 << 20);
            assertThatThrownBy(() -> walk(2 << 20)).hasMessageContaining("no room");
            return walk(1000);
        });
    }

    private long walk(long bytes) {
        return memory.during(gathered -> {
            gathered.accept(bytes);
            return bytes;
        });
    }
}
