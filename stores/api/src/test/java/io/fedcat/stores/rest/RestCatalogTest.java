package io.fedcat.stores.rest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.fedcat.data.error.OutOfReachException;
import io.fedcat.model.codec.Json;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.attach.FileSums;
import io.fedcat.stores.attach.ManifestListPointer;
import io.fedcat.stores.attach.RestTable;
import io.fedcat.stores.attach.SumList;
import io.fedcat.stores.location.AllowedLocations;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestCatalogTest {
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final String url = "http://localhost:" + server.getAddress().getPort() + "/api";
    private final AtomicInteger validToken = new AtomicInteger();

    RestCatalogTest() throws IOException {
        server.createContext("/api", this::answer);
        server.start();
    }

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @Test
    void aTokenIsFetchedAndFetchedAgainOnceItHasExpired() {
        RestCatalog catalog = catalogOf("a.b.c d", Map.of("credential", "me:s&t"));

        assertThat(catalog.currentMetadata()).isEqualTo("/lake/7.json");
        validToken.incrementAndGet();
        assertThat(catalog.currentMetadata()).isEqualTo("/lake/7.json");
    }

    @Test
    void aRefusalSaysWhy() {
        assertThatThrownBy(catalogOf("a.b", Map.of())::currentMetadata).hasMessageContainingAll("401", "'token'");
        assertThatThrownBy(catalogOf("a.b", Map.of("token", "0"))::currentMetadata)
                .hasMessageContaining("No such table");
        assertThatThrownBy(() -> new RestTable("http://me:secret@localhost", "", "a.b"))
                .hasMessageContaining("without a user")
                .hasMessageNotContaining("secret");
    }

    @ParameterizedTest
    @ValueSource(ints = {429, 502, 503, 504})
    void aCatalogThatIsBusyOrDownIsOutOfReach(int status) {
        server.createContext("/api/v1/p", exchange -> reply(exchange, status, Map.of()));
        assertThatThrownBy(() -> follow("", "a.b.c d", "/lake", url))
                .isInstanceOf(OutOfReachException.class)
                .hasMessageEndingWith("status " + status);

        server.stop(0);
        assertThatThrownBy(() -> follow("", "a.b.c d", "/lake", url)).isInstanceOf(OutOfReachException.class);
    }

    @Test
    void aTenantLearnsNothingOfATableThatIsNotTheirs() {
        assertThat(follow("", "a.b.c d", "/lake", url)).isEqualTo("/lake/7.json");

        String hidden = catchThrowable(() -> follow("", "a.b.c d", "/own", url)).getMessage();
        assertThat(hidden).doesNotContain("/lake");
        assertThatThrownBy(() -> follow("", "a.b.none", "/own", url))
                .hasMessage(requireNonNull(hidden).replace("c d", "none"))
                .hasNoCause();
    }

    @Test
    void anEntryMayNameTheWarehouseAndTheTables() {
        assertThat(follow("w", "a.b.c d", "/lake", url + "#w/{namespace}.*")).isEqualTo("/lake/7.json");
        server.stop(0);

        assertThatThrownBy(() -> follow("w", "b.c", "/lake", url + "#w/{namespace}.*"))
                .hasMessageContaining("'a.t=" + url + "#w/b.c'");
        assertThatThrownBy(() -> follow("w/a.", "b.c", "/lake", url + "#w/{namespace}.*"))
                .hasMessageContaining("may not open");
    }

    private String follow(String warehouse, String name, String location, String entry) {
        StoreSettings settings = new StoreSettings(Map.of(url, Map.of("token", "0")))
                .confinedTo(AllowedLocations.of(List.of(location, entry)));
        return new RestCatalog(new RestTable(url, warehouse, name), settings)
                .currentMetadataFor(
                        TableName.parse("a.t"),
                        new Source("history", SourceKind.FILES, location, 0, List.of(), FileBounds.NONE));
    }

    @Test
    void aPointerKeepsWhatIsFollowed() {
        ManifestListPointer pointer = new ManifestListPointer(
                "/lake/snap.avro",
                "u",
                1,
                2,
                Map.of(),
                Set.of(),
                true,
                new RestTable(url, "s3://w?&table=x", "a.b"),
                FileSums.of(SumList.of(Map.of(7L, -1, Long.MIN_VALUE, 5, -3L << 40, 6))));

        assertThat(ManifestListPointer.parse(pointer.toString())).contains(pointer);
    }

    private RestCatalog catalogOf(String name, Map<String, String> settings) {
        return new RestCatalog(new RestTable(url, "", name), new StoreSettings(Map.of(url, settings)));
    }

    private void answer(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getRawPath();
        if (new String(exchange.getRequestBody().readAllBytes(), UTF_8).endsWith("&client_id=me&client_secret=s%26t")) {
            reply(exchange, 200, Map.of("access_token", validToken.toString()));
        } else if (!("Bearer " + validToken).equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
            reply(exchange, 401, Map.of());
        } else if (path.equals("/api/v1/config")) {
            reply(exchange, 200, Map.of("defaults", Map.of("prefix", "other"), "overrides", Map.of("prefix", "p")));
        } else if (path.equals("/api/v1/p/namespaces/a%1Fb/tables/c%20d")) {
            reply(exchange, 200, Map.of("metadata-location", "/lake/7.json"));
        } else {
            reply(exchange, 404, Map.of("error", Map.of("message", "No such table")));
        }
    }

    private static void reply(HttpExchange exchange, int status, Object body) throws IOException {
        exchange.sendResponseHeaders(status, 0);
        exchange.getResponseBody().write(Json.write(body));
        exchange.close();
    }
}
