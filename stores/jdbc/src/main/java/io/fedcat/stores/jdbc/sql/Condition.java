package io.fedcat.stores.jdbc.sql;

import java.util.List;
import java.util.stream.Stream;

/** What follows a {@code WHERE}, with its parameters. */
public record Condition(String sql, List<Object> parameters) {
    public static Condition of(String sql, Object... parameters) {
        return new Condition(sql, List.of(parameters));
    }

    public Condition and(Condition other) {
        return new Condition(
                sql + " AND " + other.sql,
                Stream.concat(parameters.stream(), other.parameters.stream()).toList());
    }

    public Object[] values() {
        return parameters.toArray();
    }
}
