package io.fedcat.stores.iceberg.parquet;

import static java.util.stream.Collectors.toSet;

import io.fedcat.stores.error.MissingDataException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** What the footer of a local Parquet file says. */
public record Footer(String path, long rows, Set<Integer> fieldIds) {
    public static List<Footer> of(List<String> paths) {
        String query = """
                SELECT file_name, num_rows, ids FROM parquet_file_metadata(%1$s) JOIN (
                    SELECT file_name, coalesce(list(field_id) FILTER (field_id IS NOT NULL), []) AS ids
                    FROM parquet_schema(%1$s) GROUP BY ALL) USING (file_name)""".formatted(Sql.paths(paths));
        List<Footer> footers = new ArrayList<>();
        try (Connection database = Sql.connect();
                Statement sql = database.createStatement();
                ResultSet result = sql.executeQuery(query)) {
            while (result.next()) {
                Set<Integer> ids = Stream.of((Object[]) result.getArray(3).getArray())
                        .map(id -> ((Number) id).intValue())
                        .collect(toSet());
                footers.add(new Footer(result.getString(1), result.getLong(2), ids));
            }
        } catch (SQLException e) {
            throw new MissingDataException("could not read a Parquet file", e);
        }
        return footers;
    }
}
