package io.fedcat.engines.flight.link;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.fedcat.client.ClientOptions;
import io.fedcat.client.Credentials;
import io.fedcat.engines.duckdb.CopySharing;
import io.fedcat.engines.duckdb.SqlOptions;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a runner is told as it starts. It holds no credential, so that a spare runner can serve whoever comes next.
 *
 * @param authority the file of the certificates that may sign a node's
 * @param locations the entries of the server's list of locations
 * @param calls how many it serves at once, each on a link of its own
 */
public record Setup(
        List<URI> nodes,
        long catalogTimeoutMs,
        @Nullable String authority,
        List<String> locations,
        SqlOptions perQuery,
        SqlOptions inACrowd,
        int calls,
        long maxSpillMib,

        CopySharing.Room copies) {
    private static final ObjectMapper JSON = new ObjectMapper();

    public static Setup parse(String line) throws IOException {
        return JSON.readValue(line, Setup.class);
    }

    public String line() throws IOException {
        return JSON.writeValueAsString(this);
    }

    /** @param credential empty if the catalog has no security */
    public ClientOptions catalogAs(String credential) {
        Credentials trusting = authority == null ? Credentials.NONE : Credentials.NONE.trusting(Path.of(authority));
        return ClientOptions.of(nodes)
                .withTimeout(Duration.ofMillis(catalogTimeoutMs))
                .withCredentials(credential.isEmpty() ? trusting : trusting.showing(credential));
    }
}
