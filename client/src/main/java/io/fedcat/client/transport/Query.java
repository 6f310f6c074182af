package io.fedcat.client.transport;

import io.fedcat.model.table.TableName;
import io.netty.handler.codec.http.QueryStringEncoder;
import org.jspecify.annotations.Nullable;

/** Builds a path with its parameters. */
public final class Query {
    private final QueryStringEncoder uri;

    public Query(String path) {
        uri = new QueryStringEncoder(path);
    }

    public static Query of(TableName table, String resource) {
        return new Query("/v1/tables/" + table + "/" + resource);
    }

    /** Adds a parameter, unless its value is null. */
    public Query with(String name, @Nullable Object value) {
        if (value != null) {
            uri.addParam(name, value.toString());
        }
        return this;
    }

    @Override
    public String toString() {
        return uri.toString();
    }
}
