package io.fedcat.server.http;

import io.fedcat.model.Limits;
import io.fedcat.model.table.TableName;
import io.vertx.core.MultiMap;
import org.jspecify.annotations.Nullable;

/** What a request says in its URI. */
public interface RouteParameters {
    /** The table that its path names. */
    TableName table();

    MultiMap parameters();

    default @Nullable Long number(String parameter, long least, long most) {
        String text = parameters().get(parameter);
        return text == null ? null : Limits.between(parameter, HttpExchange.parseNumber(parameter, text), least, most);
    }
}
