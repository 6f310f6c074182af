package io.fedcat.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.Headers;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.report.Clock;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.CatalogTag;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A client talks to one catalog, whoever listens at its addresses. */
@ExtendWith(WarmClient.class)
class OwnCatalogTest {
    private static final CatalogTag OWN = new CatalogTag(new CatalogId(1), 0);
    private static final CatalogTag COPY = new CatalogTag(OWN.id(), 17);
    private static final CatalogTag OTHER = new CatalogTag(new CatalogId(2), 0);
    private static final Duration SHORT = Duration.ofSeconds(2);

    private final List<Runnable> stops = new ArrayList<>();

    @AfterEach
    void stop() {
        stops.forEach(Runnable::run);
    }

    @Test
    void aNewClientBelievesMostOfItsAddressesAndNotTheQuickest() throws IOException {
        FedcatClient client =
                client(Duration.ofSeconds(30), new Node(OTHER, 0), new Node(OWN, 400), new Node(OWN, 400));

        assertThat(client.clock().join().clockMs()).isEqualTo(OWN.id().bits());
        assertThat(client.catalogTag().join()).isEqualTo(OWN);
    }

    @Test
    void aNewClientWaitsForItsOwnNodes() throws IOException {
        FedcatClient client = client(SHORT, new Node(OTHER, 0), new Node(null, 0), new Node(null, 0));

        assertThat(failureOfRead(client).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void aRestoredCopyIsFollowedOnlyOnceTheOldNodesAreGone() throws IOException {
        Node first = new Node(OWN, 0);
        Node second = new Node(OWN, 0);
        FedcatClient client = client(SHORT, first, second);
        client.clock().join();

        first.tag = COPY;
        second.hasMajority = false;
        assertThat(failureOfRead(client).toString()).contains("unavailable", "is served at " + first.url());

        second.tag = COPY;
        second.hasMajority = true;
        assertThat(failureOfRead(client).code()).isEqualTo(ErrorCode.RESTORED);
        client.clock().join();
        assertThat(client.catalogTag().join()).isEqualTo(COPY);
    }

    private static Problem failureOfRead(FedcatClient client) {
        Throwable failure = catchThrowable(client.clock()::join);
        assertThat(failure).as("the failure of the read").isNotNull();
        return Problem.of(failure);
    }

    private FedcatClient client(Duration timeout, Node... nodes) {
        String urls = Stream.of(nodes).map(Node::url).collect(joining(","));
        FedcatClient client = FedcatClient.connect(ClientOptions.parse(urls).withTimeout(timeout));
        stops.add(0, client::close);
        return client;
    }

    /** Answers as a node of a catalog does, with the catalog's id as its clock. With no tag, it waits for a majority. */
    private final class Node {
        private final HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        volatile @Nullable CatalogTag tag;
        volatile boolean hasMajority = true;

        Node(@Nullable CatalogTag tag, long delayMs) throws IOException {
            this.tag = tag;
            server.createContext("/", exchange -> {
                new CompletableFuture<>()
                        .completeOnTimeout(null, delayMs, MILLISECONDS)
                        .join();
                answer(exchange);
            });
            server.start();
            stops.add(() -> server.stop(0));
        }

        String url() {
            return "http://127.0.0.1:" + server.getAddress().getPort();
        }

        private void answer(HttpExchange exchange) throws IOException {
            CatalogTag own = tag;
            String meant = exchange.getRequestHeaders().getFirst(Headers.CATALOG);
            boolean isForOther = own != null && meant != null && !meant.equals("?") && !meant.equals(own.toString());
            byte[] body = "{}".getBytes(UTF_8);
            int status = isForOther ? 421 : 503;
            if (own != null) {
                exchange.getResponseHeaders().add(Headers.CATALOG, own.toString());
                if (hasMajority && !isForOther) {
                    status = 200;
                    body = Json.write(new Clock(1, own.id().bits(), 1, 1, FormatLevel.NEWEST));
                }
            }
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        }
    }
}
