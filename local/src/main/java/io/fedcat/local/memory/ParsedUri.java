package io.fedcat.local.memory;

import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.TableName;
import io.fedcat.server.http.Route;
import io.fedcat.server.http.RouteParameters;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.vertx.core.MultiMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** @param pathPart the variable part of the route's path, if it has one */
record ParsedUri(Route route, String pathPart, MultiMap parameters) implements RouteParameters {
    private static final Map<Route, Pattern> PATTERNS = Stream.of(Route.values())
            .collect(Collectors.toMap(
                    route -> route,
                    route -> Pattern.compile(route.method() + " " + route.path().replaceAll("\\{\\w+}", "([^/]+)"))));

    static ParsedUri of(String method, String uri) {
        QueryStringDecoder decoded = new QueryStringDecoder(uri);
        MultiMap parameters = MultiMap.caseInsensitiveMultiMap();
        decoded.parameters().forEach(parameters::add);
        for (Map.Entry<Route, Pattern> each : PATTERNS.entrySet()) {
            Matcher path = each.getValue().matcher(method + " " + decoded.path());
            if (path.matches()) {
                return new ParsedUri(each.getKey(), path.groupCount() == 0 ? "" : path.group(1), parameters);
            }
        }
        throw ErrorCode.UNKNOWN_ROUTE.exception("expected a route of docs/openapi.yaml; found %s %s", method, uri);
    }

    @Override
    public TableName table() {
        return TableName.parse(pathPart);
    }
}
