package io.fedcat.stores.jdbc.postgres;

import io.fedcat.model.schema.ScalarType;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.jdbc.sql.Dialect;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.Optional;

/** PostgreSQL's ways. Its text cannot hold the character 0, so 0 is kept as 1 2, and 1 as 1 3. */
public final class PostgresDialect implements Dialect {
    /** PostgreSQL cuts a longer name short, so two could become one. */
    static final int MAX_NAME_BYTES = 63;

    private static final String PROGRAM_LIMIT_EXCEEDED = "54000";

    @Override
    public String orderedTableOptions() {
        return "";
    }

    @Override
    public String column(String quotedName, ScalarType type) {
        if (quotedName.getBytes(StandardCharsets.UTF_8).length > MAX_NAME_BYTES + 2) {
            throw new StoreException(
                    "expected a field of at most %d bytes; found %s. Remap it".formatted(MAX_NAME_BYTES, quotedName));
        }
        return quotedName
                + switch (type.kind()) {
                    case INT, LONG -> " BIGINT";
                    case FLOAT, DOUBLE -> " DOUBLE PRECISION";
                    case BINARY -> " BYTEA";
                    // Other collations change with the operating system, and an index on them then misses rows.
                    case BOOLEAN, DECIMAL, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, STRING, UUID -> " TEXT COLLATE \"C\"";
                };
    }

    @Override
    public String findTable() {
        return "SELECT 1 WHERE to_regclass(?) IS NOT NULL";
    }

    @Override
    public String clockMs() {
        return "(extract(epoch FROM clock_timestamp()) * 1000)::bigint";
    }

    @Override
    public Optional<String> bytesOf(String expression, ScalarType type) {
        // The server knows the length of a large value without reading it.
        return switch (type.kind()) {
            case STRING -> Optional.of("coalesce(octet_length(%s::text), 0)::bigint".formatted(expression));
            // Each byte is sent as two digits.
            case BINARY -> Optional.of("2 * coalesce(octet_length(%s), 0)::bigint".formatted(expression));
            case BOOLEAN, INT, LONG, FLOAT, DOUBLE, DECIMAL, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, UUID ->
                Optional.empty();
        };
    }

    @Override
    public boolean isTooLarge(SQLException failure) {
        return PROGRAM_LIMIT_EXCEEDED.equals(failure.getSQLState());
    }

    @Override
    public Object encode(Object value) {
        return value instanceof String text ? text.replace("\1", "\1\3").replace("\0", "\1\2") : value;
    }

    @Override
    public Object decode(Object stored) {
        return stored instanceof String text ? text.replace("\1\2", "\0").replace("\1\3", "\1") : stored;
    }
}
