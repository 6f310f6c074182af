package io.fedcat.server.replica;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Network;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HedgedQueryTest {
    private static final List<Member> VOTERS = Stream.of("a", "b", "c")
            .map(name -> Member.parse(name + "@127.0.0.1:1:2"))
            .toList();
    private static final CompletableFuture<byte[]> ANSWERS = CompletableFuture.completedFuture(new byte[] {1});

    private final ScheduledExecutorService loop = Executors.newSingleThreadScheduledExecutor();
    private final List<String> asked = new CopyOnWriteArrayList<>();

    @AfterEach
    void stop() {
        loop.shutdownNow();
    }

    /** No call times out here, so the answer cannot have waited for that. */
    @Test
    void frozenVotersArePassedOverTogether() throws Exception {
        assertThat(ask(Map.of("c", ANSWERS)).get(60, SECONDS).voter().name()).isEqualTo("c");
        assertThat(asked).containsExactly("a", "c");
    }

    @Test
    void aVoterThatAnswersIsTheOnlyOneAsked() throws Exception {
        ask(Map.of("a", ANSWERS, "b", ANSWERS)).get(60, SECONDS);
        assertThat(asked).containsExactly("a");
    }

    @Test
    void aDenialIsFinalButAFailureOnlyOnceAllHaveFailed() {
        CompletableFuture<byte[]> down = CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.exception("down"));
        CompletableFuture<byte[]> denies = CompletableFuture.failedFuture(ErrorCode.FORBIDDEN.exception("denied"));

        assertThat(ask(Map.of("a", down, "b", denies, "c", ANSWERS)))
                .failsWithin(60, SECONDS)
                .withThrowableThat()
                .withMessageContaining("denied");
        assertThat(ask(Map.of("a", down, "b", down, "c", down)))
                .failsWithin(60, SECONDS)
                .withThrowableThat()
                .withMessageContaining("c failed");
    }

    /** A voter that is not named is frozen. */
    private CompletableFuture<HedgedQuery.Answer> ask(Map<String, CompletableFuture<byte[]>> replies) {
        Network network = new Network() {
            @Override
            public CompletableFuture<byte[]> call(Member peer, MessageType verb, byte[] request, long timeoutMs) {
                if (request.length > 0) {
                    asked.add(peer.name());
                }
                return replies.getOrDefault(peer.name(), new CompletableFuture<>());
            }

            @Override
            public ScheduledExecutorService loop() {
                return loop;
            }
        };
        return new HedgedQuery(network, VOTERS, new byte[1]).ask();
    }
}
