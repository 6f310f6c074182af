package io.fedcat.stores.core.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.util.SharedThreads;
import io.fedcat.stores.cached.CacheDirectory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HungStoreTest {
    private final CompletableFuture<CacheDirectory> silent = new CompletableFuture<>();

    @AfterEach
    void endTheSilence() {
        silent.cancel(false);
    }

    @Test
    void aJobIsDoneAlthoughHungJobsHaveEveryThread() {
        SharedThreads threads = new SharedThreads("test", 2);
        Runnable hang = () -> silent.exceptionally(cancelled -> null).join();
        threads.execute(hang);
        threads.execute(hang);

        assertThat(CompletableFuture.supplyAsync(() -> 7, threads).join()).isEqualTo(7);
    }

    @Test
    void queriesWaitOnlyOnceForASilentCache() {
        AtomicInteger reads = new AtomicInteger();
        CacheRequests requests = new CacheRequests(read -> {
            reads.incrementAndGet();
            new Thread(read).start();
        });

        for (int query = 0; query < 3; query++) {
            assertThatThrownBy(() -> requests.await(silent::join, Duration.ofMillis(10), late -> {}))
                    .isInstanceOf(StoreException.class);
        }
        assertThat(reads).hasValue(1);
    }
}
