package io.fedcat.stores.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.attach.RestTable;
import io.fedcat.stores.location.AllowedLocations;
import io.fedcat.stores.location.Location;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Asks an Iceberg REST catalog which metadata file of a table is current. It takes nothing else from the catalog, whose answers
 * could otherwise name classes to load and hosts to send credentials to. One thread at a time may use it.
 */
public final class RestCatalog {
    private static final System.Logger LOG = System.getLogger(RestCatalog.class.getName());
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final int MAX_REPLY_BYTES = 32 << 20;
    private static final int OK = 200;
    private static final Set<Integer> NOT_NOW = Set.of(429, 502, 503, 504);
    private static final Set<Integer> TOKEN_EXPIRED = Set.of(401, 419);
    private static final JsonMapper JSON = new JsonMapper();

    /** Its threads are started only in a process that needs them. It follows no redirect. */
    private static final class Shared {
        static final HttpClient HTTP =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    }

    /** What the catalog has told a caller whose credentials it took. */
    private static final class AnswerException extends StoreException {
        AnswerException(String message) {
            super(message);
        }
    }

    private record Reply(int status, String body) {
        /** It builds no tree, since a table's metadata may be large. */
        String text(String pointer) {
            try {
                JsonNode found = JSON.reader().at(pointer).readTree(body);
                return found == null || !found.isTextual() ? "" : found.asText();
            } catch (IOException notJson) {
                return "";
            }
        }
    }

    private final RestTable table;
    private final StoreSettings settings;
    private String issuedToken = "";
    private String tablePath = "";

    public RestCatalog(RestTable table, StoreSettings settings) {
        this.table = table;
        this.settings = settings;
    }

    public RestTable table() {
        return table;
    }

    /** @throws StoreException if the catalog does not say */
    public String currentMetadata() {
        if (tablePath.isEmpty()) {
            Reply config = get("/v1/config"
                    + (table.warehouse().isEmpty() ? "" : "?warehouse=" + RestTable.encoded(table.warehouse())));
            String prefix = configured(config, "prefix", "");
            tablePath = "/v1" + (prefix.isEmpty() ? "" : "/" + prefix)
                    + table.path(configured(config, "namespace-separator", "%1F"));
        }
        String metadata = get(tablePath + "?snapshots=refs").text("/metadata-location");
        if (metadata.isEmpty()) {
            throw new AnswerException("expected %s to name the metadata file of %s; found none in its answer"
                    .formatted(table.catalog(), table.name()));
        }
        return metadata;
    }

    /**
     * As {@link #currentMetadata}, for a source that a tenant has defined. The process asks with its own credentials, so a failure
     * tells the tenant nothing of a table that is not theirs, not even whether it exists.
     *
     * @throws StoreException if the list of locations does not allow the table
     */
    public String currentMetadataFor(TableName follower, Source source) {
        AllowedLocations list = settings.locations();
        list.require(follower, source.name(), source.location());
        if (list.allowsEverything() || !list.allows(follower, table.catalog())) {
            list.require(follower, source.name(), table.place());
            return currentMetadata();
        }
        String withheld;
        try {
            String metadata = currentMetadata();
            if (metadata.startsWith(source.location() + "/") || list.allows(follower, metadata)) {
                return metadata;
            }
            withheld = "the list of locations does not allow " + metadata;
        } catch (AnswerException answer) {
            withheld = String.valueOf(answer.getMessage());
        }
        LOG.log(System.Logger.Level.WARNING, "%s cannot follow %s: %s".formatted(follower, table.name(), withheld));
        throw new StoreException(
                "expected the REST catalog %s to have the table %s at a location that %s may open; found none, or it failed or refused. The log of this process says more"
                        .formatted(table.catalog(), table.name(), follower));
    }

    private static String configured(Reply config, String key, String otherwise) {
        return Stream.of("/overrides/", "/defaults/")
                .map(part -> config.text(part + key))
                .filter(value -> !value.isEmpty())
                .findFirst()
                .orElse(otherwise);
    }

