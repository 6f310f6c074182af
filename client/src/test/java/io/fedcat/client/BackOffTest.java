package io.fedcat.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpServer;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(WarmClient.class)
class BackOffTest {
    private static final TableName TABLE = TableName.parse("any.table");

    private final List<Long> triesAtMs = new CopyOnWriteArrayList<>();

    @Test
    void aReaderThatIsTurnedAwayWaitsASecondOrMoreBeforeItConnectsAgain() throws IOException {
        Problem end = endOfCut(Duration.ofSeconds(4), tries -> new Problem(ErrorCode.OVERLOADED, "no room"));

        assertThat(end.message()).contains("no room");
        assertThat(triesAtMs).hasSizeBetween(1, 3);
    }

    @Test
    void aCutThatWasSentLateStillSaysWhyItFailed() throws IOException {
        Problem end = endOf(Duration.ofSeconds(4), tries -> new Problem(ErrorCode.OVERLOADED, "no room"), client -> {
            CompletableFuture<Void> asked = new CompletableFuture<>();
            client.eventLoop().execute(asked::join);
            CompletableFuture<PinnedCut> cut = client.cut(TABLE);
            var unused = asked.completeOnTimeout(null, 150, MILLISECONDS);
            return catchThrowable(cut::join);
        });

        assertThat(end.message()).containsAnyOf("no room", "no node answered");
    }

    /** Pauses that grew by themselves would outlast the cut, though the node was ready again. */
    @Test
    void aReaderComesBackAsSoonAsItIsAskedToHoweverOften() throws IOException {
        Problem end = endOfCut(
                Duration.ofSeconds(25),
                tries -> tries <= 8
                        ? new Problem(ErrorCode.OVERLOADED, "no room", 100)
                        : new Problem(ErrorCode.FORBIDDEN, "the last word"));

        assertThat(end.message()).contains("the last word");
        assertThat(triesAtMs.get(8) - triesAtMs.get(0)).isGreaterThanOrEqualTo(800);
    }

    @Test
    void aLastingOverloadEndsACutWithFiveSecondsLeftAtTheFirstRefusal() throws IOException {
        Problem end = endOfCut(
                Duration.ofSeconds(5), tries -> new Problem(ErrorCode.OVERLOADED, "no room", Problem.LASTING_MS));

        assertThat(end.code()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(triesAtMs).hasSize(1);
    }

    @Test
    void aCallerWithMoreTimeOutwaitsALastingOverload() throws IOException {
        Problem end = endOfCut(
                Duration.ofSeconds(25),
                tries -> tries == 1
                        ? new Problem(ErrorCode.OVERLOADED, "no room", Problem.LASTING_MS)
                        : new Problem(ErrorCode.FORBIDDEN, "the last word"));

        assertThat(end.message()).contains("the last word");
    }

    @Test
    void anEarlyRefusalDoesNotHideThatTheCatalogIsDown() throws IOException {
        Problem end = endOfCut(
                Duration.ofSeconds(6),
                tries -> tries == 1
                        ? new Problem(ErrorCode.OVERLOADED, "no room", 100)
                        : new Problem(ErrorCode.UNAVAILABLE, "no majority"));

        assertThat(end.code()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void afterALastingOverloadACutIsShedAtOnceIfTheRequestBeforeItIsLate() throws IOException {
        CompletableFuture<Problem> heldAnswer = new CompletableFuture<>();
        Problem end = endOf(
                Duration.ofSeconds(5),
                tries -> tries == 1
                        ? new Problem(ErrorCode.OVERLOADED, "no room", Problem.LASTING_MS)
                        : heldAnswer.join(),
                client -> {
                    try {
                        while (triesAtMs.size() < 2) {
                            askAndPause(client, 20);
                        }
                        askAndPause(client, 2 * CutThrottle.WINDOW_MS);
                        return catchThrowable(client.cut(TABLE)::join);
                    } finally {
                        heldAnswer.complete(new Problem(ErrorCode.UNAVAILABLE, "too late"));
                    }
                });

        assertThat(end.code()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(end.retryAfterMs()).isEqualTo(CutThrottle.WINDOW_MS);
    }

    private static void askAndPause(FedcatClient client, long ms) {
        var unused = client.cut(TABLE);
        new CompletableFuture<>().completeOnTimeout(null, ms, MILLISECONDS).join();
    }

    private Problem endOfCut(Duration timeout, IntFunction<Problem> answer) throws IOException {
        return endOf(timeout, answer, client -> catchThrowable(client.cut(TABLE)::join));
    }

    /** @param answer what the only node says, given how often it has been tried */
    private Problem endOf(Duration timeout, IntFunction<Problem> answer, Function<FedcatClient, Throwable> use)
            throws IOException {
        HttpServer door = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        door.createContext("/", exchange -> {
            triesAtMs.add(NANOSECONDS.toMillis(System.nanoTime()));
            Problem problem = answer.apply(triesAtMs.size());
            byte[] body = Json.write(problem);
            exchange.getResponseHeaders().add("content-type", "application/json");
            exchange.sendResponseHeaders(problem.code().httpStatus(), body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        door.start();
        ClientOptions options = ClientOptions.parse(
                        "http://127.0.0.1:" + door.getAddress().getPort())
                .withTimeout(timeout);
        try (FedcatClient client = FedcatClient.connect(options)) {
            return Problem.of(use.apply(client));
        } finally {
            door.stop(0);
        }
    }
}
