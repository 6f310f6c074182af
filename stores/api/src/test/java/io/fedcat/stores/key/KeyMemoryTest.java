package io.fedcat.stores.key;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.error.StoreException;
import org.junit.jupiter.api.Test;

class KeyMemoryTest {
    private static final long TENTH = KeyMemory.BYTES / 10;

    private final KeyMemory memory = new KeyMemory();

    @Test
    void aShareThatIsBeingFilledTakesNoRoomFromASettledOne() {
        KeyMemory.Share running = memory.reserve(0);
        running.add(6 * TENTH);
        running.settle();
        KeyMemory.Share newcomer = memory.reserve(0);
        newcomer.add(4 * TENTH);

        running.add(TENTH);

        assertThatThrownBy(() -> newcomer.add(1))
                .hasMessageContaining("other keyed tables take " + ((7 * TENTH) >> 20));
        assertThat(newcomer.refused()).isEqualTo(4 * TENTH + 1);
    }

    @Test
    void ofTwoThatEachFitAloneTheFirstToReserveGoesOn() {
        KeyMemory.Share first = memory.reserve(6 * TENTH);
        assertThatThrownBy(() -> memory.reserve(6 * TENTH)).isInstanceOf(StoreException.class);

        first.add(3 * TENTH);
        first.settle();
        memory.reserve(6 * TENTH).close();
        first.close();

        assertThatThrownBy(() -> first.add(1)).isInstanceOf(StoreException.class);
        assertThat(memory.reserve(KeyMemory.BYTES).refused()).isZero();
    }
}
