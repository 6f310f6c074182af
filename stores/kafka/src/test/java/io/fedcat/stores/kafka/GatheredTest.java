package io.fedcat.stores.kafka;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.internals.KafkaFutureImpl;
import org.junit.jupiter.api.Test;

class GatheredTest {
    private final AtomicInteger requests = new AtomicInteger();

    /** A sound key's answer is the number of its request. */
    private final Gathered<String, Integer> gathered = new Gathered<>(keys -> {
        int number = requests.incrementAndGet();
        return keys.stream().collect(toMap(key -> key, key -> answer(key, number)));
    });

    @Test
    void questionsShareRequestsAndGetNoAnswerFromBeforeThem() throws Exception {
        ExecutorService threads = Executors.newCachedThreadPool();
        Callable<Boolean> asking = () -> {
            for (int i = 0; i < 20; i++) {
                int before = requests.get();
                CompletableFuture<List<Integer>> deleted = gathered.ask(List.of("sound", "deleted"));
                assertThat(gathered.ask(List.of("without a leader"))).isNotDone();
                assertThat(gathered.ask(List.of("sound")).get().get(0)).isGreaterThan(before);
                assertThatThrownBy(deleted::get).hasCauseInstanceOf(UnknownTopicOrPartitionException.class);
            }
            return true;
        };

        for (Future<Boolean> thread :
                threads.invokeAll(IntStream.range(0, 16).mapToObj(i -> asking).toList())) {
            assertThat(thread.get()).isTrue();
        }

        threads.shutdown();
        assertThat(requests.get()).isLessThan(16 * 20 * 3);
    }

    @Test
    void questionsGatherWhileTheLastRequestHasNoAnswerAtAll() {
        long began = System.nanoTime();
        assertThat(gathered.ask(List.of("queued"))).isNotDone();

        assertThat(gathered.ask(List.of("sound"))).isCompleted();

        assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(Duration.ofMillis(200));
    }

    private static KafkaFuture<Integer> answer(String key, int number) {
        KafkaFutureImpl<Integer> answer = new KafkaFutureImpl<>();
        if (key.equals("sound")) {
            answer.complete(number);
        } else if (key.equals("deleted")) {
            answer.completeExceptionally(new UnknownTopicOrPartitionException());
        }
        return answer;
    }
}
