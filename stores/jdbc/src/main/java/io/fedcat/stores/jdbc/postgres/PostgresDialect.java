package io.fedcat.stores.jdbc.postgres;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.stores.jdbc.sql.Condition;
import io.fedcat.stores.jdbc.sql.Dialect;
import io.fedcat.stores.jdbc.sql.Kind;
import io.fedcat.stores.jdbc.sql.Parts;
import io.fedcat.stores.jdbc.sql.RowSink;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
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
    public String column(String quotedName, ColumnType type) {
        if (quotedName.getBytes(StandardCharsets.UTF_8).length > MAX_NAME_BYTES + 2) {
            throw new StoreException(
                    "expected a field of at most %d bytes; found %s. Remap it".formatted(MAX_NAME_BYTES, quotedName));
        }
        return quotedName
                + switch (Kind.of(type)) {
                    case WHOLE, SHORT_WHOLE -> " BIGINT";
                    case REAL -> " DOUBLE PRECISION";
                    case BINARY -> " BYTEA";
                    // Other collations change with the operating system, and an index on them then misses rows.
                    case TEXT -> " TEXT COLLATE \"C\"";
                };
    }

    /** A row has 8,160 bytes, less its header, its nulls and fedcat's own columns. */
    @Override
    public long mostBytesInRow() {
        return 7700;
    }

    /** A subquery hides each array from the planner, which would weigh its elements one by one and might then read the whole lane. */
    @Override
    public Condition among(List<String> expressions, List<List<Object>> values) {
        List<String> arrays = new ArrayList<>();
        List<Object> parameters = new ArrayList<>();
        for (int i = 0; i < expressions.size(); i++) {
            int place = i;
            List<Object> own = values.stream().map(each -> each.get(place)).toList();
            String type;
            if (own.get(0) instanceof String) {
                type = "text";
                parameters.add(own.stream().map(text -> escape((String) text)).toArray(String[]::new));
            } else if (own.get(0) instanceof byte[]) {
                type = "bytea";
                parameters.add(own.toArray(byte[][]::new));
            } else if (own.get(0) instanceof Double) {
                type = "float8";
                parameters.add(own.stream().mapToDouble(real -> (Double) real).toArray());
            } else {
                type = "bigint";
                parameters.add(own.stream()
                        .mapToLong(whole -> ((Number) whole).longValue())
                        .toArray());
            }
            arrays.add("(SELECT ?::%1$s[])::%1$s[]".formatted(type));
        }
        return new Condition(
                (arrays.size() == 1 ? "%s = ANY (%s)" : "(%s) IN (SELECT * FROM unnest(%s))")
                        .formatted(String.join(", ", expressions), String.join(", ", arrays)),
                parameters);
    }

    @Override
    public Optional<Parts> parts(Connection connection) {
        return Optional.of(new InheritedParts(connection));
    }

    @Override
    public Optional<RowSink> bulk(Connection connection, String table, List<String> quotedColumns, List<Kind> kinds)
            throws SQLException {
        return BinaryCopy.into(connection, table, quotedColumns, kinds);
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
    public Optional<String> bytesOf(String expression, ColumnType type) {
        // The server knows the length of a large value without reading it.
        return switch (type.kind()) {
            case STRING, NESTED -> Optional.of("coalesce(octet_length(%s::text), 0)::bigint".formatted(expression));
            // Each byte is sent as two digits.
            case BINARY -> Optional.of("2 * coalesce(octet_length(%s), 0)::bigint".formatted(expression));
            case BOOLEAN, INT, LONG, FLOAT, DOUBLE, DECIMAL, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, UUID ->
                Optional.empty();
        };
    }

    @Override
    public int mostRowsInResult() {
        return (int)
                Math.min(Dialect.super.mostRowsInResult(), Runtime.getRuntime().maxMemory() / 384);
    }

    @Override
    public boolean isTooLarge(SQLException failure) {
        return PROGRAM_LIMIT_EXCEEDED.equals(failure.getSQLState());
    }

    @Override
    public Object encode(Object value) {
        return value instanceof String text ? escape(text) : value;
    }

    static String escape(String text) {
        return text.replace("\1", "\1\3").replace("\0", "\1\2");
    }

    @Override
    public Object decode(Object stored) {
        return stored instanceof String text ? text.replace("\1\2", "\0").replace("\1\3", "\1") : stored;
    }
}
