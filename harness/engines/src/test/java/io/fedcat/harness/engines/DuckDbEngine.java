package io.fedcat.harness.engines;

import io.fedcat.client.FedcatClient;
import io.fedcat.data.row.Values;
import io.fedcat.engines.duckdb.SqlEngine;
import io.fedcat.engines.duckdb.SqlOptions;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.stores.Stores;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What {@code fedcat sql} runs. */
final class DuckDbEngine implements Engine {
    private static final int THREADS = 4;

    private final SqlEngine engine;
    private final FedcatClient client;

    DuckDbEngine(FedcatClient client, Stores stores) {
        this.engine = new SqlEngine(stores, SqlOptions.forThreads(THREADS));
        this.client = client;
    }

    /** Runs statements and then a query on a new DuckDB, with none of our code. */
    static List<List<@Nullable String>> plain(String statements, String query) {
        try (Connection database = DriverManager.getConnection("jdbc:duckdb:");
                Statement sql = database.createStatement()) {
            sql.execute("SET threads = %d; %s".formatted(THREADS, statements));
            ResultSet result = sql.executeQuery(query);
            List<List<@Nullable String>> rows = new ArrayList<>();
            while (result.next()) {
                List<@Nullable Object> row = new ArrayList<>();
                for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
                    row.add(result.getObject(i));
                }
                rows.add(texts(row));
            }
            return rows;
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public List<List<@Nullable String>> query(String sql) {
        return run(sql, CutSource.newest(client));
    }

    @Override
    public List<List<@Nullable String>> queryAt(long version, String sql) {
        return run(sql, CutSource.at(client, version));
    }

    @Override
    public List<List<@Nullable String>> queryFiles(Path directory, String sql) {
        return plain("", TABLE.matcher(sql).replaceAll("'" + directory + "/*.parquet'"));
    }

    @Override
    public String toString() {
        return "DuckDB";
    }

    private List<List<@Nullable String>> run(String sql, CutSource cuts) {
        return engine.query(TABLE.matcher(sql).replaceAll("$1"), cuts).toList().stream()
                .map(DuckDbEngine::texts)
                .toList();
    }

    private static List<@Nullable String> texts(List<@Nullable Object> row) {
        return row.stream()
                .map(value -> value == null ? null : Values.text(value))
                .toList();
    }
}
