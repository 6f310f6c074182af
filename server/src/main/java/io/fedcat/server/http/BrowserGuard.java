package io.fedcat.server.http;

import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.netty.util.NetUtil;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.HostAndPort;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Keeps web pages away from a node without security. Such a node trusts whoever reaches its port, and a browser on the
 * same machine reaches that port on behalf of any page that it shows. A node with security needs no such guard, because
 * a browser never adds a bearer credential by itself.
 */
final class BrowserGuard {
    private final NodeConfig config;

    BrowserGuard(NodeConfig config) {
        this.config = config;
    }

    /** @throws CatalogException {@code forbidden}, if a page of another site may have sent the request */
    void check(HttpServerRequest request) {
        // Cross-site request forgery: a browser names the page's site in every request that could change something.
        String origin = request.getHeader(HttpHeaders.ORIGIN);
        if (origin != null && !isSameSite(origin, request.getHeader(HttpHeaders.HOST))) {
            throw ErrorCode.FORBIDDEN.exception(
                    "expected no Origin but this node's own, since it has no security; found '%.200s'", origin);
        }
        // Old browsers submit forms without an Origin, and a form can spell JSON only as plain text.
        String type = request.method().equals(HttpMethod.POST) ? request.getHeader(HttpHeaders.CONTENT_TYPE) : null;
        if (type != null && type.toLowerCase(Locale.ROOT).startsWith("text/plain") && isFromBrowser(request)) {
            throw ErrorCode.FORBIDDEN.exception("expected Content-Type: application/json; found '%.200s'", type);
        }
        // DNS rebinding: a site makes its own name resolve to loopback, and then counts as the same origin. An operator
        // who has opened the node to a network may reach it under names that it cannot know, such as a load balancer's.
        HostAndPort authority = config.unsecured() ? null : request.authority();
        if (authority != null && !isOwnName(authority.host())) {
            throw ErrorCode.FORBIDDEN.exception(
                    "expected the Host %s, localhost or an IP address, since this node has no security; found '%.200s'."
                            + " To serve other names, configure 'security', or set 'unsecured: true'",
                    config.member().host(), authority.host());
        }
    }

    /** A form cannot change this header. Scripts often send JSON as plain text by default, and need not be refused. */
    private static boolean isFromBrowser(HttpServerRequest request) {
        String agent = request.getHeader(HttpHeaders.USER_AGENT);
        return agent != null && agent.startsWith("Mozilla/");
    }

    /** A proxy may end TLS in front of the node, so the scheme is not compared. */
    private static boolean isSameSite(String origin, @Nullable String host) {
        return origin.equalsIgnoreCase("http://" + host) || origin.equalsIgnoreCase("https://" + host);
    }

    /** No site on the internet can own an IP address as its name, or a name without a dot, such as localhost. */
    private boolean isOwnName(String host) {
        return host.equalsIgnoreCase(config.member().host())
                || host.indexOf('.') < 0
                || NetUtil.isValidIpV4Address(host)
                || NetUtil.isValidIpV6Address(host);
    }
}
