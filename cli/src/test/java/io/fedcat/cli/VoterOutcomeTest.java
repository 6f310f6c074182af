package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.local.net.Port;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.Voters;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client tries a change of the voters for over two minutes, so a stand-in gives the error that it would end with. */
class VoterOutcomeTest {
    /** A status that the client does not try again. */
    private static final int FINAL_FAILURE = 500;

    @ParameterizedTest
    @ValueSource(strings = {"add n3@127.0.0.1:5:6", "remove n2", "replace n2 n3@127.0.0.1:5:6"})
    void aChangeThatWasSentAndNotConfirmedIsUnknown(String change) throws IOException {
        voter(change, VoterOutcomeTest::isChange).assertFailed(ExitCode.UNKNOWN, "may have been saved");
    }

    @ParameterizedTest
    @ValueSource(strings = {"add n3@127.0.0.1:5:6", "remove n2", "replace n2 n3@127.0.0.1:5:6"})
    void aChangeThatWasNeverSentIsUnavailable(String change) throws IOException {
        voter(change, request -> request.contains("/v1/voters")).assertFailed(ExitCode.UNAVAILABLE, "no answer");
    }

    /** An add of that node may be under way. */
    @Test
    void aRemovalSaysThatThereWasNoSuchVoterOnlyOnceItIsConfirmed() throws IOException {
        assertThat(voter("remove n3", VoterOutcomeTest::isChange).err()).doesNotContain("not a voter");
        assertThat(voter("remove n3", request -> false).err()).contains("not a voter");
    }

    private static boolean isChange(String request) {
        return !request.startsWith("GET");
    }

    /** @param fails is given a request's method and path */
    private static Run voter(String command, Predicate<String> fails) throws IOException {
        HttpServer api = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        Member leader = new Member("n1", Port.HOST, api.getAddress().getPort(), 2);
        Voters voters = new Voters(leader, List.of(leader, new Member("n2", Port.HOST, 3, 4)), 1);
        api.createContext("/", exchange -> {
            boolean failed = fails.test(exchange.getRequestMethod() + " " + exchange.getRequestURI());
            byte[] body = Json.write(failed ? new Problem(ErrorCode.UNAVAILABLE, "no answer") : voters);
            exchange.getResponseHeaders().add("content-type", "application/json");
            exchange.getResponseHeaders().add("Fedcat-Catalog", "0123456789abcdef-0");
            exchange.sendResponseHeaders(failed ? FINAL_FAILURE : 200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        api.start();
        try {
            return Run.of("voter " + command + " --catalog " + leader.url("http"));
        } finally {
            api.stop(0);
        }
    }
}
