package io.fedcat.harness.engines;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.data.row.Values;
import io.fedcat.local.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Trino, through its JDBC driver. */
public final class TrinoEngine implements Engine {
    /**
     * With that filter, Trino 483 sometimes loses the rows of a join on a REAL zero. The engine applies the filter whatever the
     * connector, and loses such rows in Iceberg tables that it wrote itself too.
     */
    static final String NO_DYNAMIC_ROW_FILTER = "WITH SESSION enable_dynamic_row_filtering = false ";

    private final TrinoServer server;
    private final String session;
    private @Nullable Path viewed;

    private TrinoEngine(TrinoServer server, String session) {
        this.server = server;
        this.session = session;
    }

    public TrinoEngine(LocalCluster catalog, Path storeSettings, Path home) {
        session = "";
        try {
            server = new TrinoServer(catalog, storeSettings, home);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        await("Trino's three nodes")
                .atMost(Duration.ofMinutes(4))
                .failFast(() -> assertThat(server.failure()).isEmpty())
                .ignoreException(IllegalStateException.class)
                .until(() -> run("SELECT 1 FROM system.runtime.nodes WHERE state = 'active'")
                                .size()
                        == 3);
    }

    /** Whether this machine has the JDK that Trino needs. */
    public static boolean isAvailable() {
        return TrinoServer.JDK.isPresent();
    }

    TrinoServer server() {
        return server;
    }

    @Override
    public Engine forJoinsOnFloats() {
        return new TrinoEngine(server, NO_DYNAMIC_ROW_FILTER);
    }

    @Override
    public List<List<@Nullable String>> query(String sql) {
        return run(session + TABLE.matcher(sql).replaceAll("fedcat.$1"));
    }

    @Override
    public List<List<@Nullable String>> queryAt(long version, String sql) {
        return run(session + TABLE.matcher(sql).replaceAll("fedcat.$1 FOR VERSION AS OF " + version));
    }

    /** As an external table of the Hive connector, which the profile {@code hive} installs. */
    @Override
    public List<List<@Nullable String>> queryFiles(Path directory, String sql) {
        if (!directory.equals(viewed)) {
            run("""
                    CREATE CATALOG IF NOT EXISTS hive USING hive WITH (
                        "hive.metastore" = 'file', "hive.metastore.catalog.dir" = 'local://%s',
                        "fs.local.enabled" = 'true', "local.location" = '/', "hive.timestamp-precision" = 'MICROSECONDS')""".formatted(directory.resolveSibling("metastore")));
            String table =
                    TABLE.matcher(sql).results().findFirst().orElseThrow().group();
            // Hive has no time zones.
            String columns = query("DESCRIBE " + table).stream()
                    .map(row -> row.get(0) + " " + row.get(1))
                    .collect(joining(", "))
                    .replace(" with time zone", "");
            run("CREATE SCHEMA IF NOT EXISTS hive.direct");
            run("DROP TABLE IF EXISTS hive.direct.files");
            run("CREATE TABLE hive.direct.files (%s) WITH (format = 'PARQUET', external_location = 'local://%s')"
                    .formatted(columns, directory));
            viewed = directory;
        }
        return run(TABLE.matcher(sql).replaceAll("hive.direct.files"));
    }

    @Override
    public void close() {
        server.close();
    }

    @Override
    public String toString() {
        return "Trino";
    }

    private List<List<@Nullable String>> run(String sql) {
        try (Connection connection = DriverManager.getConnection(server.jdbcUrl());
                Statement statement = connection.createStatement()) {
            List<List<@Nullable String>> rows = new ArrayList<>();
            ResultSet result = statement.execute(sql) ? statement.getResultSet() : null;
            while (result != null && result.next()) {
                List<@Nullable String> row = new ArrayList<>();
                for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
                    row.add(textOf(result, i));
                }
                rows.add(row);
            }
            return rows;
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private static @Nullable String textOf(ResultSet result, int column) throws SQLException {
        String text = result.getString(column);
        if (text == null) {
            return null;
        }
        return switch (result.getMetaData().getColumnType(column)) {
            case Types.VARBINARY -> Values.text(ByteBuffer.wrap(result.getBytes(column)));
            case Types.TIMESTAMP, Types.TIMESTAMP_WITH_TIMEZONE ->
                text.replace(" UTC", "Z").replace(' ', 'T');
            default -> text;
        };
    }
}
