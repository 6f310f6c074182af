package io.fedcat.client.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.table.TableName;
import java.net.URLEncoder;
import org.jspecify.annotations.Nullable;

/** Builds a path with its parameters. */
public final class Query {
    private final StringBuilder uri;
    private char separator = '?';

    public Query(String path) {
        uri = new StringBuilder(path);
    }

    public static Query of(TableName table, String resource) {
        return new Query("/v1/tables/" + table + "/" + resource);
    }

    /** Adds a parameter, unless its value is null. */
    public Query with(String name, @Nullable Object value) {
        if (value != null) {
            uri.append(separator).append(name).append('=').append(URLEncoder.encode(value.toString(), UTF_8));
            separator = '&';
        }
        return this;
    }

    @Override
    public String toString() {
        return uri.toString();
    }
}
