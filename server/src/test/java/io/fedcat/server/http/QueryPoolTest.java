package io.fedcat.server.http;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QueryPoolTest {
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
