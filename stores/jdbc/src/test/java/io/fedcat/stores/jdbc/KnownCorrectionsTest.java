package io.fedcat.stores.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.data.util.Futures;
import io.fedcat.model.change.LaneRange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KnownCorrectionsTest {
    @Test
    void threadsThatAskAtOnceShareOneAnswer() {
        KnownCorrections corrections = new KnownCorrections();
        AtomicInteger reads = new AtomicInteger();
        CompletableFuture<KnownCorrections.Chain> answer = new CompletableFuture<>();
        List<FutureTask<List<Long>>> callers = Stream.generate(() ->
                        new FutureTask<>(() -> corrections.between(new LaneRange(0, 0, 10, 2), 1, from -> {
                            reads.incrementAndGet();
                            return Futures.await(answer);
                        })))
                .limit(8)
                .toList();
        List<Thread> threads = callers.stream().map(Thread::new).toList();
        threads.forEach(Thread::start);
        await().until(() -> threads.stream().allMatch(thread -> thread.getState() == Thread.State.WAITING));

        answer.complete(new KnownCorrections.Chain(new TreeMap<>(Map.of(1L, new long[0], 2L, new long[] {7})), 0));

        callers.forEach(caller ->
                assertThat(caller).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(List.of(7L)));
        assertThat(reads).hasValue(1);
    }
}
