package io.fedcat.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.client.transport.HeldCalls;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InFlightLimiterTest {
    @Test
    void aLongLineWaitsForACallToEndHoweverItEnds() {
        InFlightLimiter window = new InFlightLimiter(2, new HeldCalls());
        CompletableFuture<Integer> first = new CompletableFuture<>();
        CompletableFuture<Integer> failed = window.admit(0, System.nanoTime(), () -> first);
        CompletableFuture<Integer> stuck = window.admit(0, System.nanoTime(), CompletableFuture::new);
        List<CompletableFuture<Integer>> line = IntStream.range(0, 50_000)
                .mapToObj(i -> window.admit(0, System.nanoTime(), () -> CompletableFuture.completedFuture(i)))
                .toList();
        assertThat(line).noneMatch(CompletableFuture::isDone);

        first.completeExceptionally(new IllegalStateException());

        assertThat(failed).isCompletedExceptionally();
        assertThat(stuck).isNotDone();
        assertThat(line).allMatch(call -> call.isDone() && !call.isCompletedExceptionally());
    }
}