    private Reply get(String path) {
        Map<String, String> own = settings.at(new Location(table.catalog()));
        String credential = own.get("credential");
        Reply reply = credential != null && issuedToken.isEmpty()
                ? null
                : send(table.catalog() + path, request -> authorized(request, own));
        if (credential != null && (reply == null || TOKEN_EXPIRED.contains(reply.status()))) {
            issuedToken = newToken(credential, own);
            reply = send(table.catalog() + path, request -> authorized(request, own));
        }
        return requireOk(Objects.requireNonNull(reply), table.name());
    }

    private HttpRequest.Builder authorized(HttpRequest.Builder request, Map<String, String> own) {
        own.forEach((key, value) -> {
            if (key.startsWith("header.")) {
                request.header(key.substring("header.".length()), value);
            }
        });
        String token = own.containsKey("credential") ? issuedToken : own.getOrDefault("token", "");
        return token.isEmpty() ? request : request.setHeader("Authorization", "Bearer " + token);
    }

    /** By OAuth 2's grant of client credentials, with the settings that Iceberg's own clients have. */
    private String newToken(String credential, Map<String, String> own) {
        int colon = credential.indexOf(':');
        String form = "grant_type=client_credentials&scope=%s%s&client_secret=%s"
                .formatted(
                        RestTable.encoded(own.getOrDefault("scope", "catalog")),
                        colon < 0 ? "" : "&client_id=" + RestTable.encoded(credential.substring(0, colon)),
                        RestTable.encoded(credential.substring(colon + 1)));
        Reply reply = send(
                own.getOrDefault("oauth2-server-uri", table.catalog() + "/v1/oauth/tokens"),
                request -> request.header("Content-Type", "application/x-www-form-urlencoded")
                        .POST(HttpRequest.BodyPublishers.ofString(form)));
        return requireOk(reply, "a token").text("/access_token");
    }

    private Reply requireOk(Reply reply, String what) {
        if (NOT_NOW.contains(reply.status())) {
            // Its own message is left out, since a tenant is shown this one.
            throw new OutOfReachException(
                    "could not reach the REST catalog %s: status %d".formatted(table.catalog(), reply.status()));
        }
        if (reply.status() != OK) {
            String refusal = "could not get %s from the REST catalog %s: status %d. %.300s"
                    .formatted(what, table.catalog(), reply.status(), reply.text("/error/message"));
            throw TOKEN_EXPIRED.contains(reply.status())
                    ? new StoreException(refusal
                            + " Set a 'token' or a 'credential' for its URL in the file that FEDCAT_STORES_FILE names")
                    : new AnswerException(refusal);
        }
        return reply;
    }

    private Reply send(String url, UnaryOperator<HttpRequest.Builder> details) {
        try {
            HttpResponse<InputStream> response = Shared.HTTP.send(
                    details.apply(HttpRequest.newBuilder(URI.create(url)).timeout(PATIENCE))
                            .build(),
                    HttpResponse.BodyHandlers.ofInputStream());
            try (InputStream body = response.body()) {
                // The request's own timeout ends with the headers.
                FutureTask<byte[]> reading = new FutureTask<>(() -> body.readNBytes(MAX_REPLY_BYTES));
                new Thread(reading, "rest-catalog").start();
                return new Reply(
                        response.statusCode(),
                        new String(reading.get(PATIENCE.toSeconds(), TimeUnit.SECONDS), StandardCharsets.UTF_8));
            }
        } catch (IllegalArgumentException e) {
            // Its message may have a header's value.
            throw new StoreException("expected a valid URL, token and headers for the REST catalog %s; found others"
                    .formatted(table.catalog()));
        } catch (IOException | ExecutionException | TimeoutException e) {
            throw new OutOfReachException("could not reach the REST catalog " + table.catalog(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new StoreException("interrupted while asking " + table.catalog(), e);
        }
    }
}
