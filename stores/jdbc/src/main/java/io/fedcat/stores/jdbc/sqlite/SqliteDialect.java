package io.fedcat.stores.jdbc.sqlite;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.stores.jdbc.sql.Condition;
import io.fedcat.stores.jdbc.sql.Dialect;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** SQLite's ways. */
public final class SqliteDialect implements Dialect {
    @Override
    public String orderedTableOptions() {
        return "WITHOUT ROWID";
    }

    /** With no type, SQLite keeps each value as it is given. */
    @Override
    public String column(String quotedName, ColumnType type) {
        return quotedName;
    }

    @Override
    public String findTable() {
        return "SELECT 1 FROM sqlite_master WHERE type = 'table' AND name = ?";
    }

    @Override
    public String clockMs() {
        return "0";
    }

    @Override
    public Optional<String> bytesOf(String expression, ColumnType type) {
        return Optional.empty();
    }

    @Override
    public Condition among(List<String> expressions, List<List<Object>> values) {
        String one = "(" + String.join(", ", Collections.nCopies(expressions.size(), "?")) + ")";
        return new Condition(
                "(%s) IN (SELECT * FROM (VALUES %s))"
                        .formatted(
                                String.join(", ", expressions),
                                String.join(", ", Collections.nCopies(values.size(), one))),
                values.stream().flatMap(List::stream).toList());
    }

    /** SQLite would make NaN null. Its text fits a column just as well, so there is nothing to decode. */
    @Override
    public Object encode(Object value) {
        return value instanceof Double number && number.isNaN() ? "NaN" : value;
    }

    @Override
    public Object decode(Object stored) {
        return stored;
    }
}
