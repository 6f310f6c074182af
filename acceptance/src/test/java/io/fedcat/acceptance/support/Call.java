package io.fedcat.acceptance.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.Headers;
import io.fedcat.model.codec.Json;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.RequestKind;
import java.util.HashMap;
import java.util.Map;

/** One HTTP request, as a client in any language would send it. */
public record Call(String method, String uri, Map<String, String> headers, String body) {
    public static Call of(String method, String uri) {
        return new Call(method, uri, Map.of(), "");
    }

    public static Call get(String uri) {
        return of("GET", uri);
    }

    public static Call post(String uri, String json) {
        return new Call("POST", uri, Map.of("content-type", "application/json"), json);
    }

    public static Call post(Request<?> request) {
        return post(RequestKind.of(request).path(), new String(Json.write(request), UTF_8));
    }

    public Call under(RequestId id) {
        return with(Headers.REQUEST_ID, id.toString());
    }

    public Call showing(String credential) {
        return with("authorization", "Bearer " + credential);
    }

    public Call with(String header, String value) {
        Map<String, String> more = new HashMap<>(headers);
        more.put(header, value);
        return new Call(method, uri, more, body);
    }

    @Override
    public String toString() {
        return "%s %.200s %.300s".formatted(method, uri, body);
    }
}
