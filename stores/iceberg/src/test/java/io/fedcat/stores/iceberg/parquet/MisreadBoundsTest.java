package io.fedcat.stores.iceberg.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.schema.ScalarType;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code StockEnginesLongIT} and {@code DifferentialLongIT} show what Spark and Trino make of these bounds. */
class MisreadBoundsTest {
    @Test
    void onlyTheBoundsOfUuidsAndFloatsAreRemoved(@TempDir Path dir) throws SQLException, IOException {
        Path file = dir.resolve("keys.parquet");
        List<FileField> fields = List.of(
                new FileField(1, "n", ScalarType.parse("long")),
                new FileField(2, "u", ScalarType.parse("uuid")),
                new FileField(3, "f", ScalarType.parse("float")));
        String path = Sql.paths(List.of(file.toString()));
        try (Connection database = Sql.connect();
                Statement sql = database.createStatement()) {
            sql.execute(Sql.copy(
                    "SELECT n, if(n > 0, uuid(), NULL) AS u, n::FLOAT AS f FROM range(3) t(n)",
                    fields,
                    file.toString()));

            MisreadBounds.removeFrom(file, fields);

            assertThat(one(sql, """
                    SELECT string_agg(concat_ws(' ', path_in_schema, stats_null_count, stats_max, stats_max_value), ', ')
                    FROM parquet_metadata(%s)""".formatted(path))).isEqualTo("n 0 2 2, u 1, f 0");
            assertThat(one(sql, "SELECT count(DISTINCT u) FROM read_parquet(%s)".formatted(path)))
                    .isEqualTo("2");
        }
    }

    private static String one(Statement sql, String query) throws SQLException {
        try (ResultSet result = sql.executeQuery(query)) {
            result.next();
            return result.getString(1);
        }
    }
}
