package io.fedcat.stores.jdbc.sqlite;

import io.fedcat.model.schema.ScalarType;
import io.fedcat.stores.jdbc.sql.Dialect;
import java.util.Optional;

/** SQLite's ways. */
public final class SqliteDialect implements Dialect {
    @Override
    public String orderedTableOptions() {
        return "WITHOUT ROWID";
    }

    /** With no type, SQLite keeps each value as it is given. */
    @Override
    public String column(String quotedName, ScalarType type) {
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

    /** SQLite would make NaN null. Its text fits a column just as well, so there is nothing to decode. */
    @Override
    public Optional<String> bytesOf(String expression, ScalarType type) {
        return Optional.empty();
    }

    @Override
    public Object encode(Object value) {
        return value instanceof Double number && number.isNaN() ? "NaN" : value;
    }

    @Override
    public Object decode(Object stored) {
        return stored;
    }
}
