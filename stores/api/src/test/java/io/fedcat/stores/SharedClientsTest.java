package io.fedcat.stores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.stores.SharedClients.Lease;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SharedClientsTest {
    private final List<String> closed = new CopyOnWriteArrayList<>();
    private final BlockingQueue<Runnable> later = new LinkedBlockingQueue<>();
    private final SharedClients<String> clients = new SharedClients<>(closed::add, later::add);

    @Test
    void aClientLastsUntilItsLastLeaseEnds() {
        Lease<String> first = clients.lease("ana", () -> "first");
        Lease<String> second = clients.lease("ana", () -> "second");
        assertThat(second.client()).isEqualTo("first");
        assertThat(clients.lease("bo", () -> "other").client()).isEqualTo("other");

        first.close();
        first.close();
        assertThat(closed).isEmpty();
        second.close();

        assertThat(closed).containsExactly("first");
        assertThat(clients.lease("ana", () -> "third").client()).isEqualTo("third");
    }

    @Test
    void aClientThatCouldNotBeMadeHasNoUser() {
        assertThatThrownBy(() -> clients.lease("ana", () -> {
                    throw new IllegalStateException("no region");
                }))
                .hasMessage("no region");

        clients.lease("ana", () -> "made").close();

        assertThat(closed).containsExactly("made");
    }

    @Test
    void aLeaseThatWasDroppedEndsLater() throws InterruptedException {
        clients.lease("ana", () -> "dropped");

        Runnable end = null;
        while (end == null) {
            System.gc();
            end = later.poll(100, TimeUnit.MILLISECONDS);
        }
        assertThat(closed).as("a stream may still be open").isEmpty();
        end.run();

        assertThat(closed).containsExactly("dropped");
    }
}
