package io.fedcat.engines.rest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ExportThreadsTest {
    @Test
    @Timeout(60)
    void aJobWaitsForAFreeThreadButNotForOneThatHangs() {
        CompletableFuture<Void> never = new CompletableFuture<>();
        try (ExportThreads threads = new ExportThreads(1)) {
            long began = System.nanoTime();
            threads.execute(never::join);

            long ran = CompletableFuture.supplyAsync(System::nanoTime, threads).join();

            assertThat(ran - began).isGreaterThan(1_000_000_000);
        } finally {
            never.complete(null);
        }
    }
}
