package io.fedcat.engines.rest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.client.ClientOptions;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a front answers before it asks the catalog. */
class IcebergRestServerTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GET /v1/config                   | Host: localhost:8181   | 200 | GET /v1/{prefix}/namespaces
            GET /v1/config                   | Host: rebound.example  | 403 | --unsecured
            POST /v1/namespaces/a/tables/b   | Host: 127.0.0.1        | 403 | read-only
            DELETE /v1/namespaces/a/tables/b | Host: 127.0.0.1        | 403 | read-only
            GET /v1/namespaces/a/views       | Host: 127.0.0.1        | 404 | NotFoundException
            GET /v1/namespaces/a/tables/b%24 | Host: 127.0.0.1        | 404 | NoSuchTableException
            """)
    void aRequestGetsItsStatusAndReason(String request, String header, int status, String reason) throws IOException {
        try (Stores stores = new Stores(StoreSettings.NONE);
                IcebergRestServer server = new IcebergRestServer(
                        ClientOptions.parse("http://127.0.0.1:1"), stores, new Listener("127.0.0.1", 0, null, false));
                Socket socket = new Socket(
                        URI.create(server.url()).getHost(),
                        URI.create(server.url()).getPort())) {
            socket.getOutputStream()
                    .write((request + " HTTP/1.1\r\n" + header + "\r\nConnection: close\r\n\r\n").getBytes(UTF_8));
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("HTTP/1.1 " + status)
                    .contains(reason);
        }
    }
}
