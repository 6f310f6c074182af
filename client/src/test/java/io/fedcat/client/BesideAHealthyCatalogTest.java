package io.fedcat.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.Headers;
import io.fedcat.model.codec.Json;
import io.fedcat.model.report.Clock;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client gets to a node that serves, whatever the nodes before it do. */
@ExtendWith(WarmClient.class)
class BesideAHealthyCatalogTest {
    private static final TableName TABLE = TableName.parse("any.table");
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    private final ExecutorService handlers = Executors.newCachedThreadPool();
    private final CompletableFuture<Void> testEnded = new CompletableFuture<>();
    private final List<HttpServer> servers = new ArrayList<>();
    private final ClientThreads threads = new ClientThreads(1);

    @AfterEach
    void stop() {
        testEnded.complete(null);
        threads.close();
        servers.forEach(server -> server.stop(0));
        handlers.shutdownNow();
    }

    @Test
    void aNodeThatRefusesStillNamesTheOthers() throws IOException {
        String voter = node("", exchange -> 200);
        FedcatClient client = connect(node(voter, exchange -> 503), PATIENCE);

        assertThat(client.clock().join().version()).isEqualTo(1);
    }

    @Test
    void theNextCallGoesOnWhereOneThatRanOutOfTimeHasStopped() throws IOException {
        // Each path is a node of its own to the client. One call has the time and the budget for twenty at most.
        String stranded = node("", exchange -> 503);
        String others = IntStream.range(0, 30)
                .mapToObj(n -> stranded + "/" + n)
                .collect(Collectors.joining(",", "", "," + node("", exchange -> 200) + ";share=0"));
        FedcatClient client = connect(node(others, exchange -> 503), Duration.ofSeconds(1));

        assertThat(IntStream.range(0, 40).anyMatch(call -> catchThrowable(client.clock()::join) == null))
                .isTrue();
    }

    /** The first five nodes that it asks are lost, whichever they are. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCallThatMayTakeLongGetsPastNodesThatAreSilentOrRefuseSlowly(boolean waitsForAChange) throws IOException {
        AtomicInteger asked = new AtomicInteger();
        ToIntFunction<HttpExchange> lostUnlessLate = exchange -> {
            if (exchange.getRequestURI().getPath().equals("/v1/clock")) {
                return asked.get() == 0 ? 200 : 503;
            }
            int place = asked.incrementAndGet();
            if (place <= 3) {
                return new CompletableFuture<Integer>()
                        .completeOnTimeout(503, 1200, MILLISECONDS)
                        .join();
            }
            return place <= 5 ? testEnded.thenApply(unused -> 503).join() : 404;
        };
        List<String> urls = new ArrayList<>();
        while (urls.size() < 7) {
            urls.add(node("", lostUnlessLate));
        }
        FedcatClient client = connect(String.join(",", urls), Duration.ofSeconds(5));

        CompletableFuture<?> call =
                waitsForAChange ? client.changesAfter(TABLE, 1, 10, Duration.ofMillis(1500)) : client.retention(TABLE);

        assertThat(catchThrowable(call::join)).hasMessageContaining("answered 404");
    }

    @Test
    void aReadOfThePastMayOutlastTheTimeoutWhileItsNodeIsAtWork() throws IOException {
        FedcatClient client = connect(
                node("", exchange -> {
                    if (exchange.getRequestURI().getPath().equals("/v1/cut")) {
                        new CompletableFuture<>()
                                .completeOnTimeout(null, 6000, MILLISECONDS)
                                .join();
                        return 404;
                    }
                    return 200;
                }),
                Duration.ofSeconds(5));

        assertThat(catchThrowable(client.cutAtPin("old", List.of(TABLE))::join)).hasMessageContaining("answered 404");
    }

    @Test
    void butNotIfItsNodeIsFrozen() throws IOException {
        FedcatClient client = connect(frozenNode(), Duration.ofMillis(500));

        assertThatThrownBy(() -> client.cutAtPin("old", List.of(TABLE)).get(30, SECONDS))
                .hasMessageContaining("did not answer in time");
    }

    @Test
    void closingTheThreadsEndsTheCallsOfTheirClients() throws IOException {
        FedcatClient client = connect(frozenNode(), Duration.ofHours(1));
        List<CompletableFuture<?>> calls = List.of(client.cut(TABLE), client.cut(TABLE), client.clock());

        threads.close();

        calls.forEach(call -> assertThatThrownBy(() -> call.get(20, SECONDS)).hasMessageContaining("closed"));
    }

    private FedcatClient connect(String url, Duration timeout) {
        return threads.connect(ClientOptions.parse(url).withTimeout(timeout));
    }

    private String frozenNode() throws IOException {
        return node("", exchange -> testEnded.thenApply(unused -> 503).join());
    }

    /** Gives the URL of a node that lists those nodes, and answers with that status. */
    private String node(String listed, ToIntFunction<HttpExchange> statusOf) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(handlers);
        server.createContext("/", exchange -> {
            int status = statusOf.applyAsInt(exchange);
            byte[] body = status == 200 ? Json.write(new Clock(1, 1, 1, 1, FormatLevel.NEWEST)) : "no".getBytes(UTF_8);
            exchange.getResponseHeaders().add(Headers.CATALOG, "00000000000000aa-0");
            exchange.getResponseHeaders().add(Headers.NODES, listed);
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
        servers.add(server);
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }
}
