package io.fedcat.client;

import io.fedcat.client.transport.InProcessTransport;
import io.fedcat.model.cluster.Member;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * How a client finds the catalog and how long it tries.
 *
 * @param nodes URLs of any of the nodes
 * @param timeout how long a call is retried before it fails, or its outcome is reported as unknown. A write that had to
 *     wait for the clock, or for hundreds of others, may take 2 s more.
 * @param discover whether to use the nodes that the cluster names too. Turn it off behind a proxy.
 * @param heldTables how many tables' last cuts are kept, so that only their changes need be sent
 * @param zone it reads from the nodes in this zone while one of them serves; empty for no preference
 * @param credentials what it shows to, and asks of, nodes at {@code https} URLs
 */
public record ClientOptions(
        List<URI> nodes, Duration timeout, boolean discover, int heldTables, String zone, Credentials credentials) {
    public ClientOptions {
        nodes = List.copyOf(nodes);
        if (nodes.isEmpty() || !(isInProcess(nodes) || nodes.stream().allMatch(ClientOptions::isOnNetwork))) {
            throw new IllegalArgumentException(
                    "Expected one or more URLs such as http://127.0.0.1:7400; found " + nodes);
        }
    }

    private static boolean isOnNetwork(URI node) {
        return ("http".equals(node.getScheme()) || "https".equals(node.getScheme())) && node.getHost() != null;
    }

    private static boolean isInProcess(List<URI> nodes) {
        return nodes.size() == 1
                && InProcessTransport.SCHEME.equals(nodes.get(0).getScheme());
    }

    boolean isInProcess() {
        return isInProcess(nodes);
    }

    /** Whether the catalog knows who calls it, and so may have tenants who do not trust each other. */
    public boolean isSecured() {
        return nodes.stream().anyMatch(node -> "https".equals(node.getScheme()));
    }

    /** With the zone that {@code FEDCAT_ZONE} names, if any, and {@link Credentials#fromEnvironment}. */
    public static ClientOptions of(List<URI> nodes) {
        return new ClientOptions(
                nodes,
                Duration.ofSeconds(5),
                true,
                64,
                Objects.requireNonNullElse(System.getenv("FEDCAT_ZONE"), ""),
                Credentials.fromEnvironment());
    }

    /** From URLs between commas, as in {@code FEDCAT_URL}. */
    public static ClientOptions parse(String urls) {
        return of(Arrays.stream(urls.split(",", -1))
                .map(url -> URI.create(url.strip()))
                .toList());
    }

    public ClientOptions withTimeout(Duration newTimeout) {
        return new ClientOptions(nodes, newTimeout, discover, heldTables, zone, credentials);
    }

    public ClientOptions withoutDiscovery() {
        return new ClientOptions(nodes, timeout, false, heldTables, zone, credentials);
    }

    public ClientOptions withHeldTables(int count) {
        return new ClientOptions(nodes, timeout, discover, count, zone, credentials);
    }

    public ClientOptions withZone(String newZone) {
        return new ClientOptions(nodes, timeout, discover, heldTables, newZone, credentials);
    }

    public ClientOptions withCredentials(Credentials newCredentials) {
        return new ClientOptions(nodes, timeout, discover, heldTables, zone, newCredentials);
    }

    /** Where this client finds a node of its cluster. */
    public URI urlOf(Member node) {
        return node.url(nodes.get(0).getScheme());
    }
}
