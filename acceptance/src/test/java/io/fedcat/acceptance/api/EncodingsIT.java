package io.fedcat.acceptance.api;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import java.io.IOException;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Promise 8.3: a request is never logged in a form that a node cannot read back. */
class EncodingsIT {
    @RegisterExtension
    final Testbed testbed = new Testbed();

    /** The JSON parser limits a name to 50,000 characters in UTF-16, but to 50,000 bytes in the log's UTF-8. */
    @Test
    void aNameThatOutgrowsTheParsersLimitInUtf8StopsNoVoter() throws IOException {
        LocalCluster cluster = testbed.cluster(3);
        LocalNode leader = cluster.leader();
        byte[] body = """
                {"author": "eve", "changes": [{"type": "create_table", "table": "a.b",
                  "columns": [{"name": "id", "type": "long"}],
                  "sources": [{"name": "f", "kind": "files", "location": "/f", "mapping": {"%s": "1"}}]}]}
                """.formatted("é".repeat(30_000)).getBytes(UTF_16BE);

        try (Socket http = RawStream.connect(leader)) {
            http.getOutputStream()
                    .write(
                            "POST /v1/commits HTTP/1.1\r\nHost: %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n"
                                    .formatted(leader.url().getAuthority(), body.length)
                                    .getBytes(UTF_8));
            http.getOutputStream().write(body);

            assertThat(http.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 400");
        }
        for (LocalNode node : cluster.nodes()) {
            Events.create(testbed.client(node), 1).cut();
        }
    }
}
