package io.fedcat.harness.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.fedcat.server.http.Route;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** Any request gets an answer other than 500, or its connection closed, and the node goes on serving. */
class HttpFuzzTest {
    /** With these a node may rightly keep waiting: for more of the body, or for a change. */
    private static final Pattern MAY_WAIT =
            Pattern.compile("(?i)content-length|transfer-encoding|wait_ms=[^0&]|wait_ms=0\\d");

    static Stream<byte[]> seeds() {
        Stream<String> routes = Stream.of(Route.values())
                .map(route -> route.method() + " "
                        + route.path().replace("{table}", "a.b").replace("{voter}", "n2@h:1:2") + " HTTP/1.1");
        Stream<String> writes = Script.tour().stream()
                .filter(line -> !line.startsWith("."))
                .map(line ->
                        "POST " + Script.KINDS.get(line.charAt(0) - '0').path() + " HTTP/1.1\n\n" + line.substring(1));
        return Stream.concat(routes, writes).map(request -> request.getBytes(ISO_8859_1));
    }

    /** @param request a request line and headers, then an empty line and the body */
    @MethodSource("seeds")
    @FuzzTest
    void isAnswered(byte[] request) throws IOException {
        LiveNode.start();
        List<String> parts = List.of(new String(request, ISO_8859_1).split("\n\n", 2));
        String head = parts.get(0).strip().replaceAll("\r*\n", "\r\n");
        if (MAY_WAIT.matcher(head).find()) {
            return;
        }
        LiveNode.status(head, parts.size() > 1 ? parts.get(1) : "")
                .ifPresent(status -> assertThat(status).isNotEqualTo(500));
        LiveNode.assertServes();
    }
}
