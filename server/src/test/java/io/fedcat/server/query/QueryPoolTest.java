package io.fedcat.server.query;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QueryPoolTest {
    @Test
    void aWithdrawnQueryEndsWithoutWaitingForItsTurn() {
        QueryPool pool = new QueryPool(1);
        CompletableFuture<String> slow = new CompletableFuture<>();
        CompletableFuture<String> running = pool.submit("mallory", slow::join);
        CompletableFuture<String> queued = pool.submit("mallory", () -> "never");

        pool.withdraw("mallory", running);
        pool.withdraw("mallory", queued);

        assertThat(queued).isCompletedExceptionally();
        slow.complete("late");
        assertThat(running).succeedsWithin(60, SECONDS);
        assertThat(pool.submit("mallory", () -> "next")).succeedsWithin(60, SECONDS);
    }

    @Test
    void aFloodOfSlowQueriesDelaysOnlyItsOwnPrincipal() {
        QueryPool pool = new QueryPool(2);
        CompletableFuture<String> slow = new CompletableFuture<>();
        List<CompletableFuture<String>> flood = IntStream.range(0, 100)
                .mapToObj(i -> pool.submit("mallory", slow::join))
                .toList();

        assertThat(pool.submit("ana", () -> "quick"))
                .succeedsWithin(60, SECONDS)
                .isEqualTo("quick");

        slow.complete("late");
        assertThat(flood).allSatisfy(query -> assertThat(query).succeedsWithin(60, SECONDS));
    }
}
