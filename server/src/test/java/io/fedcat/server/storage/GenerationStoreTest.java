package io.fedcat.server.storage;

import static io.fedcat.server.storage.GenerationStore.MAX_ADDRESSES_OF_A_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.cluster.Member;
import org.junit.jupiter.api.Test;

class GenerationStoreTest {
    @Test
    void oneNameCannotGrowTheTableWithoutEnd() {
        GenerationStore store = new GenerationStore(Generations.NONE, unused -> {}, Runnable::run);
        for (int port = 1; port <= MAX_ADDRESSES_OF_A_NAME; port++) {
            store.recordAnnounced(new Member("r", "host", 1, port), 1).join();
        }

        assertThat(store.recordAnnounced(new Member("r", "elsewhere", 1, 1), 1)).isCompletedExceptionally();
        assertThat(store.recordAnnounced(new Member("r", "host", 1, 1), 2)).isCompleted();
        assertThat(store.recordAnnounced(new Member("n", "host", 1, 1), 1)).isCompleted();
        assertThat(store.stored().byMember()).hasSize(MAX_ADDRESSES_OF_A_NAME + 1);
    }
}
