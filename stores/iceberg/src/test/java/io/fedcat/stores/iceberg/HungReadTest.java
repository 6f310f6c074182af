package io.fedcat.stores.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.stores.iceberg.metadata.ManifestCache;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class HungReadTest {
    private static final Executor NEW_THREAD = task -> new Thread(task).start();

    private record Read(long heapBytes) implements ManifestCache.Sized {}

    @Test
    void aLaterReaderDoesNotWaitForEverForOneThatHangs() {
        ManifestCache cache = new ManifestCache();
        CompletableFuture<Void> begun = new CompletableFuture<>();
        CompletableFuture<Read> hung = new CompletableFuture<>();
        NEW_THREAD.execute(() -> cache.get("manifest", Read.class, any -> true, none -> {
            begun.complete(null);
            return hung.join();
        }));
        begun.join();

        try {
            assertThat(CompletableFuture.supplyAsync(
                            () -> cache.get("manifest", Read.class, any -> true, none -> new Read(2)), NEW_THREAD))
                    .succeedsWithin(Duration.ofSeconds(40))
                    .isEqualTo(new Read(2));
        } finally {
            hung.complete(new Read(1));
        }
    }
}
