package io.fedcat.harness.queries.analysts;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Random;

/** What the same short queries cost DuckDB alone, on one thread, with each table in one local Parquet file. */
final class Yardstick {
    private static final int WARM_UP = 200;
    private static final int QUERIES = 500;

    private Yardstick() {}

    /** Call it while the tables have only their first rows. */
    static double cpuMsOfAQuery(Firm firm, Path dir) throws IOException {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            statement.execute(
                    "SET threads = 1; SET autoinstall_known_extensions = false; SET parquet_metadata_cache = true");
            for (EventTable table : firm.tables()) {
                String file = dir.resolve(table.topic() + ".parquet").toString().replace("'", "''");
                statement.execute(
                        "COPY (%s) TO '%s'; CREATE SCHEMA IF NOT EXISTS %s; CREATE VIEW %s AS FROM read_parquet('%2$s')"
                                .formatted(table.asQuery(), file, table.name.namespace(), table.name));
            }
            Random random = new Random(2);
            long began = 0;
            for (int query = -WARM_UP; query < QUERIES; query++) {
                if (query == 0) {
                    began = threads.getCurrentThreadCpuTime();
                }
                try (ResultSet rows =
                        statement.executeQuery(Question.draw(firm.drawTable(random), firm.reference, random)
                                .sql())) {
                    while (rows.next()) {
                        rows.getObject(1);
                    }
                }
            }
            return (threads.getCurrentThreadCpuTime() - began) / 1e6 / QUERIES;
        } catch (SQLException e) {
            throw new IOException("could not run plain DuckDB", e);
        }
    }
}
