package io.fedcat.harness.engines.differential;

import io.fedcat.model.schema.ScalarType;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.Locale;

/** What the engines' SQL differs in. */
enum Dialect {
    DUCKDB,
    /** DuckDB's, with a parameter for each constant. */
    JDBC,
    SPARK,
    TRINO,
    /** These two get a {@link Condition.Tree}. Their SQL serves only to report a difference. */
    PYICEBERG,
    POLARS;

    private static final DateTimeFormatter TIME = DateTimeFormatter.ofPattern("HH:mm:ss.SSSSSS", Locale.ROOT);
    private static final DateTimeFormatter TIMESTAMP =
            DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSSSSS", Locale.ROOT);

    /** Trino and PyIceberg compare as IEEE 754 does. In the others NaN equals itself, and is greater than every other number. */
    boolean ordersNaN() {
        return this != TRINO && this != PYICEBERG;
    }

    String literal(Object value, ScalarType type) {
        if (this == JDBC) {
            return JdbcClient.placeholder(value, type);
        }
        return switch (type.kind()) {
            case NESTED -> throw new IllegalArgumentException("expected a scalar; found " + type);
            case STRING -> quote((String) value);
            case BINARY ->
                (this == SPARK ? "unhex('" : "from_hex('") + HexFormat.of().formatHex(SqlValues.bytes(value)) + "')";
            case TIME -> cast(TIME.format((LocalTime) value), type);
            case TIMESTAMP -> cast(TIMESTAMP.format((LocalDateTime) value), type);
            case TIMESTAMPTZ -> cast(TIMESTAMP.format(((Instant) value).atOffset(ZoneOffset.UTC)) + "+00:00", type);
            case BOOLEAN, INT, LONG, FLOAT, DOUBLE, DECIMAL, DATE, UUID -> cast(SqlValues.text(value), type);
        };
    }

    String quote(String text) {
        String escaped = this == SPARK
                ? text.replace("\\", "\\\\").replace("'", "\\'").replace("\n", "\\n")
                : text.replace("'", "''");
        return "'" + escaped + "'";
    }

    private String cast(String text, ScalarType type) {
        String name = switch (type.kind()) {
            case LONG -> "BIGINT";
            case FLOAT -> "REAL";
            case TIME -> choose("TIME", "STRING", "TIME(6)");
            case TIMESTAMP -> choose("TIMESTAMP", "TIMESTAMP_NTZ", "TIMESTAMP(6)");
            case TIMESTAMPTZ -> choose("TIMESTAMPTZ", "TIMESTAMP_LTZ", "TIMESTAMP(6) WITH TIME ZONE");
            case UUID -> choose("UUID", "STRING", "UUID");
            case BOOLEAN, INT, DOUBLE, DECIMAL, DATE, STRING, BINARY, NESTED -> type.toString();
        };
        return "CAST('%s' AS %s)".formatted(text, name);
    }

    private String choose(String duckDb, String spark, String trino) {
        return switch (this) {
            case DUCKDB, JDBC, PYICEBERG, POLARS -> duckDb;
            case SPARK -> spark;
            case TRINO -> trino;
        };
    }
}
