package io.fedcat.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BackOffTest {
    @Test
    void aReaderThatIsTurnedAwayWaitsASecondOrMoreBeforeItConnectsAgain() throws IOException {
        AtomicInteger tries = new AtomicInteger();
        byte[] problem = Json.write(new Problem(ErrorCode.OVERLOADED, "no room"));
        HttpServer door = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        door.createContext("/", exchange -> {
            tries.incrementAndGet();
            exchange.getResponseHeaders().add("content-type", "application/json");
            exchange.sendResponseHeaders(503, problem.length);
            exchange.getResponseBody().write(problem);
            exchange.close();
        });
        door.start();
        ClientOptions options = ClientOptions.parse(
                        "http://127.0.0.1:" + door.getAddress().getPort())
                .withTimeout(Duration.ofSeconds(4));

        try (FedcatClient client = FedcatClient.connect(options)) {
            assertThatThrownBy(client.cut(TableName.parse("any.table"))::join).hasMessageContaining("no room");
        } finally {
            door.stop(0);
        }
        assertThat(tries).hasValueBetween(1, 3);
    }

    /** Pauses that grew by themselves would outlast the cut, though the node was ready again. */
    @Test
    void aReaderComesBackAsSoonAsItIsAskedToHoweverOften() throws IOException {
        List<Long> triesAtMs = new CopyOnWriteArrayList<>();
        HttpServer door = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        door.createContext("/", exchange -> {
            triesAtMs.add(NANOSECONDS.toMillis(System.nanoTime()));
            Problem problem = triesAtMs.size() <= 8
                    ? new Problem(ErrorCode.OVERLOADED, "no room", 100)
                    : new Problem(ErrorCode.FORBIDDEN, "the last word");
            byte[] body = Json.write(problem);
            exchange.getResponseHeaders().add("content-type", "application/json");
            exchange.sendResponseHeaders(problem.code().httpStatus(), body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        door.start();
        ClientOptions options = ClientOptions.parse(
                        "http://127.0.0.1:" + door.getAddress().getPort())
                .withTimeout(Duration.ofSeconds(25));

        try (FedcatClient client = FedcatClient.connect(options)) {
            assertThatThrownBy(client.cut(TableName.parse("any.table"))::join).hasMessageContaining("the last word");
        } finally {
            door.stop(0);
        }
        assertThat(triesAtMs.get(8) - triesAtMs.get(0)).isGreaterThanOrEqualTo(800);
    }
}
