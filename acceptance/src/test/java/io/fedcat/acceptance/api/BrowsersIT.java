package io.fedcat.acceptance.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.local.LocalNode;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.codec.Json;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.RequestKind;
import java.io.IOException;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A web page that a browser shows on the same machine cannot read or change a node without security. */
class BrowsersIT {
    @RegisterExtension
    final Testbed testbed = new Testbed();

    @Test
    void onlyTheNodesOwnPagesAreServed() throws IOException {
        LocalNode node = testbed.cluster(1).node(0);
        Events events = Events.create(testbed.client(node), Events.NAME, 1);
        String own = node.url().getAuthority();
        String drop =
                new String(Json.write(Commit.of("page", new DropTable(Events.NAME, events.firstSchemaId()))), UTF_8);
        String post = "POST " + RequestKind.COMMIT.path();
        String cut = "GET /v1/tables/" + Events.NAME + "/cut";

        assertThat(status(node, post, drop, own, "Origin: https://evil.example", "Content-Type: text/plain"))
                .isEqualTo(403);
        assertThat(status(node, post, drop, own, "Origin: null")).isEqualTo(403);
        assertThat(status(node, post, drop, own, "Origin: http://127.0.0.1:1")).isEqualTo(403);
        assertThat(status(node, post, drop, own, "Content-Type: text/plain;charset=UTF-8", "User-Agent: Mozilla/5.0"))
                .isEqualTo(403);
        assertThat(status(node, "POST /v1/node/vouch", "", own, "Origin: https://evil.example"))
                .isEqualTo(403);
        // After DNS rebinding the page's origin and the host agree.
        assertThat(status(node, post, drop, "evil.example:7400", "Origin: http://evil.example:7400"))
                .isEqualTo(403);
        assertThat(status(node, cut, "", "evil.example:7400")).isEqualTo(403);
        assertThat(status(node, cut, "", "127.0.0.1.evil.example")).isEqualTo(403);

        assertThat(status(node, cut, "", "localhost:7400")).isEqualTo(200);
        assertThat(status(node, cut, "", "[::1]:7400")).isEqualTo(200);
        assertThat(status(node, post, drop, own, "Origin: http://" + own, "Content-Type: application/json"))
                .isEqualTo(200);
    }

    /** The JDK's HTTP client does not let a caller choose the Host. */
    private static int status(LocalNode node, String line, String body, String host, String... headers)
            throws IOException {
        try (Socket socket = RawStream.connect(node)) {
            StringBuilder request = new StringBuilder(line + " HTTP/1.1\r\nHost: " + host + "\r\n");
            for (String header : headers) {
                request.append(header).append("\r\n");
            }
            request.append("Content-Length: " + body.length() + "\r\n\r\n" + body);
            socket.getOutputStream().write(request.toString().getBytes(UTF_8));
            return Integer.parseInt(new String(socket.getInputStream().readNBytes(12), UTF_8).substring(9));
        }
    }
}
