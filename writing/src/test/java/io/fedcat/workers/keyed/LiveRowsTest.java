package io.fedcat.workers.keyed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.error.StoreException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class LiveRowsTest {
    @Test
    void noReadGoesOnAfterAnotherHasFailed() {
        Thread caller = Thread.currentThread();
        Phaser bothRead = new Phaser(2);
        CompletableFuture<Boolean> returned = new CompletableFuture<>();
        AtomicBoolean slowOneEnded = new AtomicBoolean();

        assertThatThrownBy(() -> LiveRows.onAllCores(new ConcurrentLinkedQueue<>(List.of(1, 2)), split -> {
                    bothRead.arriveAndAwaitAdvance();
                    if (Thread.currentThread().equals(caller)) {
                        throw new StoreException("the file is gone");
                    }
                    returned.completeOnTimeout(false, 500, TimeUnit.MILLISECONDS)
                            .join();
                    slowOneEnded.set(true);
                }))
                .hasMessageContaining("the file is gone");

        assertThat(slowOneEnded).isTrue();
        returned.complete(true);
    }
}
